package events

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func pointOf(l ranking.Location) geo.Point { return geo.FromDegrees(l.Lat, l.Lon) }

// request saves n rows of an imported file, which say nothing by their cloudlet.
func (s *scene) request(n int, place string, where pins, accuracyM float64) {
	for _, sent := range s.say(n, "We are trapped upstairs|Family stuck on the roof|Six people trapped", where) {
		r := &s.logs[sent.cloudlet][sent.seq-1]
		if r.Place, r.Relayed = place, true; r.Location != nil {
			r.Location.AccuracyM = accuracyM
		}
	}
}

func TestAGrowingFloodTakesInItsEarlyLoneReports(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(seed, 3))
		ground := within(800+s.random.Int64N(1500), origin)
		for range 6 {
			s.others(7, 10)
			s.say(10, "Our street is flooded|Flooding here, water is rising", ground)
			s.rank()
		}
		s.want(&s.last.Ranking, "flood", 60)
	}
}

func TestAnEventIsDrawnAsRoughlyAsItIsKnown(t *testing.T) {
	for _, c := range []struct {
		place     string
		where     pins
		accuracyM float64
		// extentM is zero for no position.
		extentM int64
	}{
		{"Heron Market", within(10, origin), 10, 160},
		{"Garza", unpinned, 0, 1000},
		{"Belmar", within(0, origin), 3000, 3000},
		{"Belmar", within(0, origin), 120_000, 0},
	} {
		s := newScene(t, 1, listed("Garza", at(0, 30_000)))
		s.request(2, c.place, c.where, c.accuracyM)
		if e := s.want(s.rank(), "rescue", 2)[0]; e.ExtentM != c.extentM || (e.Location == nil) != (c.extentM == 0) {
			t.Errorf("%s, give or take %.0f m, is drawn at %v within %d m", c.place, c.accuracyM, e.Location, e.ExtentM)
		}
	}
}

func TestOnePinDoesNotPlaceAnUnlistedTownsRequests(t *testing.T) {
	s := newScene(t, 1)
	s.request(8, "Garza", unpinned, 0)
	s.request(1, "Garza", within(0, at(0, 70_000)), 10)
	if e := s.want(s.rank(), "rescue", 9)[0]; e.Location != nil {
		t.Errorf("it is drawn at %v", e.Location)
	}
}

func TestRelativesInTheCityDoNotTakeTheirTownsThere(t *testing.T) {
	t.Parallel()
	const towns = 8
	townAt := func(i int) geo.Point { return at(int64(i%4)*25_000, int64(i/4)*25_000) }
	for seed := range uint64(4) {
		s := newScene(t, 1)
		s.random = rand.New(rand.NewPCG(seed, 4))
		for i := range towns {
			s.request(6, landmark(i), unpinned, 0)
			s.request(5, landmark(i), within(1500, townAt(i)), 10)
			s.request(7, landmark(i), within(2000, at(0, 90_000)), 10)
		}
		r := s.rank()
		for i := range towns {
			rows := slices.DeleteFunc(slices.Clone(r.Events), func(e ranking.Event) bool { return !strings.Contains(e.Title, landmark(i)) })
			if len(rows) == 0 {
				t.Fatalf("%s has no row: %s", landmark(i), brief(r))
			}
			for _, e := range rows {
				s.wantAt(e, 3000, townAt(i))
			}
		}
	}
}

func TestARelativesPinCountsForTheEventInItsCloudletsTown(t *testing.T) {
	s := newScene(t, 2)
	s.say(2, "Fire at Heron Market", within(20, origin))
	for i := range int64(3) {
		s.say(1, "Fire at Heron Market", within(0, at(30_000*i, 60_000)))
	}
	s.wantAt(s.want(s.rank(), "fire", 5)[0], 100, origin)
}

func TestAVeryWideEventShowsWhereItsReportsAreDensest(t *testing.T) {
	t.Parallel()
	worst := at(4000, -3000)
	s := newScene(t, 2, listed("Garza", worst))
	s.say(700, "Our street is flooded", within(8000, origin))
	s.say(250, "Our street is flooded", within(1200, worst))
	e := s.rank().Events[0]
	if len(e.Densest) == 0 || pointOf(e.Densest[0].Location).Distance(worst) > 1000 || !strings.HasSuffix(e.Title, "densest near Garza") {
		t.Fatalf("%q is densest at %+v", e.Title, e.Densest)
	}
	for _, core := range e.Densest {
		if pointOf(core.Location).Distance(worst) > 2500 {
			t.Errorf("%+v is on even ground", core)
		}
	}
}

