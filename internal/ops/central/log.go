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

	"crest/internal/model/family"
	"crest/internal/model/report"
	"crest/internal/step/parallel"
	"crest/internal/workload"
)

// fileLog is one producer's part of the file, as its cloudlet would have saved it.
type fileLog struct {
	producer string
	// rows are in the file's order at first, and then by rising seq, without retries.
	rows []row
	// corrections are the rows that name another, unless their cloudlet has linked them. byOrigin means that some name an origin.
	corrections map[position]bool
	byOrigin    bool
	// links has what those come to, and precedes the places of late rows, if the rows got new seqs.
	links    map[position]family.Link
	precedes map[position]uint64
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
	logs := map[string]*fileLog{}
	f.seed, f.copies = maphash.MakeSeed(), copies{first: map[report.OriginID]position{}}
	var content []byte
	err := f.Read(func(line workload.Line) error {
		switch {
		case f.Numbered && line.Seq == 0:
			return fmt.Errorf("report %q has no seq; to follow a cluster's steps, give each report the seq of its receipt", line.ID)
		case !f.Numbered && line.Received.IsZero():
			return errors.New(`no "received": add the time at which the cloudlet got it, or use --steps`)
		}
		if line.Again && !f.Numbered {
			return nil
		}
		log, id := logs[line.Producer], f.hashID(line.Reporter, line.ID)
		if log == nil {
			log = &fileLog{producer: strings.Clone(line.Producer), corrections: map[position]bool{}, precedes: map[position]uint64{}}
			logs[log.producer] = log
		}
		var name position
		if f.KeepIDs {
			name = f.ids.add([]byte(line.ID))
		}
		line.ID, line.Time = "", ""
		content = report.AppendSaved[digest](content[:0], &line.Report, nil)
		at := f.reports.add(content)
		log.rows = append(log.rows, row{line.Seq, line.Received.UnixMilli(), at, name, id})
		if exported := f.Numbered && !line.Origin.IsZero(); line.IsCorrection() && !exported {
			log.corrections[at], log.byOrigin = true, log.byOrigin || !line.CorrectsOrigin.IsZero()
		}
		if line.Precedes != 0 {
			log.precedes[at] = line.Precedes
		}
		f.copies.note(log.producer, &line.Report, at)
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
		} else {
			log.number()
		}
	})
	for _, log := range all {
		f.link(log)
	}
	f.logs, f.Lacking = logs, map[string]uint64{}
	return nil
}

func (f *File) hashID(reporter, id string) uint64 {
	if id == "" {
		return 0
	}
	return maphash.Comparable(f.seed, [2]string{reporter, id})
}

// number drops the retries, and sorts the rest by the time received. Those without a seq get their number in the file.
func (l *fileLog) number() {
	seen := make(map[uint64]bool, len(l.rows))
	l.rows = slices.DeleteFunc(l.rows, func(r row) bool {
		retry := seen[r.id]
		seen[r.id] = r.id != 0
		return retry
	})
	for i := range l.rows {
		l.rows[i].seq = cmp.Or(l.rows[i].seq, uint64(i+1))
	}
	slices.SortStableFunc(l.rows, func(a, b row) int { return cmp.Compare(a.receivedMs, b.receivedMs) })
}

// copies chooses the row that counts for each origin, where no cluster's rules do.
type copies struct {
	atHome report.Runs
	first  map[report.OriginID]position
}

func (c *copies) note(producer string, r *report.Report, at position) {
	_, seen := c.first[r.Origin.ID]
	switch {
	case r.Origin.IsZero() || r.CountedElsewhere:
	case !r.CarriedTo(producer):
		c.atHome.Add(r.Origin.ID)
	case !seen:
		c.first[r.Origin.ID] = at
	}
}

// standsIn reports whether a row is the first copy of a report that the file lacks at its own cloudlet.
func (c *copies) standsIn(origin report.OriginID, at position) bool {
	first, carried := c.first[origin]
	return carried && first == at && !c.atHome.Has(origin)
}

// saved returns a row's report as its cloudlet would have saved it.
func (f *File) saved(log *fileLog, r row) report.Report {
	saved, _, _ := report.Decode[digest](f.reports.at(r.at)) // load wrote it
	if link, linked := log.links[r.at]; linked {
		link.Set(&saved)
	}
	if saved.Precedes = log.precedes[r.at]; !f.Numbered && f.copies.standsIn(saved.Origin.ID, r.at) {
		saved.Origin.ID.Producer = log.producer
	}
	return saved
}
