package events

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func TestAnAliasThatComesAndGoesLeavesEachFireItsID(t *testing.T) {
	// These are the reporters of the place and of its alias in each epoch.
	rates := [][2]int{{6, 3}, {3, 6}, {9, 2}, {2, 9}}
	for _, first := range rates {
		for _, later := range rates {
			for _, aliased := range []int{1, 6} {
				t.Run(fmt.Sprint(first, later, aliased), func(t *testing.T) {
					t.Parallel()
					aliasComesAndGoes(t, first, later, aliased)
				})
			}
		}
	}
}

func aliasComesAndGoes(t *testing.T, first, later [2]int, aliased int) {
	s := newScene(t, 2)
	s.rules().Settings.Window = 4
	burn := func(epochs int, rate [2]int) (r *ranking.Ranking) {
		for range epochs {
			s.say(rate[0], "Fire at Heron Market", unpinned)
			s.say(rate[1], "Fire at Pelican Depot", unpinned)
			r = s.rank()
		}
		return r
	}
	before := burn(2, first)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin, "Pelican Depot")} })
	if r := burn(aliased, later); len(r.Events) != 1 || r.Events[0].ID != before.Events[0].ID {
		t.Errorf("the heavier was %s, but %s", before.Events[0].ID, brief(r))
	}
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin)} })
	r, titles := burn(5, later), map[string]string{}
	s.want(r, "fire", uint64(4*max(later[0], later[1])), uint64(4*min(later[0], later[1])))
	for _, e := range before.Events {
		titles[e.ID] = e.Title
	}
	for _, e := range r.Events {
		if titles[e.ID] != e.Title {
			t.Errorf("%s, but %s", brief(before), brief(r))
		}
		if e.Title == "Fire at Pelican Depot" && e.Location != nil {
			t.Errorf("%s is still at the market", e.ID)
		}
	}
}

func TestAnAliasThatIsDroppedInALullLeavesTheOtherFireItsID(t *testing.T) {
	s := newScene(t, 2)
	s.rules().Settings.Window = 4
	burn := func(epochs, market int) (r *ranking.Ranking) {
		for range epochs {
			s.say(market, "Fire at Heron Market", unpinned)
			s.say(3, "Fire at Pelican Depot", unpinned)
			r = s.rank()
		}
		return r
	}
	depot := burn(2, 6).Events[1]
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin, "Pelican Depot")} })
	burn(2, 6)
	burn(5, 0)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin)} })
	r := burn(3, 0)
	knownbug.Always(t, "alias-dropped-in-a-lull", wrongIf(r.Events[0].ID != depot.ID || r.Events[0].Location != nil, r))
}