func TestTheHalvesOfASplitFloodStayOnItsGround(t *testing.T) {
	const radiusM = 1500
	s := newScene(t, 2)
	s.say(120, "Our street is flooded", func(r *rand.Rand) *geo.Point {
		for {
			if p := within(radiusM, origin)(r); p.Distance(origin) <= radiusM {
				return p
			}
		}
	})
	whole := s.want(s.rank(), "flood", 120)[0]
	lat, lon := at(900, 0).Degrees()
	for rows, ruling := range []rules.Ruling{
		{Seq: 1, Action: rules.Split, Events: []string{whole.ID}, Lat: &lat, Lon: &lon},
		{Seq: 2, Action: rules.Undo, Undoes: 1},
	} {
		s.load(func(r *rules.Rules) { r.Rulings = append(slices.Clip(r.Rulings), ruling) })
		r := s.rank()
		if len(r.Events) != 2-rows {
			t.Fatalf("after %s, %s", ruling.Action, brief(r))
		}
		for _, e := range r.Events {
			for _, c := range e.Area {
				if reach := pointOf(c.Location).Distance(origin) + c.RadiusM; reach > radiusM*3/2 {
					t.Errorf("after %s, %s reaches %d m from the middle of a flood of %d m", ruling.Action, e.ID, reach, radiusM)
				}
			}
		}
	}
}

func TestAPinFarFromItsCloudletStandsUnlessOthersContradictIt(t *testing.T) {
	scene := at(0, 25_000)
	for _, text := range []string{"We are trapped in the attic at 12 Oak Street", "Fire at Heron Market", "Fire at Zorkdome"} {
		for _, withoutPins := range []int{0, 1, 5} {
			s := newScene(t, 2)
			s.say(1, text, within(10, scene))
			s.say(withoutPins, text, unpinned)
			s.wantAt(s.rank().Events[0], 100, scene)
		}
	}
}

// Learning first sees a ninth of the reports. These draws leave a pair of pins alone at the flood's edge, or a chain of homes without power.
func TestAThinFirstSampleMakesNoEventOfAFloodsEdgeOrOfHouseholds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{94, 104, 20, 67, 147, 377} {
		if r := floodAmongHouseholds(t, seed).rank(); len(ofKind(r, "flood")) != 1 || r.Events[1].Kind != "fire" || r.Events[2].Reporters > 5 {
			t.Errorf("with seed %d, %s", seed, brief(r))
		}
	}
}

func TestScatteredHomesWithoutPowerAreNoWideOutage(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := floodAmongHouseholds(t, seed).rank(); r.Events[1].Kind != "fire" || len(r.Events) > 2 && r.Events[2].Reporters > 5 {
				t.Error(brief(r))
			}
		})
	}
}

func floodAmongHouseholds(t *testing.T, seed uint64) *scene {
	s := newScene(t, 1)
	s.random = rand.New(rand.NewPCG(seed, 3))
	for _, n := range []int{1, 8} {
		s.say(165*n, "our street is flooded", within(1500, at(6000, 5000)))
		s.say(8*n, "fire at Cypress School", within(40, at(6400, 5300)))
		s.say(330*n, "we have no power|our roof collapsed|we need food|a tree fell on our car|we smell a gas leak|we need insulin", within(10_000, origin))
		s.late = true
	}
	return s
}

// The review sees a ninth of the flood, so its edge is news after the learning cut.
func TestAFloodsEdgeIsNoEventOfItsOwn(t *testing.T) {
	t.Parallel()
	square := func(sideM int64, p geo.Point) pins {
		return func(r *rand.Rand) *geo.Point { return new(p.Move(r.Int64N(sideM)-sideM/2, r.Int64N(sideM)-sideM/2)) }
	}
	for seed := range uint64(16) {
		s := newScene(t, 1)
		s.random = rand.New(rand.NewPCG(seed, 3))
		for i, n := range []int{1, 8} {
			s.late = i > 0
			s.say(165*n, "our street is flooded", square(3000, at(6000, 5000)))
			s.say(8*n, "fire at Cypress School", square(80, at(6400, 5300)))
			s.say(330*n, "we have no power|our roof collapsed|we need food|a tree fell on our car|we smell a gas leak|we need insulin", square(20_000, origin))
		}
		if r := s.rank(); len(ofKind(r, "flood")) != 1 {
			t.Errorf("with seed %d, %s", seed, brief(r))
		}
	}
}
