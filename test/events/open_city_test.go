package events

import (
	"math/rand/v2"
	"testing"

	"crest/internal/base/knownbug"
)

func TestACitysNameFusesNoFloodsThatLieFarApart(t *testing.T) {
	floods := func(city string) error {
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(1, 53))
		for i, building := range []string{"Lincoln School", "Grace Church"} {
			quarter := around(800, at(0, int64(4000*i)))
			s.say(60, "Flooding near "+building+city, quarter)
			s.say(90, "Flooding"+city, quarter)
		}
		r := s.after(2)
		return wrongIf(r.Events[0].Reporters > 220, r)
	}
	if err := floods(""); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "city-fuses-two-floods", floods(" in Houston"))
}
