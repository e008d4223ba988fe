package events

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// around scatters pins about p, with a standard deviation of so many metres each way.
func around(metres float64, p geo.Point) pins {
	return func(r *rand.Rand) *geo.Point {
		return new(p.Move(int64(r.NormFloat64()*metres), int64(r.NormFloat64()*metres)))
	}
}

// eachSeed runs a scene with other pins each time.
func eachSeed(t *testing.T, name string, cloudlets int, places []rules.Place, run func(*scene)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, cloudlets, places...)
			s.random = rand.New(rand.NewPCG(seed, 3))
			run(s)
		})
	}
}

func TestOnePlaceThatIsToldOfFromHomeIsOneRow(t *testing.T) {
	places := []rules.Place{listed("Pelican Bridge", origin), listed("Heron Market", origin), listed("North Levee", origin)}
	for _, c := range []struct {
		kind, text string
		isListed   bool
	}{
		{"bridge", "Pelican Bridge has collapsed|Pelican Bridge is down, dont go that way|Se cayó el puente Pelícano|Pelican Bridge washed out", true},
		{"fire", "Fire at Heron Market|Heron Market is burning", true},
		{"levee", "North Levee has broken", true},
		{"fire", "Fire at Egret School|Egret School is on fire", false},
		{"fire", "Fire at 12 Elm Street", false},
		{"gas", "Gas leak on Juniper Street", false},
	} {
		for _, n := range [][3]int{{10, 1500, 0}, {20, 2000, 0}, {40, 3000, 0}, {37, 2000, 3}, {100, 700, 0}, {100, 3000, 20}} {
			homes, spreadM, witnesses := n[0], float64(n[1]), n[2]
			eachSeed(t, fmt.Sprint(c.text[:16], n), 2, places, func(s *scene) {
				s.say(homes, c.text, around(spreadM, origin))
				s.say(witnesses, c.text, around(20, origin))
				s.say(1, "Tree down on Route 9", within(0, at(0, -6000)))
				for range 3 {
					r := s.rank()
					s.want(r, "tree", 1)
					rows := ofKind(r, c.kind)
					if len(rows) != 1 || 10*int(rows[0].Reporters) < 9*(homes+witnesses) {
						s.t.Fatalf("%s", brief(r))
					}
					if c.isListed || witnesses > 0 {
						s.wantAt(rows[0], 300, origin)
					}
				}
			})
		}
	}
}

func TestAPlaceThatIsToldOfFromHomeOneByOneBecomesOneRow(t *testing.T) {
	eachSeed(t, "", 2, []rules.Place{listed("Pelican Bridge", origin)}, func(s *scene) {
		for _, n := range []int{1, 1, 2, 6, 10} {
			s.say(n, "Pelican Bridge has collapsed", around(2000, origin))
			s.rank()
		}
		r := s.rank()
		s.wantAt(s.want(r, "bridge", 20)[0], 300, origin)
	})
}

func TestATownOfManyTroublesHasARowForEach(t *testing.T) {
	texts := map[string]string{"flood": "Flooding in %s", "fire": "Fire in %s", "water": "No drinking water in %s", "power": "No power in %s", "looting": "Looting in %s"}
	for name, where := range map[string]pins{"unpinned": unpinned, "geocoded": within(0, at(2000, 2000))} {
		for _, town := range []string{"Belle Rive", "Jacmel"} {
			eachSeed(t, name+town, 1, nil, func(s *scene) {
				for _, kind := range []string{"flood", "fire", "water", "power"} {
					s.say(10, fmt.Sprintf(texts[kind], town), where)
				}
				s.say(1, "Tree down on Route 9", within(0, at(0, -6000)))
				for range 2 {
					r := s.rank()
					for _, kind := range []string{"flood", "fire", "water", "power"} {
						if e := s.want(r, kind, 10)[0]; !strings.Contains(e.Title, town) {
							s.t.Fatalf("%s", brief(r))
						}
					}
				}
			})
		}
	}
}

func TestAHazardAtAShelterIsShownAsThatHazard(t *testing.T) {
	hazards := map[string]string{"fire": "Civic Center is on fire", "gas": "Gas leak at Civic Center"}
	needs := []string{"No water at Civic Center", "Need insulin at Civic Center", "No water at Civic Center|No power at Civic Center|Need insulin at Civic Center"}
	for kind, text := range hazards {
		for i, need := range needs {
			for _, n := range []int{1, 5, 60} {
				eachSeed(t, fmt.Sprint(kind, i, " ", n), 1, []rules.Place{listed("Civic Center", origin)}, func(s *scene) {
					s.say(40, need, around(15, origin))
					was := s.rank().Events[0]
					s.late = s.random.IntN(2) == 0
					s.say(n, text, around(15, origin))
					for range 3 {
						r := s.rank()
						if s.want(r, kind, uint64(n))[0].ID == was.ID || len(s.reshaped()) > 0 {
							s.t.Fatalf("%s was %q, and %s", was.ID, was.Title, brief(r))
						}
					}
				})
			}
			eachSeed(t, fmt.Sprint(kind, i, " at once"), 1, nil, func(s *scene) {
				s.say(40, need, around(15, origin))
				s.say(10, text, around(15, origin))
				if r := s.after(2); len(ofKind(r, kind)) != 1 {
					s.t.Fatalf("%s", brief(r))
				}
			})
		}
	}
}

