package events

import (
	"fmt"
	"math"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// tellFromHomes has people tell of something from homes that lie far apart.
func (s *scene) tellFromHomes(people int, text string) {
	for i := range people {
		east, north := math.Sincos(2 * math.Pi * float64(i) / float64(people))
		s.say(1, text, within(0, at(int64(2300*east), int64(2300*north))))
	}
}

func TestACoupleAtHomeScattersNoEvent(t *testing.T) {
	for _, tellers := range []int{5, 10, 14} {
		for _, text := range []string{"Fire at Cypress School", "Gas leak at Heron Market"} {
			eachSeed(t, fmt.Sprint(text, tellers), 4, nil, func(s *scene) {
				s.say(30, text, within(20, at(500, 500)))
				s.tellFromHomes(tellers, text)
				s.say(2, text, within(8, at(-500, -900)))
				if r := s.after(3); len(r.Events) > 2 || r.Events[0].Reporters < uint64(30+tellers) {
					s.t.Fatalf("%s", brief(r))
				}
			})
		}
	}
}

func TestABuildingWhoseNameEndsInHomeIsNoHouse(t *testing.T) {
	for _, text := range []string{"Fire at the nursing home in Belle Rive", "Fire at the funeral home in Belle Rive", "Gas leak at the care home in Belle Rive"} {
		eachSeed(t, text, 4, []rules.Place{listed("Belle Rive", origin)}, func(s *scene) {
			s.say(15, text, within(20, at(500, 500)))
			s.tellFromHomes(10, text)
			if r := s.after(3); len(r.Events) != 1 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}

// witnessesAndLonePins has fifteen people pin a text at one scene, and ten more all over its town.
func (s *scene) witnessesAndLonePins(text string) *ranking.Ranking {
	s.say(15, text, within(20, at(500, 500)))
	s.tellFromHomes(10, text)
	return s.after(3)
}

// Only a knowledge of these names tells them from those of the next test.
func TestAFireThatIsToldOfFromHomeIsOneRow(t *testing.T) {
	for _, text := range []string{"House on fire in Heron Trailer Park", "The Waffle House in Belle Rive is on fire", "Court house on fire in Belle Rive"} {
		r := newScene(t, 4, listed("Belle Rive", origin)).witnessesAndLonePins(text)
		knownbug.Always(t, "tellers-get-own-rows", wrongIf(len(r.Events) != 1, r))
	}
}

func TestLoneFiresInOneQuarterKeepTheirRows(t *testing.T) {
	for _, text := range []string{"House on fire in Oak Park", "House on fire in Zabriski, Belle Rive", "Fire in Zabriski Knolls in Belle Rive"} {
		eachSeed(t, text, 4, []rules.Place{listed("Belle Rive", origin)}, func(s *scene) {
			if r := s.witnessesAndLonePins(text); len(r.Events) != 11 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}
