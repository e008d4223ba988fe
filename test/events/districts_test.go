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
