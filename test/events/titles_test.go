package events

import (
	"fmt"
	"slices"
	"testing"

	"crest/internal/model/rules"
)

func TestAFewReportsOfANuisanceDoNotNameTheInjured(t *testing.T) {
	for kind, text := range map[string]string{"medical": "People injured", "death": "People dead", "missing": "Children missing"} {
		for _, nuisance := range []string{"Tree down", "Road blocked", "Debris everywhere", "Sewage overflowing"} {
			for _, n := range []int{3, 8} {
				eachSeed(t, fmt.Sprint(kind, nuisance, n), 1, nil, func(s *scene) {
					s.say(20, text+" at Cypress School", around(15, origin))
					s.say(n, nuisance+" at Cypress School", around(15, origin))
					for range 3 {
						r := s.rank()
						if rows := ofKind(r, kind); len(rows) != 1 || rows[0].Reporters < 20 {
							s.t.Fatalf("%s", brief(r))
						}
					}
				})
			}
		}
	}
}

func TestAFewReportsOfAHazardDoNotLowerAnEventsWeight(t *testing.T) {
	for kind, weight := range map[string]int64{"fire": 1, "medical": 5} {
		eachSeed(t, kind, 1, nil, func(s *scene) {
			kinds := slices.Clone(s.rules().Lexicon.Kinds)
			kinds[slices.IndexFunc(kinds, func(k rules.Kind) bool { return k.Name == "medical" })].Weight = uint64(weight)
			s.rules().Lexicon.Kinds = kinds
			s.say(20, "People injured at Cypress School", around(15, origin))
			s.say(4, "Fire at Cypress School", around(15, origin))
			s.want(s.after(2), kind, 24)
		})
	}
}

func TestAnIncidentIsOneRowWhicheverOfItsPartsIsToldFirst(t *testing.T) {
	for _, c := range []struct{ people, hazard, kind string }{
		{"People dead", "Explosion", "explosion"},
		{"People dead", "Fire", "fire"},
		{"People trapped", "Fire", "fire"},
		{"People dead", "Building collapsed", "building"},
		{"Evacuation", "Gas leak", "gas"},
	} {
		for _, first := range []string{c.people, c.hazard} {
			eachSeed(t, c.people+c.hazard+" "+first, 1, nil, func(s *scene) {
				s.say(6, first+" at Cypress School", around(15, origin))
				s.rank()
				for range 3 {
					s.say(4, c.people+" at Cypress School", around(15, origin))
					s.say(8, c.hazard+" at Cypress School", around(15, origin))
					if r := s.rank(); len(ofKind(r, c.kind)) != 1 {
						s.t.Fatalf("%s", brief(r))
					}
				}
				s.want(s.rank(), c.kind, 42)
			})
		}
	}
}

func TestTheInjuredJoinAnIncidentThatIsToldOfAfterThem(t *testing.T) {
	for _, people := range []string{"People injured", "Several wounded", "Many casualties", "Kids are hurt and bleeding", "Hay heridos", "Children missing"} {
		for kind, hazard := range map[string]string{"explosion": "Explosion", "fire": "Fire", "building": "Building collapsed"} {
			for name, where := range map[string]pins{"pinned": around(15, origin), "unpinned": unpinned} {
				t.Run(people+hazard+name, func(t *testing.T) {
					s := newScene(t, 1)
					s.say(6, people+" at Cypress School", where)
					id := s.rank().Events[0].ID
					s.say(24, hazard+" at Cypress School", where)
					if r := s.after(3); s.want(r, kind, 30)[0].ID != id && len(s.reshaped()) == 0 {
						t.Errorf("%s is gone unannounced: %s", id, brief(r))
					}
				})
			}
		}
	}
}

func TestAMergeKeepsTheOnlyTitleThatWasGiven(t *testing.T) {
	for renamed := range 2 {
		s := newScene(t, 1)
		s.plain(0, 20)
		s.plain(2, 3)
		was := s.rank().Events
		rule := func(action rules.Action, name string, events ...string) {
			s.load(func(r *rules.Rules) {
				ruling := rules.Ruling{Seq: uint64(len(r.Rulings) + 1), By: "ana", Action: action, Events: events, Name: name, At: r.Settings.End(s.epoch - 1), FromEpoch: s.epoch}
				r.Rulings = append(slices.Clip(r.Rulings), ruling)
			})
			s.rank()
		}
		rule(rules.Rename, "Crew 4 has it", was[renamed].ID)
		rule(rules.Merge, "", was[0].ID, was[1].ID)
		if r := s.rank(); s.want(r, "fire", 23)[0].Title != "Crew 4 has it" {
			t.Errorf("%s was renamed, and %s", was[renamed].ID, brief(r))
		}
	}
}
