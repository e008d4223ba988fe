package outage

import (
	"fmt"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
)

func TestACrowdThatWasFirstLearntFromAFewTravelsAsACount(t *testing.T) {
	r := start(t, plan{slowKbps: 64, slowBudget: 12_000, epoch: "2s"})
	r.tell(far, chapel, 20) // One by one, so that a learning cut can fall among them.
	r.ranked(chapel)
	r.tell(far, chapel, 280)
	crowd := func(row calls.Row) bool { return row.Crowd && row.Reporters == 300 && row.Calls == 300 }
	p := r.callsUntil("the crowd is one row", func(p callsPage) bool { return slices.ContainsFunc(p.Calls, crowd) })
	var wrong error
	if row := p.Calls[slices.IndexFunc(p.Calls, crowd)]; row.Version > 40 {
		wrong = fmt.Errorf("its calls came in %d messages", row.Version)
	}
	knownbug.Sometimes(t, "crowd-keeps-a-light-weight", wrong)
}
