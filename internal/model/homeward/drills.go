package homeward

import (
	"math"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// isOfAnEndedDrill goes by the call that a decision quotes, and without one by when it was made.
func isOfAnEndedDrill(d *call.Decision, operations operation.List) bool {
	if d.OutlastsDrill {
		return false
	}
	if d.Head != nil {
		return isPlayed(d.Head.Producer, &d.Head.Call, operations)
	}
	return wasMadeInADrill(d, operations)
}

func wasMadeInADrill(d *call.Decision, operations operation.List) bool {
	return operations.WasPlayed(operation.Message{Home: d.Site, Received: d.At})
}

// withoutEndedHead returns a decision without its quote, if that is of a drill and the decision names other messages too,
// which may be real. It does the same for a closing whose call is purged: if that call goes on, the hubs get it by another way.
func withoutEndedHead(d *call.Decision, operations operation.List) *call.Decision {
	if d.Head == nil {
		return d
	}
	bare := *d
	bare.Head, bare.Covers = nil, nil
	switch operations.FateOf(operation.OfCall(d.Head.Producer, &d.Head.Call)) {
	case operation.Played:
		for _, c := range d.Covers {
			c.Seen = slices.DeleteFunc(slices.Clone(c.Seen), func(ref call.Ref) bool { return ref.Key == d.Head.Key && !d.OutlastsDrill })
			if len(c.Seen) > 0 {
				bare.Covers = append(bare.Covers, c)
			}
		}
	case operation.Purged:
		if !slices.ContainsFunc(d.Covers, func(c call.Cover) bool { return c.State != call.Closed }) {
			bare.Covers = d.Covers
		}
	case operation.Real:
	}
	if len(bare.Covers) == 0 {
		return d
	}
	return &bare
}

func isPlayed(producer string, c *call.Call, operations operation.List) bool {
	return operations.WasPlayed(operation.OfCall(producer, c))
}

// Sieve returns what is left in the running operation of some news that the hubs lack, and whether that is anything.
type Sieve func(Item) (Item, bool)

// SieveFor returns one that keeps the provisional events from an epoch on.
func SieveFor(operations operation.List, firstEpoch int64) Sieve {
	return func(it Item) (Item, bool) {
		switch {
		case it.Decision != nil:
			it.Decision = withoutEndedHead(it.Decision, operations)
			return it, !isOfAnEndedDrill(it.Decision, operations)
		case it.Call != nil:
			return it, !isPlayed(it.Call.Producer, &it.Call.Call, operations)
		case it.Event != nil:
			return it, it.Event.Epoch >= firstEpoch
		}
		return it, true
	}
}

// Sparing also keeps each decision that names a message which goes on.
func (sieve Sieve) Sparing(goesOn func(key uint64) bool) Sieve {
	namesOne := func(c call.Cover) bool {
		return slices.ContainsFunc(c.Seen, func(ref call.Ref) bool { return goesOn(ref.Key) })
	}
	return func(it Item) (Item, bool) {
		if d := it.Decision; d != nil && slices.ContainsFunc(d.Covers, namesOne) {
			spared := *d
			spared.OutlastsDrill, it.Decision = true, &spared
		}
		return sieve(it)
	}
}

// Outlasting is SieveFor, with the running operation's first epoch.
func Outlasting(operations operation.List, s rules.Settings) Sieve {
	return SieveFor(operations, s.EpochOf(operations.Running().ID.Time()))
}

// Leaving is for a node that has worked in an ended operation until now. If that was a drill, so were some of the reports that it has ranked.
func Leaving(was operation.ID, operations operation.List, s rules.Settings) Sieve {
	if i, known := operations.Index(was); known && operations[i].Drill {
		return SieveFor(operations, math.MaxInt64)
	}
	return Outlasting(operations, s)
}

// WithoutEndedDrills leaves out the messages and the decision that a node has brought from a drill that is over.
// A message is the newest of those that it stands for. All from a cloudlet that follows stays, since that has left out a drill's itself.
func WithoutEndedDrills(e *call.Entry, list operation.List, follows func(cloudlet string) bool) *call.Entry {
	if len(list) < 2 {
		return e
	}
	const lastWithOldRules = 8 // Such an entry is in the hubs' log already, and keeps its verdict.
	kept, isOld := *e, e.Format != 0 && e.Format <= lastWithOldRules
	kept.Quotes = slices.DeleteFunc(slices.Clone(e.Quotes), func(q *call.Quote) bool { return isPlayed(q.Producer, &q.Call, list) })
	kept.Deliveries = slices.Clone(e.Deliveries)
	for i, d := range kept.Deliveries {
		goes := func(c call.Call) bool {
			saysNoDrill := d.Plain && (&report.Report{Text: c.Text}).SaysNoDrill() // Its release did not look for that.
			return isPlayed(d.Producer, &c, list) && (isOld && c.More == 0 || !isOld && !saysNoDrill)
		}
		if !follows(d.Producer) && slices.ContainsFunc(d.Calls, goes) {
			kept.Deliveries[i].Calls = slices.DeleteFunc(slices.Clone(d.Calls), goes)
		}
	}
	if d := e.Decision; d != nil && d.Site != "" && (isOfAnEndedDrill(d, list) || isOld && wasMadeInADrill(d, list)) {
		kept.Decision = nil
	}
	return &kept
}
