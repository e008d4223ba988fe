package events

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"crest/internal/model/report"
)

// alongTwoStreets has 150 people say each text, along one of two parallel streets.
func (s *scene) alongTwoStreets(gapM int64, first, second string) {
	for range 150 {
		s.say(1, first, within(20, at(0, s.random.Int64N(2500))))
		s.say(1, second, within(20, at(gapM, s.random.Int64N(2500))))
	}
}

func TestGasLeaksOnTwoFarStreetsAreTwoRows(t *testing.T) {
	for _, gapM := range []int64{700, 800, 1500} {
		for _, town := range []string{"", " in Belleville"} {
			eachSeed(t, fmt.Sprint(gapM, town), 2, nil, func(s *scene) {
				s.alongTwoStreets(gapM, "Gas leak on Tremont Street"+town, "Gas leak on Kovalu Avenue"+town)
				if r := s.after(2); len(r.Events) != 2 {
					s.t.Fatalf("%s", brief(r))
				}
			})
		}
	}
}

func TestAFloodOrANamelessTroubleCrossesTheGapBetweenStreets(t *testing.T) {
	for _, texts := range [][2]string{
		{"Flooding on Tremont Street", "Flooding on Kovalu Avenue"},
		{"Gas leak here", "Gas leak here"},
		{"Wildfire in Belleville", "Wildfire in Belleville"},
	} {
		eachSeed(t, texts[0], 2, nil, func(s *scene) {
			s.alongTwoStreets(800, texts[0], texts[1])
			if r := s.after(2); len(r.Events) != 1 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}

func TestATroubleThatIsBoundToNoStreetIsOneRowAcrossNamedRoads(t *testing.T) {
	for _, trouble := range []string{"Wildfire", "Flooding", "The power is out"} {
		eachSeed(t, trouble, 2, nil, func(s *scene) {
			for i := range int64(160) {
				s.say(1, fmt.Sprintf("%s on %s Road", trouble, landmark(int(i%4))), within(25, at(i%4*700, s.random.Int64N(2500))))
			}
			if r := s.after(2); r.Events[0].Reporters < 140 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}

func TestATagOrACountyThatAllAddFusesNoFloods(t *testing.T) {
	for _, tail := range []string{" #Marisol", " in Tremont Parish", ", Louisiana"} {
		eachSeed(t, tail, 2, nil, func(s *scene) {
			for i, town := range []string{"Belleville", "Oakdale"} {
				naming, where := 35+s.random.IntN(30), around(600, at(0, int64(3000*i)))
				s.say(naming, "Flooding in "+town+tail, where)
				s.say(150-naming, "Our street is flooded"+tail, where)
			}
			if r := s.after(2); r.Events[0].Reporters > 220 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}

func TestACitysNameFusesNoFloodsThatLieFarApart(t *testing.T) {
	floods := func(city string) error {
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(1, 53))
		for i, building := range []string{"Lincoln School", "Grace Church"} {
			quarter := around(800, at(0, int64(4000*i)))
			s.say(60, "Flooding near "+building+city, quarter)
			s.say(90, "Flooding"+city, quarter)
		}
		r := s.after(2)
		return wrongIf(r.Events[0].Reporters > 220, r)
	}
	for _, city := range []string{"", " in Houston"} {
		if err := floods(city); err != nil {
			t.Errorf("with %q, %v", city, err)
		}
	}
}

func TestTouchingFloodsThatAddTheirCountyHaveARowEach(t *testing.T) {
	eachSeed(t, "", 2, nil, func(s *scene) {
		for i := range 2 {
			s.say(120, fmt.Sprintf("Flooding in %s, Belleville|Homes are flooded", landmark(i)), around(650, at(0, int64(2700*i))))
		}
		if r := s.after(2); len(r.Events) < 2 || r.Events[1].Reporters < 90 {
			s.t.Fatalf("%s", brief(r))
		}
	})
}

// tellAtTwoTowns has forty people send texts without pins at one cloudlet, and some more at a far one.
func (s *scene) tellAtTwoTowns(near string, more int, far string) {
	s.rules().Sites["p1"] = at(40_000+s.random.Int64N(60_000), 0)
	for town, n := range []int{40, more} {
		texts := strings.Split([]string{near, far}[town], "|")
		for i := range n {
			s.save(s.ids[town], report.Report{Reporter: fmt.Sprint(town, "-", i), Text: texts[i%len(texts)]})
		}
	}
}

func TestAFewEvacueesWhoNameTheTownMakeNoSecondRow(t *testing.T) {
	const fire = "Fire at Zabriski Nursing Home"
	for _, evacuees := range []int{2, 3, 4, 6} {
		for i, near := range []string{fire + " in Belleville", fire + " in Belleville|" + fire} {
			eachSeed(t, fmt.Sprint(evacuees, i), 2, nil, func(s *scene) {
				s.tellAtTwoTowns(near, evacuees, fire+" in Belleville")
				s.want(s.after(2), "fire", uint64(40+evacuees))
			})
		}
	}
}

func TestFarNamesakesStayApartUnlessTheyGiveOneTown(t *testing.T) {
	for _, where := range [][2]string{
		{"on Main Street", "on Main Street"}, {"in Belleville", "in Marisol"}, {"near Grace Church", "near Grace Church"},
		{"in Downtown", "in Downtown"}, {", Please Hurry", ", Please Hurry"}, {"in Belleville, Texas", "in Marisol, Texas"},
	} {
		eachSeed(t, where[0], 2, nil, func(s *scene) {
			few := 3 + s.random.IntN(20)
			s.tellAtTwoTowns("Fire at Heron Market "+where[0], few, "Fire at Heron Market "+where[1])
			s.want(s.after(2), "fire", 40, uint64(few))
		})
	}
}
