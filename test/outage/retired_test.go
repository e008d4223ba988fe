package outage

import (
	"slices"
	"testing"
)

func TestReportsSavedWhileRetiredCountAfterEnrolling(t *testing.T) {
	r := start(t, plan{window: "2"})
	id := r.layout.Cloudlets[far].ID
	r.settled()
	r.crest("retire", id)
	out := r.await("it has left the fleet", func(p published) bool { return p.Complete && len(p.Producers) == 2 })
	r.tellAtOnce(far, market, 5)
	r.settled()
	r.settled()
	restart := kill(r, far)
	r.crest("enrol", id)
	restart()
	r.until("a revision counts them", func() bool {
		return slices.ContainsFunc(r.history(out.Epoch), func(p published) bool { return p.Complete && p.at(market).Reporters == 5 })
	})
}
