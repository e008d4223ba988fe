package homeward

import (
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
)

// IsOfAnEndedDrill reports whether a decision was made in a drill that is over, or on one of its calls.
func IsOfAnEndedDrill(d *call.Decision, operations operation.List) bool {
	made := operation.Message{Home: d.Site, Received: d.At, NoDrill: d.Head != nil && operation.OfCall(d.Head.Producer, &d.Head.Call).NoDrill}
	return operations.WasPlayed(made) || d.Head != nil && isPlayed(d.Head.Producer, &d.Head.Call, operations)
}

func isPlayed(producer string, c *call.Call, operations operation.List) bool {
	return operations.WasPlayed(operation.OfCall(producer, c))
}

// Outlasts reports whether news that the hubs lack still means something in the running operation, given that operation's first epoch.
func (it Item) Outlasts(operations operation.List, firstEpoch int64) bool {
	switch {
	case it.Decision != nil:
		return !IsOfAnEndedDrill(it.Decision, operations)
	case it.Call != nil:
		return !isPlayed(it.Call.Producer, &it.Call.Call, operations)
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
// A message that stands for others stays, since those may be later. So does all from a cloudlet that follows, which has left out a drill's itself.
func WithoutEndedDrills(e *call.Entry, list operation.List, follows func(cloudlet string) bool) *call.Entry {
	if len(list) < 2 {
		return e
	}
	kept := *e
	kept.Quotes = slices.DeleteFunc(slices.Clone(e.Quotes), func(q *call.Quote) bool { return isPlayed(q.Producer, &q.Call, list) })
	kept.Deliveries = slices.Clone(e.Deliveries)
	for i, d := range kept.Deliveries {
		goes := func(c call.Call) bool { return c.More == 0 && isPlayed(d.Producer, &c, list) }
		if !follows(d.Producer) && slices.ContainsFunc(d.Calls, goes) {
			kept.Deliveries[i].Calls = slices.DeleteFunc(slices.Clone(d.Calls), goes)
		}
	}
	if d := e.Decision; d != nil && d.Site != "" && IsOfAnEndedDrill(d, list) {
		kept.Decision = nil
	}
	return &kept
}
