package central

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/ranking"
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
	id         string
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
	batches, err := f.read(reader)
	if err != nil {
		return err
	}
	f.arrange(batches)
	f.reader, f.kept = reader, append(f.kept, keptLogs{reading, f.logs})
	return nil
}

// parsed is a line with its vote.
type parsed struct {
	producer string
	row
	vote  tally.Vote
	muted bool
}

// read extracts the lines' votes on all cores, and leaves out retries.
func (f *File) read(reader *tally.Reader) ([][]parsed, error) {
	const batchSize = 2048
	var batches [][]parsed
	var pending []workload.Line
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	flush := func() {
		lines, batch := pending, make([]parsed, len(pending))
		batches, pending = append(batches, batch), make([]workload.Line, 0, batchSize)
		workers.Go(func() error {
			for i := range lines {
				batch[i] = f.parse(reader, &lines[i])
			}
			return nil
		})
	}

	arrivals := newArrivals(f.Numbered)
	err := f.Read(func(line workload.Line) error {
		first, err := arrivals.admit(&line)
		if first {
			if pending = append(pending, line); len(pending) == batchSize {
				flush()
			}
		}
		return err
	})
	flush()
	return batches, cmp.Or(err, workers.Wait())
}

func (f *File) parse(reader *tally.Reader, line *workload.Line) parsed {
	p := parsed{producer: line.Producer, row: row{seq: line.Seq, receivedMs: line.Received.UnixMilli()}}
	if f.KeepIDs {
		p.id = strings.Clone(line.ID)
	}
	var counts bool
	p.vote, counts = reader.Vote(line.Producer, reader.Rules.Site(line.Producer), line.Seq, &line.Report)
	p.muted = !counts
	return p
}

// renumber replaces the seqs that lines got in the file's order with those of their own.
func renumber(lines []*parsed) {
	seqs := make([]uint64, len(lines)+1)
	for i, line := range lines {
		if seqs[line.seq] = uint64(i + 1); line.vote.Corrects < uint64(len(seqs)) {
			line.vote.Corrects = seqs[line.vote.Corrects]
		}
		line.seq, line.vote.Seq = uint64(i+1), uint64(i+1)
	}
}

// arrange sorts the lines into one log for each producer.
func (f *File) arrange(batches [][]parsed) {
	byProducer := map[string][]*parsed{}
	for _, batch := range batches {
		for i := range batch {
			byProducer[batch[i].producer] = append(byProducer[batch[i].producer], &batch[i])
		}
	}
	f.logs = map[string]*fileLog{}
	for producer, lines := range byProducer {
		slices.SortStableFunc(lines, func(a, b *parsed) int {
			if f.Numbered {
				return cmp.Compare(a.seq, b.seq)
			}
			return cmp.Compare(a.receivedMs, b.receivedMs)
		})
		log := &fileLog{rows: make([]row, 0, len(lines)), votes: make([]tally.Vote, 0, len(lines))}
		if !f.Numbered {
			renumber(lines)
		}
		for _, line := range lines {
			log.rows = append(log.rows, line.row)
			if !line.muted {
				log.votes = append(log.votes, line.vote)
			}
		}
		f.logs[producer] = log
	}
}