func TestPlacesInOneTownAreSoManyEvents(t *testing.T) {
	for kind, texts := range map[string][]string{
		"rescue": {"Family trapped at 12 Elm St", "Man trapped at 90 Oak Ave", "Woman trapped at 5 Pine Rd"},
		"fire":   {"Fire at Egret School", "Fire at Heron Market"},
	} {
		for name, places := range map[string][]rules.Place{"listed": {listed("Belle Rive", origin)}, "unlisted": nil} {
			for _, each := range []int{1, 2, 6} {
				t.Run(fmt.Sprint(kind, name, each), func(t *testing.T) {
					s := newScene(t, 1, places...)
					for _, text := range texts {
						s.say(each, text+", Belle Rive", unpinned)
					}
					for range 3 {
						s.want(s.rank(), kind, slices.Repeat([]uint64{uint64(each)}, len(texts))...)
					}
				})
				for _, late := range []bool{false, true} {
					t.Run(fmt.Sprint(kind, name, each, " in turn ", late), func(t *testing.T) {
						s := newScene(t, 1, places...)
						for i, text := range texts {
							s.late = late
							s.say(each, text+", Belle Rive", unpinned)
							s.want(s.rank(), kind, slices.Repeat([]uint64{uint64(each)}, i+1)...)
						}
					})
				}
			}
		}
	}
}

func TestAFireAtANamesakeHasItsOwnRow(t *testing.T) {
	for _, n := range []int{1, 2, 5} {
		eachSeed(t, fmt.Sprint(n), 1, nil, func(s *scene) {
			s.say(12, "No water at First Baptist Church", around(15, at(2000, 2000)))
			s.rank()
			s.say(n, "Fire at First Baptist Church", around(15, at(2000, -3000)))
			for range 3 {
				r := s.rank()
				s.want(r, "water", 12)
				s.wantAt(s.want(r, "fire", uint64(n))[0], 100, at(2000, -3000))
			}
		})
	}
}

func TestAThinWideEventIsRanked(t *testing.T) {
	for _, others := range []int{40, 100} {
		eachSeed(t, fmt.Sprint(others), 3, nil, func(s *scene) {
			s.others(26, others)
			s.say(60, "Power is out, no electricity", within(3000, origin))
			r := s.after(2)
			if others > 60 {
				r = s.ask(ranking.Query{Kind: "power"})
			}
			if rows := ofKind(r, "power"); len(rows) != 1 || rows[0].Reporters < 54 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}

func TestOneAddressInTwoTownsIsTwoEvents(t *testing.T) {
	for name, places := range map[string][]rules.Place{"listed": {listed("Belle Rive", origin), listed("Port Sulphur", at(22_000, 0))}, "unlisted": nil} {
		for _, when := range []string{"together", "in turn", "late"} {
			t.Run(name+" "+when, func(t *testing.T) {
				s := newScene(t, 1, places...)
				s.say(2, "We are trapped at 100 Main St, Belle Rive", unpinned)
				if when != "together" {
					s.rank()
				}
				s.late = when == "late"
				s.say(1, "We are trapped at 100 Main St, Port Sulphur", unpinned)
				if name == "unlisted" && s.late {
					s.rank() // only learning can tell that the names are of two towns
				}
				for range 2 {
					s.want(s.rank(), "rescue", 2, 1)
				}
			})
		}
	}
}

func TestALoneFireAtAnUnlistedShopIsNotAnotherFire(t *testing.T) {
	for _, shop := range []string{"Boudreaux's Bait Shop", "Dollar General", "Thibodeaux Hardware", "the bait shop"} {
		for _, n := range []int{1, 2} {
			s := newScene(t, 1, listed("Cypress School", origin))
			lat, lon := origin.Degrees()
			for i := range n {
				s.save("p0", report.Report{Reporter: fmt.Sprint("a", i), Text: "House on fire", Landmark: &report.Landmark{Name: "Cypress School", Lat: lat, Lon: lon}})
			}
			s.save("p0", report.Report{Reporter: "b", Text: "Fire, lots of smoke", Place: shop})
			if r := s.after(2); len(r.Events) != 2 {
				t.Errorf("%s: %s", shop, brief(r))
			}
		}
	}
}

func TestAHouseIsNotOneWithReportsOfItsWholeTown(t *testing.T) {
	for name, places := range map[string][]rules.Place{"listed": {listed("Belle Rive", origin)}, "unlisted": nil} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(name, late), func(t *testing.T) {
				s := newScene(t, 1, places...)
				s.say(10, "People trapped in Belle Rive", unpinned)
				s.rank()
				s.late = late
				s.say(2, "Family trapped at 12 Elm St, Belle Rive", unpinned)
				s.say(1, "Man trapped at 90 Oak Ave, Belle Rive", unpinned)
				for range 3 {
					s.want(s.rank(), "rescue", 10, 2, 1)
				}
			})
		}
	}
}

func TestALeakBesideAFireIsAnotherEvent(t *testing.T) {
	eachSeed(t, "", 2, nil, func(s *scene) {
		s.say(40, "Fire at Heron Market", around(25, origin))
		s.say(25, "Ammonia leak at Tamsin Cannery", around(25, at(150, 0)))
		r := s.after(2)
		s.want(r, "fire", 40)
		s.want(r, "chemical", 25)
	})
}
