package outage

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

// The rig fails the test if a node ends.
func TestAPanicInMatchingStopsNoCloudletAndNoCall(t *testing.T) {
	r := start(t, plan{})
	r.lost = true // the cloudlet never answers for the epochs that hold the call
	r.plant(r.layout.Cloudlets[far], "step/catalog/match.go", "func (m *Matcher) choose(", `if f.Danger { panic("planted") }`)
	r.tellAtOnce(far, regionalFire(0), 1000) // A quiet cloudlet would leave the matching to the hub.
	r.tell(near, market, 3)
	r.ranked(market)
	for n := 1; n <= 2; n++ {
		trapped := household(n, attic)
		trapped.Danger = true
		r.call(trapped)
		r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == n })
		r.await("a ranking goes on, and names the cloudlet as missing", func(p published) bool {
			return slices.ContainsFunc(p.Missing, func(m ranking.Missing) bool { return m.ID == r.layout.Cloudlets[far].ID })
		})
	}
}
