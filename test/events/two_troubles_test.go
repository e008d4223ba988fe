package events

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
)

// telling is how people tell of a trouble alone, and how they add it to another.
type telling struct{ kind, alone, added string }

var (
	townTroubles = []telling{
		{"flood", "Flooding on STREET Street|TOWN is flooded|Our house is flooded|Floodwater all over STREET Ave", "the street is flooded"},
		{"power", "Power outage in TOWN|No electricity on STREET Street|The power is out|Blackout at our house", "the power is out"},
		{"water", "No drinking water in TOWN|No drinking water on STREET Street|We have no drinking water", "we have no drinking water"},
		{"communications", "No cell service in TOWN|No cell signal on STREET Street|No phone service", "there is no cell service"},
	}
	sceneTroubles = []telling{
		{"fire", "Fire at Tupelo School|Tupelo School is on fire", "there is a fire"},
		{"gas", "Gas leak at Tupelo School|Tupelo School has a gas leak", "there is a gas leak"},
		{"flood", "Flooding at Tupelo School|Tupelo School is flooded", "it is flooded"},
		{"security", "Looting at Tupelo School|Looters at Tupelo School", "there is looting"},
	}
)

func TestTwoHeavyUnrelatedTroublesAreNeverOneRow(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		home, troubles, widestM := v.towns[0], townTroubles, int64(2500)
		if rapid.IntRange(0, 2).Draw(t, "at one building") == 0 {
			troubles, widestM = sceneTroubles, 40
		}
		troubles = rapid.Permutation(troubles).Draw(t, "troubles")[:2]
		second, pinned, bothPercent := rapid.IntRange(0, 2).Draw(t, "second begins"), rapid.IntRange(60, 100).Draw(t, "pinned"), rapid.IntRange(0, 60).Draw(t, "both")
		var rates [2]int
		var grounds [2]pins
		for i := range troubles {
			rates[i], grounds[i] = rapid.IntRange(25, 60).Draw(t, "rate"), sometimes(pinned, within(rapid.Int64Range(widestM/3, widestM).Draw(t, "width"), home.middle))
		}
		kindOfID := map[string]string{}
		var alone [2]int
		var r *ranking.Ranking
		for epoch := range second + 3 {
			for i, tr := range troubles {
				switch both := rates[i] * bothPercent / 100; {
				case epoch >= second:
					v.tell(home, both, andAlso(tr.alone, troubles[1-i].added), grounds[i])
					v.tell(home, rates[i]-both, tr.alone, grounds[i])
					alone[i] += rates[i] - both
				case i == 0:
					v.tell(home, rates[i], tr.alone, grounds[i])
					alone[i] += rates[i]
				}
			}
			r = v.rank()
			for _, e := range r.Events {
				if was, known := kindOfID[e.ID]; known && was != e.Kind {
					t.Fatalf("%s was of %s, and %s", e.ID, was, brief(r))
				}
				if e.Reporters >= 8 { // a few who tell of both may be of either
					kindOfID[e.ID] = e.Kind
				}
			}
		}
		for i, tr := range troubles {
			if 3*reportersOf(ofKind(r, tr.kind)) < 2*alone[i] {
				t.Fatalf("%d tell only of %s, and %s", alone[i], tr.kind, brief(r))
			}
		}
	})
}

// andAlso adds a clause to each of some texts.
func andAlso(texts, clause string) string {
	return strings.ReplaceAll(texts, "|", " and "+clause+"|") + " and " + clause
}
