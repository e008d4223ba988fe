package ledger

import (
	"maps"
	"slices"

	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// Trace is what the latest ranking leaves beside the witness. It is too large for a Reach, and no promise
// rests on it alone. With it, a restored ledger keeps the IDs of later events, and notices later losses of reports.
type Trace struct {
	Operation operation.ID `json:"operation,omitempty"`
	// Facts and Epoch are the ledger's reach at the time.
	Facts uint64          `json:"facts"`
	Epoch int64           `json:"epoch"`
	Marks map[string]Mark `json:"marks"`
	step.Remembered
	// Warnings say which cloudlets had heard of a drill.
	Warnings warnings `json:"warnings,omitempty"`
	// ClockSteps say how far behind the clock of a cloudlet that is away may be.
	ClockSteps []forwardStep `json:"clock_steps,omitempty"`
	// Latest are the last rankings that were the latest, in order, and then those that earlier restores lost.
	Latest []Published `json:"latest,omitempty"`
}

// tracedEpochs is how far back Trace.Latest goes: further than a CAP message lives.
const tracedEpochs = 8

// Trace returns the ledger's Trace.
func (l *Ledger) Trace() *Trace {
	// These go by their own IDs, since a restore may lose a ruling that has merged one into an event that was shown.
	late, known := map[catalog.ID]bool{}, new(l.view()).catalog()
	for _, open := range l.OpenLate() {
		for _, change := range open.Changes {
			late[known.Heir(numberOf(change.To[0]))] = true
		}
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	m := &l.mem
	t := &Trace{Operation: m.operations.held, Facts: m.facts + m.lostFacts, Epoch: countersOf(m.state).Epoch, Marks: m.marks}
	t.Warnings, t.ClockSteps = m.operations.regained.with(m.operations.progress), m.forwardSteps()
	for _, epoch := range m.epochs[max(len(m.epochs)-tracedEpochs, 0):] {
		for _, index := range m.revisions[epoch] {
			if m.wasLatest(index) {
				t.Latest = append(t.Latest, m.published[index-1].Published)
			}
		}
	}
	for _, lost := range m.lostLatest {
		if lost.Epoch > t.Epoch-tracedEpochs {
			t.Latest = append(t.Latest, lost.Published)
		}
	}
	t.Events, t.RankedUntil = step.Ranked(m.state).Events, map[catalog.ID]int64{}
	for _, e := range t.Events {
		// An announcement that no commander has dismissed must be made again.
		if index := m.incidents.book.LastRanked(e.ID.String()); index > 0 && !late[e.ID] {
			t.RankedUntil[e.ID] = m.published[index-1].Epoch
		}
	}
	return t
}

// wasLatest reports whether no higher epoch had a ranking before the step's.
func (m *memory) wasLatest(index uint64) bool {
	at, _ := slices.BinarySearch(m.epochs, m.published[index-1].Epoch)
	return !slices.ContainsFunc(m.epochs[at+1:], func(higher int64) bool { return m.revisions[higher][0] < index })
}

// lostRanking is one that was the latest, after the step with an index.
type lostRanking struct {
	Published
	after uint64
}

// LatestIsReplaced reports whether a ranking that a restore has lost came after the Latest.
func (l *Ledger) LatestIsReplaced() bool {
	m := l.view()
	return m.latest != nil && slices.ContainsFunc(m.lostLatest, func(lost lostRanking) bool {
		return lost.after >= m.latestStep && lost.Epoch >= m.latest.Epoch
	})
}

// lostRankings returns those of a trace that the ledger does not know of.
func (m *memory) lostRankings(t *Trace) []Published {
	return slices.DeleteFunc(slices.Clone(t.Latest), func(p Published) bool {
		return slices.ContainsFunc(m.revisions[p.Epoch], func(index uint64) bool { return m.published[index-1].Revision == p.Revision }) ||
			slices.ContainsFunc(m.lostLatest, func(known lostRanking) bool { return known.Epoch == p.Epoch && known.Revision == p.Revision })
	})
}

// Pack returns the trace in the form that UnpackTrace reads.
func (t *Trace) Pack() ([]byte, error) { return pack(t) }

// UnpackTrace fails if the data is damaged.
func UnpackTrace(data []byte) (*Trace, error) {
	t := new(Trace)
	if err := unpack(data, t); err != nil {
		return nil, err
	}
	return t, nil
}

// lostEvents returns what a trace has of the events that came after the ledger's own.
func (m *memory) lostEvents(t *Trace) step.Remembered {
	lost := t.Beyond(m.catalog())
	lost.RankedUntil, lost.LastLost = maps.Clone(t.RankedUntil), t.Epoch
	if m.latest == nil {
		return lost
	}
	// A lost revision of the ledger's own last epoch may have shown more than the kept one.
	lostRevision := slices.ContainsFunc(m.lostRankings(t), func(p Published) bool { return p.Epoch == m.latest.Epoch })
	maps.DeleteFunc(lost.RankedUntil, func(id catalog.ID, epoch int64) bool {
		isKept := func(e ranking.Event) bool { return e.ID == id.String() }
		return epoch < m.latest.Epoch || epoch == m.latest.Epoch && (!lostRevision || slices.ContainsFunc(m.latest.Listed(), isKept))
	})
	return lost
}

// marksAfter moves each mark on to the trace's. The rankings that counted the reports between are lost, so those are a gap.
func (m *memory) marksAfter(t *Trace) map[string]Mark {
	marks := maps.Clone(m.marks)
	for id, later := range t.Marks {
		kept, known := m.marks[id]
		sameLog := !known || kept.Log == later.Log
		if later.Accepted || !sameLog || later.Cut < kept.Cut {
			continue // The loss must be accepted again.
		}
		later.Gaps, later.Former = kept.Gaps, kept.Former
		accounted := kept.Cut
		if acceptedSince := later.Shared != kept.Shared; acceptedSince {
			accounted = min(accounted, later.Shared)
		}
		if later.Cut > accounted {
			later.Gaps = append(slices.Clip(kept.Gaps), ranking.Gap{After: accounted, Through: later.Cut, Epoch: t.Epoch})
		}
		marks[id] = later
	}
	return marks
}
