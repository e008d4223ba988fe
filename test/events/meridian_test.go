package events

import (
	"fmt"
	"testing"

	"crest/internal/model/geo"
)

func TestAnEventOnThe180thMeridianIsOneRow(t *testing.T) {
	on := geo.FromDegrees(-16.80123, 179.99999)
	for _, c := range []struct {
		kind, text string
		n          int
		metres     int64
	}{{"fire", "Fire at Waiyevo Market", 30, 40}, {"fire", "Fire", 30, 40}, {"fire", "Fire", 2, 40}, {"flood", "Our street is flooded", 300, 1500}} {
		eachSeed(t, fmt.Sprint(c.text, c.n), 1, nil, func(s *scene) {
			s.rules().Sites["p0"] = on.Move(-3000, -3000)
			s.say(c.n, c.text, within(c.metres, on))
			for range 2 {
				r := s.rank()
				if len(r.Events) != 1 || 100*int(r.Events[0].Reporters) < 95*c.n {
					s.t.Fatalf("%s", brief(r))
				}
				s.wantAt(r.Events[0], 2*c.metres, on)
			}
		})
	}
}
