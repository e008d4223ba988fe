package api_test

import (
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/geo"
)

func TestASceneIsPushedAgainWhenItsPlaceIsCorrected(t *testing.T) {
	here := geo.FromDegrees(29.3555, -89.9555)
	house := func(at geo.Point) call.Where {
		return call.Where{Place: "12 Elm Street", House: "12 elm street", At: at, PrecisionM: 20}
	}
	for name, c := range map[string]struct {
		before, after call.Where
		pushes        int
	}{
		"a street without a number": {call.Where{Place: "Oak Avenue"}, call.Where{Place: "Birch Road"}, 1},
		"a house's pin":             {house(here), house(here.Move(2000, 0)), 1},
		"a rough pin":               {call.Where{At: here, PrecisionM: 300}, call.Where{At: here.Move(0, 2000), PrecisionM: 300}, 1},
		"a street in capitals":      {call.Where{Place: "Oak Avenue"}, call.Where{Place: "OAK AVENUE"}, 0},
		"a house's pin that wavers": {house(here), house(here.Move(150, 0)), 0},
	} {
		d, plea, correction := newDispatcher(newHub(t)), pleaAt(1, "ana", 0), pleaAt(2, "ana", 0)
		plea.Where, correction.Where, correction.Corrects = c.before, c.after, plea.Key
		d.Call("p0", plea)
		first := d.look()
		d.Call("p0", correction)
		if again := d.look(); len(first) != 1 || len(again) != c.pushes {
			t.Errorf("%s: it pushed %v, and then %v", name, first, again)
		}
	}
}
