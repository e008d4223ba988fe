package events

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// spiral returns n points that lie evenly over a disc about origin.
func spiral(n int, radiusM float64) (points []geo.Point) {
	for i := range n {
		far := radiusM * math.Sqrt((float64(i)+0.5)/float64(n))
		north, east := math.Sincos(2.4 * float64(i))
		points = append(points, at(int64(far*east), int64(far*north)))
	}
	return points
}

// wantOneAtEach checks that there is one row within so many metres of each place, and no other.
func (s *scene) wantOneAtEach(r *ranking.Ranking, metres int64, places []geo.Point) {
	s.t.Helper()
	for _, p := range places {
		near := func(e ranking.Event) bool {
			return e.Location != nil && geo.FromDegrees(e.Location.Lat, e.Location.Lon).Distance(p) <= metres
		}
		if len(r.Events) != len(places) || !slices.ContainsFunc(r.Events, near) {
			s.t.Fatalf("want %d rows, with one at %v, but %s", len(places), p, brief(r))
		}
	}
}

func TestWellPinnedScenesThatShareANameAreNotHearsay(t *testing.T) {
	places := []rules.Place{listed("Breaux Bridge", origin), listed("Church Point", origin), listed("Methodist Church", spiral(3, 2500)[0])}
	for text, witnesses := range map[string][]int{
		"House on fire in Breaux Bridge":   {5, 5, 5, 5},
		"House on fire in Church Point":    {5, 6, 7, 4, 5},
		"Fire at the Baptist Church":       {10, 5, 5, 5},
		"Fire at the Methodist Church":     {6, 6, 6},
		"Fire at the Dollar General store": {2, 2, 2, 2, 2, 2},
		"Fire at the mobile home park":     {2, 2, 2, 2, 2, 2},
	} {
		for _, inTurn := range []bool{false, true} {
			eachSeed(t, fmt.Sprint(text, inTurn), 1, places, func(s *scene) {
				s.rules().Settings.Window = 20
				scenes := spiral(len(witnesses), 2500)
				for i, p := range scenes {
					if s.say(witnesses[i], text, around(15, p)); inTurn {
						s.rank()
					}
				}
				s.wantOneAtEach(s.after(2), 100, scenes)
			})
		}
	}
}

func TestAFewWitnessesAtANamesakeHaveTheirOwnRow(t *testing.T) {
	for _, witnesses := range [][]int{{2, 2, 2, 2, 2, 2}, {3, 2, 1, 4, 2}, {3, 3, 1, 4, 3}, {2, 2}, {2, 3}, {2, 12}, {30, 2}, {3, 40, 2}} {
		for _, late := range []bool{false, true} {
			eachSeed(t, fmt.Sprint(witnesses, late), 1, nil, func(s *scene) {
				s.rules().Settings.Window = 20
				scenes := spiral(len(witnesses), 2500)
				var first string
				for i, p := range scenes {
					s.late = late
					s.say(witnesses[i], "Fire at the Dollar General store", around(15, p))
					if r := s.rank(); i == 0 {
						first = r.Events[0].ID
					}
				}
				r := s.after(2)
				s.wantOneAtEach(r, 100, scenes)
				// In an announced split, the larger part keeps the ID.
				if len(s.reshaped()) == 0 {
					s.wantAt(r.Events[slices.IndexFunc(r.Events, func(e ranking.Event) bool { return e.ID == first })], 100, scenes[0])
				}
			})
		}
	}
}

func TestHearsayLeavesAnEventWhereTwoWitnessesPinnedIt(t *testing.T) {
	for _, text := range []string{"Fire at 12 Elm Street", "Fire at Cypress School"} {
		for _, homes := range []int{6, 20, 100} {
			eachSeed(t, fmt.Sprint(text, homes), 1, nil, func(s *scene) {
				s.say(2, text, around(20, at(500, 500)))
				was := s.rank().Events[0]
				s.say(homes, text, around(2000, origin))
				for range 3 {
					e := s.want(s.rank(), "fire", uint64(homes+2))[0]
					if s.wantAt(e, 200, at(500, 500)); e.ID != was.ID {
						s.t.Fatalf("%s has become %s", was.ID, e.ID)
					}
				}
			})
		}
	}
}

func TestWideEventsWithEmptyGroundBetweenThemStayApart(t *testing.T) {
	for _, texts := range [][2]string{
		{"Chemical leak from Delta Refinery", "Chemical leak from Orion Plant"},
		{"Street is flooded", "Street is flooded"},
		{"Power out in Lakeview", "Power out in Gentilly"},
	} {
		for _, n := range []int{12, 25, 40} {
			eachSeed(t, fmt.Sprint(texts[0], n), 1, nil, func(s *scene) {
				scenes := []geo.Point{origin, at(3000, 0)}
				for i, p := range scenes {
					s.say(n, texts[i], around(300, p))
				}
				s.wantOneAtEach(s.after(2), 700, scenes)
			})
		}
	}
}

