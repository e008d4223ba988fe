package central

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/ranking"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

// File is a file of reports as a source of Reports. It keeps votes in memory, not
// reports, and so reads the file again when the rules change.
type File struct {
	// Read calls each with the file's reports, from its start.
	Read func(each func(workload.Line) error) error
	// Numbered means that lines carry the seq that their cloudlet gave them.
	// Otherwise each producer's lines are numbered by the time received.
	Numbered bool
	// KeepIDs keeps the reports' ids, for labels.
	KeepIDs bool
	// Lacking counts, by producer, the reports up to its cuts that the file lacks.
	Lacking map[string]uint64

	// logs are as the reader sees them. kept holds those of the latest few readings,
	// since producers may read by different vocabularies.
	reader *tally.Reader
	logs   map[string]*fileLog
	kept   []keptLogs
	// ids is by line.
	ids []string
}

type keptLogs struct {
	reading string
	logs    map[string]*fileLog
}

// fileLog is one producer's part of the file.
type fileLog struct {
	// rows has every report, and votes those that are not muted, by rising seq.
	rows  []row
	votes []tally.Vote
}

type row struct {
	seq        uint64
	receivedMs int64
	// line is its position among the file's reports.
	line int
}

// cutAt returns the last seq received before t.
func (l *fileLog) cutAt(t time.Time) uint64 {
	return uint64(sort.Search(len(l.rows), func(i int) bool { return l.rows[i].receivedMs >= t.UnixMilli() }))
}

// find returns the position of the first row at or after seq.
func (l *fileLog) find(seq uint64) int {
	return sort.Search(len(l.rows), func(i int) bool { return l.rows[i].seq >= seq })
}

// Windows implements Reports.
func (f *File) Windows(reader *tally.Reader, producers []ranking.StepProducer) ([]*tally.Window, error) {
	if err := f.load(reader); err != nil {
		return nil, err
	}
	var windows []*tally.Window
	for _, p := range producers {
		log := cmp.Or(f.logs[p.ID], &fileLog{})
		windows = append(windows, &tally.Window{Site: reader.Rules.Site(p.ID), Cuts: p.Cuts, Votes: log.votes})
		if lacking := p.Cut - uint64(log.find(p.Cut+1)); lacking > f.Lacking[p.ID] {
			f.Lacking[p.ID] = lacking
		}
	}
	return windows, nil
}

// load reads the file, unless it has been read under rules that see reports alike.
func (f *File) load(reader *tally.Reader) error {
	if f.reader == reader {
		return nil
	}
	if f.reader == nil {
		f.Lacking = map[string]uint64{}
	}
	r := reader.Rules
	reading := fmt.Sprintf("%s %d %q %v", reader.Vocabulary, len(r.Lexicon.Kinds), r.Muted(), r.Sites)
	if i := slices.IndexFunc(f.kept, func(k keptLogs) bool { return k.reading == reading }); i >= 0 {
		f.reader, f.logs = reader, f.kept[i].logs
		return nil
	}
	f.kept = slices.Clone(f.kept[max(len(f.kept)-1, 0):])
	logs, batches, err := f.read(reader)
	if err != nil {
		return err
	}
	all := slices.Collect(maps.Values(logs))
	parallel.Each(len(all), func(i int) { all[i].arrange(batches, f.Numbered) })
	runtime.GC() // or the heap would grow to twice what it held with both copies of the votes
	f.reader, f.logs, f.kept = reader, logs, append(f.kept, keptLogs{reading, logs})
	return nil
}

// batchLines is how many lines one core reads at a time.
const batchLines = 1024

// read gives each producer its rows, without retries, and extracts the lines' votes on all cores.
// Those come in batches, in the file's order. A muted line's has no Seq.
func (f *File) read(reader *tally.Reader) (map[string]*fileLog, [][]tally.Vote, error) {
	var batches [][]tally.Vote
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	spare := sync.Pool{New: func() any { return new([batchLines]workload.Line) }}
	pending, lines := spare.Get().(*[batchLines]workload.Line), 0
	flush := func(n int) {
		full, votes := pending, make([]tally.Vote, n)
		batches, pending = append(batches, votes), spare.Get().(*[batchLines]workload.Line)
		workers.Go(func() error {
			defer spare.Put(full)
			for i := range votes {
				line := &full[i]
				votes[i], _ = reader.Vote(line.Producer, reader.Rules.Site(line.Producer), line.Seq, &line.Report)
			}
			return nil
		})
	}

	logs, arrivals := map[string]*fileLog{}, newArrivals(f.Numbered)
	err := f.Read(func(line workload.Line) error {
		if first, err := arrivals.admit(&line); !first {
			return err
		}
		log := logs[line.Producer]
		if log == nil {
			log = &fileLog{}
			logs[line.Producer] = log
		}
		log.rows = append(log.rows, row{line.Seq, line.Received.UnixMilli(), lines})
		if f.KeepIDs && lines == len(f.ids) {
			f.ids = append(f.ids, strings.Clone(line.ID))
		}
		pending[lines%batchLines] = line
		if lines++; lines%batchLines == 0 {
			flush(batchLines)
		}
		return nil
	})
	flush(lines % batchLines)
	return logs, batches, cmp.Or(err, workers.Wait())
}

// arrange sorts the rows, and gathers their votes. Rows that are not numbered
// trade the seqs that they got in the file's order for those of their own.
func (l *fileLog) arrange(batches [][]tally.Vote, numbered bool) {
	slices.SortStableFunc(l.rows, func(a, b row) int {
		if numbered {
			return cmp.Compare(a.seq, b.seq)
		}
		return cmp.Compare(a.receivedMs, b.receivedMs)
	})
	seqs := make([]uint64, len(l.rows)+1)
	l.votes = make([]tally.Vote, 0, len(l.rows))
	for i := range l.rows {
		r := &l.rows[i]
		vote := batches[r.line/batchLines][r.line%batchLines]
		if !numbered {
			if seqs[r.seq], r.seq = uint64(i+1), uint64(i+1); vote.Corrects < uint64(len(seqs)) {
				vote.Corrects = seqs[vote.Corrects]
			}
		}
		if vote.Seq != 0 {
			vote.Seq = r.seq
			l.votes = append(l.votes, vote)
		}
	}
}

// idOf returns the id of a producer's report. The file must keep IDs.
func (f *File) idOf(producer string, seq uint64) string {
	log := f.logs[producer]
	return f.ids[log.rows[log.find(seq)].line]
}
