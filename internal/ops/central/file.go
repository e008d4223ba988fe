package central

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

// File is a file of reports as a source of Reports. It keeps them packed, and makes
// votes of those that a step needs. Meanwhile it makes those of the next step, on the cores
// that learning leaves idle.
type File struct {
	// Read calls each with the file's reports.
	Read func(each func(workload.Line) error) error
	// Numbered means that lines carry the seq that their cloudlet gave them.
	// Otherwise each producer's lines are numbered by the time received.
	Numbered bool
	// KeepIDs keeps the reports' ids, for labels.
	KeepIDs bool
	// Lacking counts, by producer, the reports up to its cuts that the file lacks.
	Lacking map[string]uint64

	logs   map[string]*fileLog
	seed   maphash.Seed
	copies copies
	// reports holds the rows' reports, and ids their IDs if those are kept.
	reports, ids pages
	// onward means that the rules stay, and no step will go back to a vote that has faded.
	onward bool
	// readings are the latest few, since producers may read by different vocabularies. The last is in use.
	readings []*reading
	ahead    sync.WaitGroup
}

// reading is the file as rules that see reports alike see it.
type reading struct {
	key    string
	reader *tally.Reader
	logs   map[*fileLog]*readLog
}

// readLog is the start of a fileLog, read.
type readLog struct {
	// rows counts those that have been read, and cut those up to the latest step's cut.
	rows, cut int
	// votes lacks those that are muted. calls holds the seqs of those of a life in danger.
	votes    []tally.Vote
	calls    []uint64
	families tally.Families
}

func (r *reading) of(log *fileLog) *readLog {
	if r.logs[log] == nil {
		r.logs[log] = &readLog{families: tally.Families{}}
	}
	return r.logs[log]
}

// Windows implements Reports.
func (f *File) Windows(reader *tally.Reader, producers []ranking.StepProducer) ([]*tally.Window, error) {
	if err := f.load(); err != nil {
		return nil, err
	}
	f.ahead.Wait()
	r, now, next := f.readingBy(reader), map[*fileLog]int{}, map[*fileLog]int{}
	for _, p := range producers {
		log := cmp.Or(f.logs[p.ID], noLog)
		read, cut := r.of(log), log.find(p.Cut+1)
		now[log], next[log], read.cut = cut, min(2*cut-read.cut, len(log.rows)), cut
		if lacking := p.Cut - uint64(cut); lacking > f.Lacking[p.ID] {
			f.Lacking[p.ID] = lacking
		}
	}
	f.readTo(r, now)
	if f.onward {
		parallel.Each(len(producers), func(i int) {
			if log := f.logs[producers[i].ID]; log != nil {
				read := r.logs[log]
				read.slide(tally.Start(producers[i].Cuts), max(next[log]-read.rows, 0))
			}
		})
	}
	var windows []*tally.Window
	for _, p := range producers {
		read := r.of(cmp.Or(f.logs[p.ID], noLog))
		windows = append(windows, &tally.Window{Site: reader.Rules.Site(p.ID), Cuts: p.Cuts, Votes: slices.Clip(read.votes)})
	}
	f.ahead.Go(func() { f.readTo(r, next) })
	return windows, nil
}

var noLog = new(fileLog)

func (f *File) readingBy(reader *tally.Reader) *reading {
	if n := len(f.readings); n > 0 && f.readings[n-1].reader == reader {
		return f.readings[n-1]
	}
	rules := reader.Rules
	r := &reading{fmt.Sprintf("%s %t %d %q %v %v", reader.Vocabulary, reader.OnlyLate, len(rules.Lexicon.Kinds), rules.Muted(), rules.Sites, rules.Carried), reader, map[*fileLog]*readLog{}}
	if i := slices.IndexFunc(f.readings, func(old *reading) bool { return old.key == r.key }); i >= 0 {
		r.logs = f.readings[i].logs
		f.readings = slices.Delete(f.readings, i, i+1)
	}
	f.readings = append(slices.Delete(f.readings, 0, max(len(f.readings)-1, 0)), r)
	return r
}

// batchRows is how many rows one core reads at a time.
const batchRows = 256

// readTo reads on in each log until it has read so many rows.
func (f *File) readTo(r *reading, rows map[*fileLog]int) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for log, to := range rows {
		read, site := r.of(log), r.reader.Rules.Site(log.producer)
		if to <= read.rows {
			continue
		}
		read.votes = slices.Grow(read.votes, to-read.rows)
		room := read.votes[len(read.votes):cap(read.votes)]
		for batch := range slices.Chunk(log.rows[read.rows:to], batchRows) {
			votes := room
			room = room[len(batch):]
			workers.Go(func() error {
				var rep report.Report
				f.warm(batch)
				for i, row := range batch {
					rep = f.saved(log, row)
					votes[i] = tally.Vote{}
					if standing := r.reader.Standing(log.producer, &rep); standing != nil {
						votes[i], _ = r.reader.Vote(log.producer, site, row.seq, standing)
					}
				}
				return nil
			})
		}
	}
	_ = workers.Wait() // None fails.
	for log, to := range rows {
		if read := r.of(log); to > read.rows {
			for i := read.rows; f.onward && i < to; i++ {
				f.reports.release(log.rows[i].at)
			}
			workers.Go(func() error { read.take(to - read.rows); return nil })
		}
	}
	_ = workers.Wait()
}

// warm brings some rows' reports into the processor's cache, in a loop so short that the misses overlap.
func (f *File) warm(rows []row) {
	var touched byte
	for _, row := range rows {
		report := f.reports.at(row.at)
		touched += report[len(report)-1]
	}
	runtime.KeepAlive(touched)
}

// slide drops the votes up to a seq, and makes room for more. To grow later, while a step holds the votes, would take their memory twice.
func (l *readLog) slide(faded uint64, more int) {
	if l.votes = tally.After(l.votes, faded); len(l.votes)+more > cap(l.votes) {
		l.votes = append(make([]tally.Vote, 0, len(l.votes)+more+more/4), l.votes...)
	}
}

// take adds the n votes that have been written past the end of votes. A muted one has no Seq.
func (l *readLog) take(n int) {
	made := slices.DeleteFunc(l.votes[len(l.votes):len(l.votes)+n], func(v tally.Vote) bool { return v.Seq == 0 })
	for i := range made {
		l.families.Join(&made[i])
		if made[i].Danger {
			l.calls = append(l.calls, made[i].Seq)
		}
	}
	l.votes, l.rows = l.votes[:len(l.votes)+len(made)], l.rows+n
}

// idOf returns the id of a producer's report. The file must keep IDs.
func (f *File) idOf(producer string, seq uint64) string {
	log := f.logs[producer]
	return string(f.ids.at(log.rows[log.find(seq)].name))
}