func TestManySmallScenesAreNoThinArea(t *testing.T) {
	for text, witnesses := range map[string][]int{"We need drinking water at %s %s Street": {1, 2, 3}, "Chemical spill%.0s%.0s": {2, 3}} {
		for _, n := range witnesses {
			eachSeed(t, fmt.Sprint(text[:8], n), 1, nil, func(s *scene) {
				scenes := spiral(20, 3000)
				for i, p := range scenes {
					s.say(n, fmt.Sprintf(text, fmt.Sprint(10+i), landmark(i)), around(15, p))
				}
				s.wantOneAtEach(s.after(2), 100, scenes)
			})
		}
	}
}

func TestACorrectedKindKeepsItsEventsIDAndTitle(t *testing.T) {
	for name, where := range map[string]pins{"pinned": around(10, origin), "unpinned": unpinned} {
		for _, people := range []int{1, 4} {
			for _, late := range []bool{false, true} {
				t.Run(fmt.Sprint(name, people, late), func(t *testing.T) {
					s := newScene(t, 1)
					s.rules().Settings.Window = 20
					sent := s.say(people, "Trapped at 12 Elm Street", where)
					was := s.rank().Events[0]
					s.load(func(r *rules.Rules) {
						r.Rulings = []rules.Ruling{{Seq: 1, By: "ana", Action: rules.Rename, Events: []string{was.ID}, Name: "Boat 3 is on its way", At: r.Settings.End(s.epoch - 1), FromEpoch: s.epoch}}
					})
					s.rank()
					s.late = late
					s.again(sent, func(r *report.Report, seq uint64) { r.Text, r.Corrects = "My father is injured at 12 Elm Street", seq })
					for range 3 {
						if r := s.rank(); len(r.Events) != 1 || r.Events[0].ID != was.ID || r.Events[0].Title != "Boat 3 is on its way" {
							t.Fatalf("it was %s, but %s", was.ID, brief(r))
						}
					}
					s.want(s.rank(), "medical", uint64(people))
				})
			}
		}
	}
}

func TestLonePinsThatShareAPlainPhraseHaveARowEach(t *testing.T) {
	for _, text := range []string{"Grandma is trapped in the nursing home", "Our water heater exploded, gas leak"} {
		for _, n := range []int{4, 7, 12} {
			t.Run(fmt.Sprint(text, n), func(t *testing.T) {
				s, scenes := newScene(t, 1), spiral(n, 3500)
				for _, p := range scenes {
					s.say(1, text, within(0, p))
				}
				s.wantOneAtEach(s.after(2), 100, scenes)
			})
		}
	}
}

func TestLoneFiresInATownWithAFacilitysWordHaveARowEach(t *testing.T) {
	for text, town := range map[string]string{
		"House on fire in %s": "Breaux Bridge", "Fire in %s": "Great Bridge", "A house is burning in %s": "Falls Church",
		"home on fire in %s, lots of smoke": "College Station", "Se quema una casa en %s": "Puente Alto", "Gas leak at a house in %s": "Oak Park",
		"House on fire in %s.": "Belle Rive",
	} {
		for _, places := range [][]rules.Place{{listed(town, origin)}, nil} {
			for _, homes := range []int{2, 4, 9} {
				for _, inTurn := range []bool{false, true} {
					t.Run(fmt.Sprint(town, len(places), homes, inTurn), func(t *testing.T) {
						s := newScene(t, 1, places...)
						s.rules().Settings.Window = 20
						for _, p := range spiral(homes, 2500) {
							if s.say(1, fmt.Sprintf(text, town), within(0, p)); inTurn {
								s.rank()
							}
						}
						s.wantOneAtEach(s.after(2), 100, spiral(homes, 2500))
					})
				}
			}
		}
	}
}

func TestAFireWithManyWitnessesTakesNoOtherHouseInItsTown(t *testing.T) {
	for _, places := range [][]rules.Place{{listed("Oak Park", origin)}, nil} {
		for _, inTurn := range []bool{false, true} {
			eachSeed(t, fmt.Sprint(len(places), inTurn), 1, places, func(s *scene) {
				scenes := spiral(5, 2500)
				if s.say(20, "House on fire in Oak Park", around(15, scenes[0])); inTurn {
					s.rank()
				}
				for _, p := range scenes[1:] {
					s.say(1, "House on fire in Oak Park", within(0, p))
				}
				for range 2 {
					s.want(s.rank(), "fire", 20, 1, 1, 1, 1)
				}
			})
		}
	}
}

func TestALandmarkThatATroubleIsInIsNoTown(t *testing.T) {
	for _, text := range []string{
		"Fire in Heron Market", "Big hole in Pelican Bridge, it has collapsed", "Incendio en Puente Pelícano", "Breach in North Levee", "A house exploded in Oak Park",
		"I am at home. Fire in Heron Market", "From my house I see a fire in Heron Market", "Veo desde casa el incendio en Mercado Heron", "Stay at home there is a fire in Heron Market",
	} {
		eachSeed(t, text, 1, nil, func(s *scene) {
			s.say(12, text, within(2500, origin))
			if r := s.after(2); len(r.Events) != 1 || r.Events[0].Reporters != 12 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}

func TestLoneFiresAtNamesakesHaveARowEach(t *testing.T) {
	s := newScene(t, 1)
	for _, p := range spiral(4, 2500) {
		s.say(1, "Fire at the Dollar General store", within(0, p))
	}
	r := s.after(2)
	knownbug.Always(t, "lone-namesakes-are-hearsay", wrongIf(len(r.Events) != 4, r))
}
