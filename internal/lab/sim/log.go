package sim

import (
	"iter"
	"maps"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

// log is a cloudlet's reports, whose seqs count from 1.
type log struct {
	// labels and remembersFrom are the judge's.
	labels        map[uint64]label
	remembersFrom uint64

	id       string
	received []time.Time
	// reports is nil in a log that has been read for good.
	reports []*report.Report
	reader  *tally.Reader
	votes   []tally.Vote
}

func (l *log) window(reader *tally.Reader, cuts ranking.Cuts) *tally.Window {
	if reader != l.reader && l.reports != nil {
		l.reader, l.votes = reader, nil
		l.read(reader, tally.Families{})
	}
	return &tally.Window{Site: reader.Rules.Site(l.id), Cuts: cuts, Votes: l.votes}
}

// read adds the votes of the reports, which are the last of those received.
func (l *log) read(reader *tally.Reader, families tally.Families) {
	site, first := reader.Rules.Site(l.id), len(l.received)-len(l.reports)+1
	for i, r := range l.reports {
		if r = reader.Standing(l.id, r); r == nil {
			continue
		}
		if vote, counts := reader.Vote(l.id, site, uint64(first+i), r); counts {
			families.Join(&vote)
			l.votes = append(l.votes, vote)
		}
	}
}

// logs holds a scenario's reports by their producers.
type logs struct {
	of          map[string]*log
	reports     int
	first, last time.Time
}

func (all *logs) add(line *workload.Line) {
	if all.reports == 0 {
		all.of, all.first = map[string]*log{}, line.Received
	}
	if all.of[line.Producer] == nil {
		all.of[line.Producer] = &log{id: line.Producer}
	}
	l := all.of[line.Producer]
	l.received, l.reports = append(l.received, line.Received), append(l.reports, &line.Report)
	all.reports, all.last = all.reports+1, line.Received
}

// copyOf returns a log that is read by itself.
func (all *logs) copyOf(id string) log {
	if l := all.of[id]; l != nil {
		return *l
	}
	return log{id: id}
}

func (s *Scenario) logs() *logs {
	if s.streamed != nil {
		return s.streamed
	}
	all := &logs{}
	for i := range s.Reports {
		all.add(&s.Reports[i])
	}
	return all
}

// Stream takes the place of Reports, for a long run whose rules never change. Each report
// is read once, for both its cloudlet and the judge, and only its vote is kept.
func (s *Scenario) Stream(lines iter.Seq[workload.Line]) {
	const batch = 50_000
	all, reader, families := &logs{}, tally.NewReader(s.Rules), map[string]tally.Families{}
	for _, p := range s.Fleet.Producers {
		families[p.ID] = tally.Families{}
	}
	eachLog := func(do func(*log)) {
		some := slices.Collect(maps.Values(all.of))
		parallel.Each(len(some), func(i int) { do(some[i]) })
	}
	read := func(l *log) {
		l.read(reader, families[l.id])
		l.reports = nil
	}
	for line := range lines {
		if all.add(&line); all.reports%batch == 0 {
			eachLog(read)
		}
	}
	eachLog(func(l *log) {
		read(l)
		l.votes = slices.Clone(l.votes) // without room to grow
	})
	s.streamed = all
}
