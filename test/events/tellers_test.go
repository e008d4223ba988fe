package events

import (
	"fmt"
	"math"
	"testing"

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
