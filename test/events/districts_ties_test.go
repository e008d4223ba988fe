package events

import (
	"slices"
	"testing"

	"crest/internal/model/district/districttest"
	"crest/internal/model/ranking"
)

// A tie goes to the older event, even if that had faded.
func TestAFadedEventThatTiesWithTheLastRowIsRankedOrUnresolved(t *testing.T) {
	t.Parallel()
	for way := range 8 {
		s, inDistrict, leaders, late := newScene(t, 2), way&1 == 0, []int{10, 900}[way>>1&1], way&4 == 0
		if s.rules().Settings.K = 3; inDistrict {
			s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 2, 1
		}
		old := func() { s.sayAt("p0", 5, "Fire at Heron Market", within(20, at(50_000, 0))) }
		old()
		s.after(9)
		s.others(2, leaders)
		s.sayAt("p1", 5, "Fire at Cypress School", within(20, at(55_000, 0)))
		s.late = late
		old()
		r := s.rank()
		rows, unresolved := r.Events, r.Unresolved
		if inDistrict {
			rows, unresolved = s.last.Districts[1].Events, s.last.Districts[1].Unresolved
		}
		last := rows[len(rows)-1]
		if last.ID != "E-1" && !slices.ContainsFunc(unresolved, func(u ranking.Unresolved) bool { return u.Score >= last.Score }) {
			t.Errorf("way %d ends with %s at %d, and leaves unresolved %+v", way, last.ID, last.Score, unresolved)
		}
	}
}
