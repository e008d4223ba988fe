package api_test

import (
	"math/rand/v2"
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
		"the next block":            {house(here), house(here.Move(250, 0)), 1},
		"a rough pin's next street": {call.Where{At: here, PrecisionM: 300}, call.Where{At: here.Move(0, 400), PrecisionM: 300}, 1},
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

// However a house's pin wanders, the receiver's is within 200 m of it, and no shorter move is pushed.
func TestAReceiversPinIsNeverFarFromTheScenes(t *testing.T) {
	for seed := range uint64(6) {
		d, dice := newDispatcher(newHub(t)), rand.New(rand.NewPCG(seed, 2))
		at, told, last := geo.FromDegrees(29.3555, -89.9555), geo.Point{}, uint64(0)
		for seq := range uint64(20) {
			at = at.Move(int64(dice.IntN(241)-120), int64(dice.IntN(241)-120))
			plea := pleaAt(seq+1, "ana", 12)
			plea.At, plea.PrecisionM, plea.Corrects, last = at, 20, last, plea.Key
			d.Call("p0", plea)
			isFar := told.Distance(at) > 200
			if pushed := d.look(); len(pushed) > 0 != isFar {
				t.Fatalf("seed %d: %d m from the pin that was told, it pushed %v", seed, told.Distance(at), pushed)
			} else if isFar {
				told = at
			}
		}
	}
}
