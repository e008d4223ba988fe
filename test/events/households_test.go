package events

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/rules"
)

func TestHousesNearALandmarkHaveARowEach(t *testing.T) {
	for name, places := range map[string][]rules.Place{"listed": {listed("Ibis Church", origin)}, "unlisted": nil} {
		for kind, text := range map[string]string{"rescue": "We are trapped at %d %s Street, near Ibis Church", "fire": "House on fire at %d %s Street by Ibis Church"} {
			for _, houses := range []int{2, 4, 6, 12} {
				for _, how := range []string{"together", "in turn", "pinned", "with the church"} {
					t.Run(fmt.Sprint(name, kind, houses, how), func(t *testing.T) {
						s, want := newScene(t, 1, places...), slices.Repeat([]uint64{1}, houses)
						s.rules().Settings.Window = 30
						if how == "with the church" {
							s.say(3, map[string]string{"rescue": "People trapped", "fire": "Fire"}[kind]+" at Ibis Church", unpinned)
							want = append([]uint64{3}, want...)
						}
						for i, home := range spiral(houses, 900) {
							where := unpinned
							if how == "pinned" {
								where = around(5, home)
							}
							s.say(1, fmt.Sprintf(text, 17+7*i, landmark(i)), where)
							if how == "in turn" {
								s.rank()
							}
						}
						for range 2 {
							s.want(s.rank(), kind, want...)
						}
					})
				}
			}
		}
	}
}

func TestABuildingAndItsAddressAreOneEvent(t *testing.T) {
	for _, places := range [][]rules.Place{{listed("Egret School", origin)}, nil} {
		s := newScene(t, 1, places...)
		s.say(12, "Fire at Egret School|Fire at 12 Elm Street, Egret School|Fire at Egret School, 12 Elm Street", unpinned)
		s.want(s.after(2), "fire", 12)
	}
}

func TestHouseholdsThatShareARoadOrALandmarkHaveARowEach(t *testing.T) {
	for name, places := range map[string][]rules.Place{"listed": {listed("Heron Market", origin), listed("River Road", origin)}, "unlisted": nil} {
		for _, c := range []struct{ kind, text string }{
			{"rescue", "We are trapped on River Road"},
			{"rescue", "We are trapped on our roof near Heron Market"},
			{"rescue", "Family trapped on Route 9"},
			{"medical", "My father needs insulin, we are on River Road"},
			{"medical", "I need insulin, near Heron Market"},
			{"building", "Our roof collapsed, River Road"},
			{"tree", "Tree fell on our house on Route 9"},
		} {
			for _, homes := range []int{2, 3, 6, 12} {
				for _, lie := range []string{"along", "winding"} {
					t.Run(fmt.Sprint(name, c.text, "[", homes, lie), func(t *testing.T) {
						s := newScene(t, 1, places...)
						for i := range int64(homes) {
							s.say(1, c.text, around(5, at(400+500*i, map[string]int64{"winding": i * i % 5 * 400}[lie])))
						}
						s.want(s.after(2), c.kind, slices.Repeat([]uint64{1}, homes)...)
					})
				}
			}
		}
	}
}

func TestOneBuildingsNameInTwoTownsIsTwoEvents(t *testing.T) {
	for name, places := range map[string][]rules.Place{"listed": {listed("Belle Rive", origin), listed("Port Sulphur", at(22_000, 0))}, "unlisted": nil} {
		for _, text := range []string{"Fire at City Hall, %s", "Fire at First Baptist Church in %s", "Fire at %s City Hall"} {
			if places == nil && strings.Contains(text, "Baptist") {
				continue // what follows it may be a nickname
			}
			for _, n := range []int{1, 3, 10} {
				for _, inTurn := range []bool{false, true} {
					t.Run(fmt.Sprint(name, text, "[", n, inTurn), func(t *testing.T) {
						s := newScene(t, 1, places...)
						if s.say(2*n, fmt.Sprintf(text, "Belle Rive"), unpinned); inTurn {
							s.rank()
						}
						s.say(n, fmt.Sprintf(text, "Port Sulphur"), unpinned)
						s.want(s.after(2), "fire", uint64(2*n), uint64(n))
					})
				}
			}
		}
	}
}
