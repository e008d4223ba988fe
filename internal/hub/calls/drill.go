package calls

import (
	"cmp"

	"crest/internal/model/call"
	"crest/internal/model/plight"
)

// EnterDrill is for a next operation that is a drill. There, the real messages put their senders' rows before the actors'. isReal is as in a Choice.
func (u Unfinished) EnterDrill(isReal func(producer string, c *call.Call) bool) {
	for m := range u.Messages {
		if isReal == nil || isReal(m.Producer, &m.Call) {
			m.Plight.Signs |= plight.NoDrill
		}
	}
}

// markRealCopies does for a carrier's calls what a cloudlet does for its own. Only the hubs know whether a copy's cloudlet has heard
// of the drill. If they turn out to be wrong, that cloudlet's own reading replaces the copy's.
func (c *Collector) markRealCopies(carrier string, calls []call.Call) {
	if c.RealInTheDrill == nil {
		return
	}
	isReal := c.RealInTheDrill()
	for i := range calls {
		if m := &calls[i]; isReal != nil && cmp.Or(m.Origin.Producer, carrier) != carrier && isReal(carrier, m) {
			m.Plight.Signs |= plight.NoDrill
		}
	}
}
