package central

import (
	"crest/internal/model/ranking"
	"crest/internal/step/tally"
)

// Matches is what a ranking has judged and not counted, so that others can count it again.
type Matches struct {
	Epoch    int64 `json:"epoch"`
	Revision int   `json:"revision"`
	// Events are all that are known, ranked or not.
	Events []MatchedEvent `json:"events"`
	// Reports has, by producer, those whose match is not the last one given: a seq, the number of its event or zero, and the value of a forward or zero.
	Reports map[string][][3]uint32 `json:"reports"`
}

// MatchedEvent is an event without its count.
type MatchedEvent struct {
	ID       string            `json:"id"`
	Kind     string            `json:"kind"`
	Location *ranking.Location `json:"location"`
	District string            `json:"district,omitempty"`
}

// MatchesGiven holds, by producer and seq, the last match that was given for each report.
type MatchesGiven map[string][][2]uint32

// Next returns the matches of the next regular ranking or revision.
func (given MatchesGiven) Next(o *Outcome) Matches {
	m := Matches{Epoch: o.Ranking.Epoch, Revision: o.Ranking.Revision, Events: []MatchedEvent{}, Reports: map[string][][3]uint32{}}
	describer := o.snapshot.Catalog.Describer(o.source.in.Rules)
	for _, e := range o.Scheme.Events {
		d, _ := describer.Describe(e.ID) // The scheme is of that catalog.
		m.Events = append(m.Events, MatchedEvent{e.ID.String(), d.Kind, d.Location, d.District})
	}
	forwards := each(len(o.Windows), func(i int) map[uint64]uint32 { return o.Windows[i].Forwards(o.Scheme) })
	for i, w := range o.Windows {
		producer, first := o.Ranking.Producers[i].ID, tally.Start(w.Cuts)+1
		now := make([][2]uint32, w.Cuts.Cut+1-first)
		for _, member := range o.source.members[i] {
			now[member.Seq-first] = [2]uint32{uint32(o.Scheme.Events[member.Event].ID), forwards[i][member.Seq]}
		}
		last := append(given[producer], make([][2]uint32, max(int(w.Cuts.Cut)+1-len(given[producer]), 0))...)
		for n, match := range now {
			if seq := first + uint64(n); last[seq] != match {
				last[seq], m.Reports[producer] = match, append(m.Reports[producer], [3]uint32{uint32(seq), match[0], match[1]})
			}
		}
		given[producer] = last
	}
	return m
}
