package central

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"crest/internal/model/report"
	"crest/internal/step/parallel"
	"crest/internal/workload"
)

// fileLog is one producer's part of the file, as its cloudlet would have saved it.
type fileLog struct {
	producer string
	// rows are in the file's order at first, and then by rising seq, without retries.
	rows []row
	// corrections holds what each correction names, unless a numbered file gives that as a seq.
	corrections map[position]*correction
	// correctsID holds the id that each correction names, and replaced the rows that came after their corrections.
	correctsID map[position]uint64
	replaced   map[position]bool
}

type row struct {
	seq        uint64
	receivedMs int64
	// at is where its report is, and name where its ID is.
	at, name position
	// id is a hash of the reporter and the report's ID, or zero if it has none.
	id uint64
}

// digest is that of a photo, which a file's reports never have.
type digest [sha256.Size]byte

type correction struct {
	// id is that of the original's row, or else seq is the one that the file gives it.
	// Once the rows are numbered, seq is the original's own, or zero.
	id, seq uint64
	// photosOnly means that a correction of it is one of its original.
	photosOnly bool
}

// cutAt returns the last seq received before t.
func (l *fileLog) cutAt(t time.Time) uint64 {
	return uint64(sort.Search(len(l.rows), func(i int) bool { return l.rows[i].receivedMs >= t.UnixMilli() }))
}

// find returns the position of the first row at or after seq.
func (l *fileLog) find(seq uint64) int {
	return sort.Search(len(l.rows), func(i int) bool { return l.rows[i].seq >= seq })
}

// load reads the file, once.
func (f *File) load() error {
	if f.logs != nil {
		return nil
	}
	logs, seed := map[string]*fileLog{}, maphash.MakeSeed()
	hashID := func(reporter, id string) uint64 {
		if id == "" {
			return 0
		}
		return maphash.Comparable(seed, [2]string{reporter, id})
	}
	var content []byte
	err := f.Read(func(line workload.Line) error {
		switch {
		case f.Numbered && line.Seq == 0:
			return fmt.Errorf("report %q has no seq; to follow a cluster's steps, give each report the seq of its receipt", line.ID)
		case !f.Numbered && line.Received.IsZero():
			return errors.New(`no "received": add the time at which the cloudlet got it, or use --steps`)
		}
		log, id := logs[line.Producer], hashID(line.Reporter, line.ID)
		if log == nil {
			log = &fileLog{producer: strings.Clone(line.Producer), corrections: map[position]*correction{}, correctsID: map[position]uint64{}}
			logs[log.producer] = log
		}
		var name position
		if f.KeepIDs {
			name = f.ids.add([]byte(line.ID))
		}
		line.ID, line.Time = "", ""
		content = report.Append[digest](content[:0], &line.Report, nil)
		at := f.reports.add(content)
		log.rows = append(log.rows, row{line.Seq, line.Received.UnixMilli(), at, name, id})
		// A cloudlet's own export gives the seq that it took an id to mean.
		if line.IsCorrection() && (!f.Numbered || line.Corrects == 0) {
			log.corrections[at] = &correction{hashID(line.Reporter, line.CorrectsID), line.Corrects, line.PhotosOnly}
		}
		if line.CorrectsID != "" && line.Reporter != "" {
			log.correctsID[at] = hashID(line.Reporter, line.CorrectsID)
		}
		return nil
	})
	if err != nil {
		return err
	}
	all := slices.Collect(maps.Values(logs))
	parallel.Each(len(all), func(i int) {
		if log := all[i]; f.Numbered {
			slices.SortStableFunc(log.rows, func(a, b row) int { return cmp.Compare(a.seq, b.seq) })
			log.rows = slices.CompactFunc(log.rows, func(a, b row) bool { return a.seq == b.seq })
			log.link()
		} else {
			log.number()
		}
		all[i].findReplaced()
	})
	f.logs, f.Lacking = logs, map[string]uint64{}
	return nil
}

