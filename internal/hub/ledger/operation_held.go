package ledger

import (
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/operation"
)

// withRealHeld lets no held call pass for an actor's if its sender is known to be real. A cloudlet that holds reports follows no order, and so cannot tell.
func (o operationMemory) withRealHeld(e *call.Entry) *call.Entry {
	isReal := func(c call.Call) bool { return c.HeldInADrill && o.isRealCaller(call.SenderKey(c.Reporter)) }
	if !slices.ContainsFunc(e.Deliveries, func(d call.Delivery) bool { return slices.ContainsFunc(d.Calls, isReal) }) {
		return e
	}
	marked := *e
	marked.Deliveries = slices.Clone(e.Deliveries)
	for i := range marked.Deliveries {
		calls := slices.Clone(marked.Deliveries[i].Calls)
		for j := range calls {
			calls[j].HeldInADrill = calls[j].HeldInADrill && !isReal(calls[j])
		}
		marked.Deliveries[i].Calls = calls
	}
	return &marked
}

// isRealCaller reports whether a sender has been taken along from the operation before, or fetched from a drill since.
func (o operationMemory) isRealCaller(sender uint64) bool {
	began := o.last().Fact
	isTheirs := func(f operation.Fetch) bool { return f.Into == o.held && f.Sender == sender && len(f.Holders) == 0 }
	return began != nil && (slices.Contains(began.RealCallers, sender) || slices.ContainsFunc(o.fetches, isTheirs))
}
