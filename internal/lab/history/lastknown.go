package history

import "slices"

// LastKnown is an event that a ranking shows as an earlier one had it.
type LastKnown struct {
	Event
	Epoch   int64    `json:"epoch"`
	Missing []string `json:"missing"`
}

// checkLastKnown requires that each such event is unranked, waits for missing cloudlets, and was once ranked as it says.
func (j *judge) checkLastKnown() {
	ranked, newest := map[int64][]Event{}, map[int64]*entry{}
	for _, e := range j.ledger {
		for _, known := range e.LastKnown {
			if e.lists(known.ID) || len(known.Missing) == 0 || slices.ContainsFunc(known.Missing, func(id string) bool { return e.Reason(id) == "" }) {
				j.fail(Partial, "%v has %s as last known at %v, but ranks it or does not lack them", e.Edition, known.ID, known.Missing)
			}
			same := func(was Event) bool {
				return was.ID == known.ID && was.Rank == known.Rank && was.Score == known.Score && was.Reporters == known.Reporters
			}
			if before := newest[e.Epoch-1]; known.Epoch >= e.Epoch || before != nil && before.lists(known.ID) && slices.ContainsFunc(known.Missing, before.Counts) && known.Epoch != before.Epoch {
				j.fail(Partial, "%v has %s as of epoch %d, which is not the last that ranked it with them", e.Edition, known.ID, known.Epoch)
			}
			if then, read := ranked[known.Epoch]; read && !slices.ContainsFunc(then, same) {
				j.fail(Partial, "%v has %s as last known in epoch %d, which never ranked it so", e.Edition, known.ID, known.Epoch)
			}
		}
		ranked[e.Epoch], newest[e.Epoch] = append(ranked[e.Epoch], e.Events...), &e
	}
}
