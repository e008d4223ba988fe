package central

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// labels holds, for one producer, the last ranking that counted each report.
type labels struct {
	// bySeq has the report with a seq at that position.
	bySeq []label
	// from is the first step whose labels the cloudlet still knew.
	from uint64
}

type label struct {
	event catalog.ID
	step  uint32
}

// labelsOf returns a step's producer's, and takes in what it had forgotten by then.
func (f *Fold) labelsOf(p ranking.StepProducer) *labels {
	if f.labels[p.ID] == nil {
		f.labels[p.ID] = &labels{}
	}
	if p.RemembersFrom != 0 {
		f.labels[p.ID].from = p.RemembersFrom
	}
	return f.labels[p.ID]
}

// moves returns those of some members of a scheme's events.
func (l *labels) moves(s *tally.Scheme, members []tally.Member) tally.Moves {
	moves := tally.Moves{}
	for _, m := range members {
		if m.Seq >= uint64(len(l.bySeq)) {
			continue
		}
		was := l.bySeq[m.Seq]
		if move := (tally.Move{From: was.event, To: s.Events[m.Event].ID}); move.From != 0 && move.From != move.To && uint64(was.step) >= l.from {
			moves[move]++
		}
	}
	return moves
}

// note labels the members of the events that a step has ranked.
func (l *labels) note(index uint64, ranked *step.Snapshot, s *tally.Scheme, members []tally.Member) {
	for _, m := range members {
		if id := s.Events[m.Event].ID; ranked.Plan.Scores[id] > 0 {
			l.bySeq = append(l.bySeq, make([]label, max(int(m.Seq)+1-len(l.bySeq), 0))...)
			l.bySeq[m.Seq] = label{id, uint32(index)}
		}
	}
}

// unlabelled is the last ranking. It labels its reports only when the fold goes on, since it may yet be skipped.
type unlabelled struct {
	record   *ranking.Step
	snapshot *step.Snapshot
	scheme   *tally.Scheme
	members  [][]tally.Member
}

func (f *Fold) label() {
	last := f.unlabelled
	all := make([]*labels, len(last.members))
	for i := range all {
		all[i] = f.labelsOf(last.record.Producers[i])
	}
	parallel.Each(len(all), func(i int) { all[i].note(last.record.Index, last.snapshot, last.scheme, last.members[i]) })
	f.unlabelled = unlabelled{}
}

// Moves implements step.Source.
func (s *source) Moves(scheme *tally.Scheme) (all step.Moved, err error) {
	if scheme != s.counted {
		s.counted = scheme
		s.members = each(len(s.windows), func(i int) []tally.Member { return slices.Collect(s.windows[i].EachMember(scheme)) })
	}
	for i, p := range s.record.Producers {
		if p.MovesUnknown {
			all.Without = append(all.Without, p.ID)
		} else {
			all.Moves.Add(s.fold.labelsOf(p).moves(scheme, s.members[i]))
		}
	}
	return all, err
}

// Skip is Pass for a Rank step that the fold cannot run, or has just run with a wrong outcome. It labels the reports as the step's snapshot, which may be nil, counts
// them. That leaves out a producer whose reports are gone, and so does that cloudlet's own book.
func (f *Fold) Skip(record *ranking.Step, snapshot *step.Snapshot) {
	if f.unlabelled.record == record {
		f.unlabelled = unlabelled{}
	}
	f.label()
	f.Pass(record, snapshot)
	if snapshot == nil || f.rules[record.Rules] == nil {
		return
	}
	scheme, err := snapshot.Scheme(f.rules[record.Rules])
	for i, p := range record.Producers {
		// Cloudlets of an earlier release kept no book.
		if hasBook := p.LastStep != 0 || p.RemembersFrom != 0; err != nil || !hasBook {
			continue
		}
		alone := *record
		alone.Producers = record.Producers[i : i+1]
		labels := f.labelsOf(p)
		if s, err := f.sourceFor(&alone); err == nil && f.giveCensuses(s, scheme) == nil {
			labels.note(record.Index, snapshot, scheme, s.windows[0].Members(scheme))
		}
	}
}
