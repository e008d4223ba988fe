package events

import (
	"fmt"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// toldOf gives texts about one trouble, by its kind.
var toldOf = []struct{ kind, text string }{
	{"bridge", "Pelican Bridge has collapsed"},
	{"bridge", "pelican bridge is down"},
	{"fire", "Fire at Heron Market"},
	{"fire", "Fire at 12 Elm Street"},
	{"fire", "Fire at Delta Refinery"},
	{"gas", "Gas leak on Juniper Street"},
	{"chemical", "Chemical leak from Delta Refinery"},
	{"rescue", "People trapped at Heron Market"},
	{"explosion", "Explosion in Belle Rive"},
	{"levee", "North Levee has broken"},
}

func familiesTell(t *testing.T, places []rules.Place) {
	for _, c := range toldOf {
		for _, n := range [][2]int{{30, 1}, {30, 2}, {30, 3}, {12, 4}, {30, 0}} {
			for _, inTurn := range []bool{false, true} {
				t.Run(fmt.Sprint(c.text, n, inTurn), func(t *testing.T) {
					t.Parallel()
					s, senders := newScene(t, 1, places...), 0
					s.rules().Settings.Window = 20
					homes := spiral(n[0], 3000)
					s.random.Shuffle(len(homes), func(i, j int) { homes[i], homes[j] = homes[j], homes[i] })
					for i, home := range homes {
						family := n[1]
						if family == 0 {
							family = 1 + s.random.IntN(5)
						}
						senders += len(s.say(family, c.text, around(8, home)))
						if inTurn && i%5 == 2 {
							s.rank()
						}
					}
					s.say(2, "Tree down at Egret School", around(15, at(0, 9000)))
					s.rank()
					s.wantMost(c.kind, senders)
					last := s.rank()
					if s.want(last, "tree", 2); len(last.Events) != 2 {
						t.Errorf("there is a stray row: %s", brief(last))
					}
				})
			}
		}
	}
}

func TestAListedBridgeThatFamiliesTellOfFromHomeIsOneRow(t *testing.T) {
	familiesTell(t, []rules.Place{
		listed("Pelican Bridge", origin), listed("Heron Market", at(300, 0)), listed("Delta Refinery", at(0, 400)),
		listed("Belle Rive", at(-200, 0)), listed("North Levee", at(0, -300)),
	})
}

func TestAnUnlistedBridgeThatFamiliesTellOfFromHomeIsOneRow(t *testing.T) { familiesTell(t, nil) }

func TestFamiliesAtHomeCountForTheSceneThatManyWitness(t *testing.T) {
	for kind, text := range map[string]string{"bridge": "Pelican Bridge has collapsed", "fire": "Fire at 12 Elm Street", "gas": "Gas leak at Heron Market"} {
		for _, n := range [][2]int{{20, 3}, {12, 2}, {1, 2}} {
			if kind == "gas" && n[0] == 1 {
				continue // it may be a second Heron Market
			}
			eachSeed(t, fmt.Sprint(kind, n), 1, nil, func(s *scene) {
				s.say(80, text, around(20, origin))
				s.rank()
				for _, home := range spiral(n[0], 3000) {
					s.say(n[1], text, around(8, home))
				}
				s.wantMost(kind, 80+n[0]*n[1])
				s.wantOneAtEach(s.rank(), 200, []geo.Point{origin})
			})
		}
	}
}

func TestScenesAreNotTakenForFamiliesAtHome(t *testing.T) {
	places := []rules.Place{listed("Breaux Bridge", origin), listed("Belle Rive", origin)}
	var winding []geo.Point
	for i := range int64(10) {
		winding = append(winding, at(900*i, i%2*1200))
	}
	for text, scenes := range map[string][]geo.Point{
		"We are trapped in Breaux Bridge":    spiral(12, 3000),
		"We are trapped near Heron Market":   spiral(12, 3000),
		"House on fire in Belle Rive":        spiral(12, 3000),
		"House on fire in Jackson Heights":   spiral(12, 3000),
		"Roof collapsed in Belle Rive":       spiral(12, 3000),
		"Tree down on Route 9":               spiral(12, 3000),
		"Landslide on Route 9":               winding,
		"Bridge collapsed in Belle Rive":     spiral(4, 3000),
		"Explosion at the Dollar Tree store": spiral(3, 3000),
	} {
		eachSeed(t, text, 1, places, func(s *scene) {
			for _, p := range scenes {
				s.say(3, text, around(10, p))
			}
			s.wantOneAtEach(s.after(2), 100, scenes)
		})
	}
}