// findReplaced does as a cloudlet does for a correction that overtakes its report.
func (l *fileLog) findReplaced() {
	l.replaced = map[position]bool{}
	corrected := map[uint64]bool{}
	for _, r := range l.rows {
		if corrected[r.id] {
			l.replaced[r.at] = true
		}
		if id := l.correctsID[r.at]; id != 0 {
			corrected[id] = true
		}
	}
}

// number drops the retries, and gives the rest their seqs by the time received.
// A correction follows its original to that one's.
func (l *fileLog) number() {
	firsts, originals := l.originals()
	slices.SortStableFunc(firsts, func(a, b row) int { return cmp.Compare(a.receivedMs, b.receivedMs) })
	for i := range firsts {
		firsts[i].seq = uint64(i + 1)
	}
	l.rows = firsts
	l.giveSeqs(originals)
}

// link finds the originals in a log whose rows have their seqs already.
func (l *fileLog) link() {
	if len(l.corrections) > 0 {
		_, originals := l.originals()
		l.giveSeqs(originals)
	}
}

func (l *fileLog) giveSeqs(originals map[position][]*correction) {
	for _, r := range l.rows {
		for _, c := range originals[r.at] {
			c.seq = r.seq
		}
	}
}

// originals returns the rows that are no retries, and the corrections of each.
func (l *fileLog) originals() ([]row, map[position][]*correction) {
	byID, bySeq, originals := make(map[uint64]position, len(l.rows)), map[uint64]position{}, map[position][]*correction{}
	firsts, roots := make([]row, 0, len(l.rows)), map[position]position{}
	// early holds, by the id that they correct, the versions that came before that report or after their own correction.
	early, overtaken := map[uint64]row{}, map[position]bool{}
	parts := familyParts{map[position]position{}, map[position]uint64{}}
	for _, r := range l.rows {
		if _, retry := byID[r.id]; retry {
			continue
		}
		if c := l.corrections[r.at]; c != nil {
			original, found := byID[c.id]
			switch {
			case c.id != 0:
			case r.seq != 0:
				original, found = bySeq[c.seq]
			case c.seq <= uint64(len(firsts)):
				original, found = firsts[c.seq-1].at, true
			}
			for id, hops := c.id, 0; id != 0 && hops <= len(early); hops++ { // as a cloudlet does
				version, ok := early[id]
				if id = 0; ok {
					original, found = version.at, true
				}
				if ok && overtaken[version.at] {
					id = version.id
				}
			}
			if found {
				original = parts.standing(original, early)
				parts.first[r.at] = parts.firstOf(original)
			}
			if _, overtaken[r.at] = early[r.id]; c.id != 0 && (!found || overtaken[r.at]) {
				early[c.id] = r
			}
			if c.seq = 0; found {
				if root, restates := roots[original]; restates {
					original = root
				}
				if c.photosOnly {
					roots[r.at] = original
				}
				originals[original] = append(originals[original], c)
			}
		}
		if _, outrun := early[r.id]; outrun && r.id != 0 {
			parts.outrun[parts.firstOf(r.at)] = r.id
		}
		if firsts = append(firsts, r); r.id != 0 {
			byID[r.id] = r.at
		}
		if r.seq != 0 {
			bySeq[r.seq] = r.at
		}
	}
	return firsts, originals
}

// familyParts are the versions that seqs join. A correction that comes before its target starts a part of its own.
type familyParts struct {
	// first gives a correction the first report of its part, and outrun gives that the id of a version that came after its own correction.
	first  map[position]position
	outrun map[position]uint64
}

func (p familyParts) firstOf(version position) position {
	if first, corrects := p.first[version]; corrects {
		return first
	}
	return version
}

// standing returns a version of the part that counts for a family, as a cloudlet finds it.
func (p familyParts) standing(version position, early map[uint64]row) position {
	for range len(p.outrun) {
		id, outrun := p.outrun[p.firstOf(version)]
		if !outrun {
			break
		}
		version = early[id].at
	}
	return version
}
