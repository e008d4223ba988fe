package homeward

import (
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
	"slices"
)

// IsOfAnEndedDrill reports whether a decision was made in a drill that is over, or on one of its calls.
func IsOfAnEndedDrill(d *call.Decision, operations operation.List) bool {
	return operations.WasDrill(d.At) || d.Head != nil && operations.WasDrill(d.Head.Received)
}

// Outlasts reports whether news that the hubs lack still means something in the running operation, given that operation's first epoch.
func (it Item) Outlasts(operations operation.List, firstEpoch int64) bool {
	switch {
	case it.Decision != nil:
		return !IsOfAnEndedDrill(it.Decision, operations)
	case it.Call != nil:
		return !operations.WasDrill(it.Call.Received)
	case it.Event != nil:
		return it.Event.Epoch >= firstEpoch
	}
	return true
}

// Outlasting is Outlasts for a cluster's settings.
func Outlasting(operations operation.List, s rules.Settings) func(Item) bool {
	return func(it Item) bool { return it.Outlasts(operations, s.EpochOf(operations.Running().ID.Time())) }
}

// WithoutEndedDrills leaves out the messages and the decision that a node has brought from a drill that is over.
// A message that stands for others stays, since those may be later.
func WithoutEndedDrills(e *call.Entry, list operation.List) *call.Entry {
	if len(list) < 2 {
		return e
	}
	isPlayed := func(c call.Call) bool { return c.More == 0 && list.WasDrill(c.Received) }
	kept := *e
	kept.Quotes = slices.DeleteFunc(slices.Clone(e.Quotes), func(q *call.Quote) bool { return isPlayed(q.Call) })
	kept.Deliveries = slices.Clone(e.Deliveries)
	for i, d := range kept.Deliveries {
		if slices.ContainsFunc(d.Calls, isPlayed) {
			kept.Deliveries[i].Calls = slices.DeleteFunc(slices.Clone(d.Calls), isPlayed)
		}
	}
	if d := e.Decision; d != nil && IsOfAnEndedDrill(d, list) {
		kept.Decision = nil
	}
	return &kept
}
