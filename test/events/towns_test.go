package events

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/model/rules"
)

var belleRive = []rules.Place{listed("Belle Rive", origin)}

// wantMost checks that a kind has one row, with nine tenths of its reporters.
func (s *scene) wantMost(kind string, reporters int) {
	s.t.Helper()
	for range 3 {
		r := s.rank()
		if rows := ofKind(r, kind); len(rows) != 1 || 10*int(rows[0].Reporters) < 9*reporters {
			s.t.Fatalf("%d report %s, and %s", reporters, kind, brief(r))
		}
	}
}

func TestOneTroubleThatATownTellsOfFromHomeIsOneRow(t *testing.T) {
	for kind, text := range map[string]string{"explosion": "Explosion", "levee": "Levee breach", "landslide": "Landslide", "fire": "Wildfire", "disease": "Cholera outbreak"} {
		for _, n := range []int{6, 10, 14} {
			eachSeed(t, fmt.Sprint(kind, n), 1, belleRive, func(s *scene) {
				s.say(n, text+" in Belle Rive", within(1200, origin))
				s.say(2, "Gas leak at Oak Market", around(15, at(9000, 0)))
				s.wantMost(kind, n)
			})
		}
	}
}

func TestASceneTakesThoseWhoTellOfItFromHome(t *testing.T) {
	for kind, text := range map[string]string{"fire": "Big fire", "explosion": "Explosion"} {
		for _, place := range []string{" on Canal Street", " in Belle Rive"} {
			for _, homes := range []int{5, 12} {
				eachSeed(t, fmt.Sprint(kind, place, homes), 1, belleRive, func(s *scene) {
					s.say(30, text+place, around(15, at(1000, 0)))
					s.say(homes, text+place, within(2000, origin))
					s.wantMost(kind, 30+homes)
				})
			}
		}
	}
}

func TestHouseholdsThatPinThemselvesInOneTownStayApart(t *testing.T) {
	for kind, text := range map[string]string{"rescue": "We are trapped in Belle Rive", "tree": "Tree down in Belle Rive"} {
		s := newScene(t, 1, belleRive...)
		for i := range int64(6) {
			s.say(1, text, within(0, at(i%3*900-500, i/3*1100+600)))
		}
		s.want(s.after(2), kind, 1, 1, 1, 1, 1, 1)
	}
}

func TestAnAddressTakesNoReportsFromItsTownsEvent(t *testing.T) {
	for name, places := range map[string][]rules.Place{"listed": belleRive, "unlisted": nil} {
		for _, vague := range []int{5, 19, 20} {
			eachSeed(t, fmt.Sprint("bridge ", name, vague), 1, places, func(s *scene) {
				s.say(20, "Pelican Bridge collapsed in Belle Rive", around(15, at(500, 500)))
				s.say(vague, "The bridge collapsed in Belle Rive", unpinned)
				s.say(1, "Fire at 12 Elm Street, Belle Rive", unpinned)
				s.wantMost("bridge", 20+vague)
				s.want(s.rank(), "fire", 1)
			})
		}
		for _, pinned := range []int{10, 20} {
			eachSeed(t, fmt.Sprint("flood ", name, pinned), 1, places, func(s *scene) {
				s.say(30, "Flooding in Belle Rive", unpinned)
				s.say(pinned, "Flooding in Belle Rive", within(1200, origin))
				s.rank()
				s.say(40, "Trapped at 5 Oak Street, Belle Rive|Fire at 9 Elm Street, Belle Rive", unpinned)
				s.wantMost("flood", 30+pinned)
				r := s.rank()
				s.want(r, "fire", 20)
				s.want(r, "rescue", 20)
			})
		}
	}
}

func TestTwoMapsPointsForOneTownAreOneRow(t *testing.T) {
	const needs = "Water needed in Belle Rive|Water and food needed in Belle Rive"
	s := newScene(t, 1, belleRive...)
	s.others(20, 20)
	s.say(30, needs, within(0, at(-400, 130)))
	s.say(28, needs, within(0, at(410, -270)))
	s.say(3, needs, within(0, at(-610, -730)))
	s.say(6, "Water needed at Oak School|Water and food needed at Oak School", within(0, at(300, 700)))
	for range 2 {
		if town := s.want(s.rank(), "water", 61, 6)[0]; town.ExtentM < 1000 || !strings.HasSuffix(town.Title, "Belle Rive") {
			t.Errorf("want all of Belle Rive, got %+v", town)
		}
	}
}

func TestScenesOnExactPointsOfOneTownStayApart(t *testing.T) {
	for kind, text := range map[string]string{
		"rescue": "We are trapped in Belle Rive|We are trapped and hungry in Belle Rive",
		"fire":   "Fire in Belle Rive|Fire and smoke, road blocked in Belle Rive",
		"water":  "Water needed at NAME School, Belle Rive|Water and food needed at NAME School, Belle Rive",
	} {
		s := newScene(t, 1, belleRive...)
		s.say(8, strings.ReplaceAll(text, "NAME", "Oak"), within(0, at(-400, 130)))
		s.say(6, strings.ReplaceAll(text, "NAME", "Cypress"), within(0, at(410, -270)))
		s.want(s.after(2), kind, 8, 6)
	}
}
