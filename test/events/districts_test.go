package events

import (
	"testing"

	"crest/internal/model/district/districttest"
)

func TestAQuietDistrictLearnsEventsThatTheRegionHasNoRoomFor(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 3, 3
	for epoch := range uint64(3) {
		s.others(4, 600)
		s.say(6, "Fire at Heron Market", within(20, at(50_000, 0)))
		s.say(5, "Gas leak at Cypress School", within(20, at(55_000, 0)))
		s.rank()
		if quiet := s.last.Districts[1].Events; len(quiet) != 2 || quiet[0].Reporters != 6*(epoch+1) || quiet[1].Reporters != 5*(epoch+1) {
			t.Fatalf("the quiet district ranks %+v", quiet)
		}
	}
}

// The quiet district's event goes by a street that the busy one has too, in many light troubles.
func TestADistrictsLightEventTakesNoReportsOfItsStreetsNamesakes(t *testing.T) {
	t.Parallel()
	s, quiet := newScene(t, 2), at(50_000, 0)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 3, 3
	s.rules().Sites["p1"] = quiet.Move(2000, 0)
	for epoch := range uint64(3) {
		for i := range 4 {
			s.sayAt("p0", 600, "Fire at "+landmark(i)+" Market", within(20, at(int64(i)*3000, 9000)))
		}
		s.sayAt("p1", 9, "Gas leak on Audubon Drive", within(20, quiet))
		s.sayAt("p0", 3, "Gas leak on Audubon Drive", within(20, quiet))
		s.sayAt("p0", 40, "Gas leak on Audubon Drive", within(15_000, origin))
		s.sayAt("p0", 30, "Gas leak on Audubon Drive", unpinned)
		s.rank()
		if rows := s.last.Districts[1].Events; epoch > 0 && (len(rows) != 1 || rows[0].Reporters != 12*(epoch+1)) {
			t.Fatalf("the quiet district ranks %+v", rows)
		}
	}
}

func TestAHeavyEventsMisreadReportsGetNoRowInItsQuietDistrict(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 3, 10
	for range 5 {
		s.others(4, 600)
		s.say(900, "Road blocked at Broussard Junction|Road closed at Hoggate|Road blocked", within(40, at(50_000, 0)))
		s.say(150, "Road blocked at Hoggate", unpinned)
		s.say(60, "Tree down across the road at Broussard Junction", within(40, at(50_000, 0)))
		s.say(12, "Power is out at Broussard Junction", within(40, at(50_000, 0)))
		s.say(30, "Road closed at Hoggate", within(3000, at(53_000, 0)))
		s.rank()
		if rows := s.last.Districts[1].Events; len(rows) != 1 || len(s.reshaped()) > 0 {
			t.Fatalf("the quiet district ranks %+v, after %+v", rows, s.reshaped())
		}
	}
}
