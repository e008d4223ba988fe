package outage

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

// The rig fails the test if a node ends.
func TestAPanicInCountingStopsNoCloudletAndNoCall(t *testing.T) {
	r := start(t, plan{})
	r.lost = true // the cloudlet never answers for the epochs that hold the call
	r.plant("counting", r.layout.Cloudlets[far])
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

func TestAPanicInMatchingThatEveryNodeMeetsCostsOnlyThoseReportsTheirEvent(t *testing.T) {
	r := start(t, plan{})
	r.lost = true // a sound matcher would give other rankings
	r.plant("matching", slices.Concat(r.layout.Hubs, r.layout.Cloudlets)...)
	r.tellAtOnce(far, regionalFire(0), 1000) // It matches for itself, and the hub does for the others.
	r.tell(near, market, 3)
	id := r.ranked(market)[0]
	for n := 1; n <= 2; n++ {
		trapped := household(n, attic)
		trapped.Danger = true
		r.call(trapped)
		r.tell(near, market, 1)
		r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == n })
		r.await("a ranking counts every cloudlet", func(p published) bool { return p.Complete && p.reporters()[id] == uint64(3+n) })
	}
}
