package events

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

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
	before := s.twoFires(2, first)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin, "Pelican Depot")} })
	if r := s.twoFires(aliased, later); len(r.Events) != 1 || r.Events[0].ID != before.Events[0].ID {
		t.Errorf("the heavier was %s, but %s", before.Events[0].ID, brief(r))
	}
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin)} })
	r := s.twoFires(5, later)
	s.want(r, "fire", uint64(4*max(later[0], later[1])), uint64(4*min(later[0], later[1])))
	wantFiresAsBefore(t, before, r)
}

func TestAnAliasThatIsDroppedInALullLeavesEachFireItsID(t *testing.T) {
	for _, first := range [][2]int{{6, 3}, {3, 6}} {
		for _, lull := range [][2]int{{0, 3}, {3, 0}, {0, 0}} {
			for _, quiet := range []int{2, 5, 9} {
				for _, lag := range []int{0, 2} {
					t.Run(fmt.Sprint(first, lull, quiet, lag), func(t *testing.T) {
						t.Parallel()
						aliasGoesInALull(t, first, lull, quiet, lag)
					})
				}
			}
		}
	}
}

// One cloudlet keeps the alias for lag epochs more.
func aliasGoesInALull(t *testing.T, first, lull [2]int, quiet, lag int) {
	s := newScene(t, 2)
	s.rules().Settings.Window = 4
	before := s.twoFires(2, first)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin, "Pelican Depot")} })
	s.twoFires(2, first)
	s.twoFires(quiet, lull)
	s.behind = map[string]string{s.ids[1]: s.version}
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin)} })
	s.twoFires(lag, lull)
	s.behind = nil
	for range 3 {
		wantFiresAsBefore(t, before, s.twoFires(1, lull))
	}
	r := s.twoFires(4, [2]int{5, 4})
	s.wantAt(s.want(r, "fire", 20, 16)[0], 10, origin)
	wantFiresAsBefore(t, before, r)
	if changes := s.reshaped(); len(changes) != 2 || changes[1].Type != ranking.Split {
		t.Errorf("want a merge and then a split, but got %+v", changes)
	}
}

func TestADroppedAliasPartsNoFireThatPinsShowToBeOne(t *testing.T) {
	s := newScene(t, 2)
	s.twoFires(2, [2]int{6, 3})
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin, "Pelican Depot")} })
	for i := range 10 {
		if i == 7 {
			s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin)} })
		}
		s.say(8, "Fire at Heron Market|Fire at Pelican Depot", within(20, origin))
		s.rank()
	}
	s.want(&s.last.Ranking, "fire", 48)
	if changes := s.reshaped(); len(changes) != 1 {
		t.Errorf("want only the merge, but got %+v", changes)
	}
}

func TestAliasesThatComeAndGoInAnyOrderLeaveEachFireItsID(t *testing.T) {
	for seed := range uint64(110) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := shuffleAliases(t, seed); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNorDoesOneAliasThatReplacesAnotherAfterALull(t *testing.T) {
	if err := shuffleAliases(t, 630); err != nil {
		t.Error(err)
	}
}

// shuffleAliases changes a place's aliases three times, among three fires that each have lulls, and then drops them.
func shuffleAliases(t *testing.T, seed uint64) error {
	names, dice := []string{"Heron Market", "Pelican Depot", "Alder Hotel"}, rand.New(rand.NewPCG(seed, 3))
	s, where := newScene(t, 2), []pins{unpinned, unpinned, unpinned}
	if s.rules().Settings.Window = 4; seed%2 == 1 {
		where[0] = within(20, origin)
	}
	burn := func(epochs int, rates ...int) (r *ranking.Ranking) {
		for range epochs {
			for i, name := range names {
				s.say(rates[i], "Fire at "+name, where[i])
			}
			r = s.rank()
		}
		return r
	}
	list := func(aliases ...string) {
		s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed(names[0], origin, aliases...)} })
	}
	before, ids := burn(2, 3+dice.IntN(5), 3+dice.IntN(5), 3+dice.IntN(5)), map[string]string{}
	for _, e := range before.Events {
		ids[e.Title] = e.ID
	}
	for range 3 {
		list(slices.DeleteFunc(slices.Clone(names[1:]), func(string) bool { return dice.IntN(3) == 0 })...)
		burn(1+dice.IntN(4), 3*dice.IntN(3), 3*dice.IntN(3), 3*dice.IntN(3))
	}
	list()
	burn(2, 3*dice.IntN(3), 3*dice.IntN(3), 3*dice.IntN(3))
	r := burn(4, 5, 4, 3)
	for i, e := range s.want(r, "fire", 20, 16, 12) {
		if ids[e.Title] != e.ID || (e.Location != nil) != (i == 0) {
			return fmt.Errorf("%s is at %v: %s, but %s", e.ID, e.Location, brief(before), brief(r))
		}
	}
	return nil
}

// twoFires has so many people report the market and the depot, in each of some epochs.
func (s *scene) twoFires(epochs int, rate [2]int) (r *ranking.Ranking) {
	for range epochs {
		s.say(rate[0], "Fire at Heron Market", unpinned)
		s.say(rate[1], "Fire at Pelican Depot", unpinned)
		r = s.rank()
	}
	return r
}

func wantFiresAsBefore(t *testing.T, before, r *ranking.Ranking) {
	t.Helper()
	titles := map[string]string{}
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
