package events

import (
	"slices"
	"testing"

	"crest/internal/model/district/districttest"
	"crest/internal/model/ranking"
)

// The same reports go to 20 cloudlets, which are then light, and to 2. The hub's line has no room for any district's event.
func TestAThinLineHoldsBackNoEventOfCloudletsThatNeedNoCatalog(t *testing.T) {
	t.Parallel()
	const events = 30
	shown := map[int]int{}
	for _, cloudlets := range []int{20, 2} {
		s := newScene(t, cloudlets)
		s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK, s.rules().HubKbps = districttest.Strips(2, 29, -90.75, 2, 0.5), 1, events, 1
		s.say(2000, "Fire at Cypress School", within(20, at(55_000, 0)))
		s.others(events, 20)
		s.rank()
		for _, d := range s.last.Districts {
			shown[cloudlets] += len(slices.DeleteFunc(d.Events, func(e ranking.Event) bool { return e.Reporters != 20 }))
		}
	}
	if shown[20] != events || shown[2] == events {
		t.Errorf("of %d events, the districts show %d of light cloudlets, and %d of heavy ones", events, shown[20], shown[2])
	}
}
