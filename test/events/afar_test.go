package events

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func misplaceFleet(s *scene, east, north int64) {
	s.load(func(r *rules.Rules) {
		for id, site := range r.Sites {
			r.Sites[id] = site.Move(east, north)
		}
	})
}

func TestWrongSitesLoseNoPins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newScene(t, rapid.IntRange(1, 4).Draw(t, "cloudlets"))
		misplaceFleet(s, rapid.Int64Range(-2e6, 2e6).Draw(t, "east"), rapid.Int64Range(400_000, 2e6).Draw(t, "north"))
		witnesses := rapid.IntRange(3, 12).Draw(t, "witnesses")
		s.say(witnesses, "Fire at the mill|big fire", within(20, at(0, 0)))
		s.say(2, "gas leak", within(20, at(9000, 0)))
		r := s.rank()
		s.wantAt(s.want(r, "fire", uint64(witnesses))[0], 50, at(0, 0))
		s.wantAt(s.want(r, "gas", 2)[0], 50, at(9000, 0))
	})
}

func TestCorrectingWrongSitesKeepsTheEvents(t *testing.T) {
	s := newScene(t, 2)
	right := s.rules().Sites
	misplaceFleet(s, 0, 1_100_000)
	s.say(8, "Fire at the mill", within(20, at(0, 0)))
	before := s.want(s.rank(), "fire", 8)[0]
	s.load(func(r *rules.Rules) { r.Sites = right })
	if after := s.want(s.rank(), "fire", 8)[0]; after.ID != before.ID {
		t.Errorf("%s has become %s", before.ID, after.ID)
	}
}

func TestSendersAbroadPutNoEventThere(t *testing.T) {
	abroad := at(0, 1_500_000)
	for name, send := range map[string]func(*scene){
		"scattered over a city":  func(s *scene) { s.say(12, "Fire at Tarpon Market", within(30_000, abroad)) },
		"one family":             func(s *scene) { s.say(5, "My parents are trapped at Tarpon Market", within(10, abroad)) },
		"a hotline among locals": func(s *scene) { s.say(5, "Fire at Tarpon Market", within(10, abroad)); s.others(2, 4) },
	} {
		s := newScene(t, 2)
		send(s)
		r := s.rank()
		if len(r.Events) == 0 {
			t.Errorf("%s: nothing is ranked", name)
		}
		for _, e := range r.Events {
			if e.Location != nil {
				s.wantAt(e, 50_000, origin)
			}
		}
	}
}

func TestFarRelativesLeaveAnEventInItsTown(t *testing.T) {
	garza, city := at(0, 0), at(0, 70_000)
	for _, relatives := range []int{1, 4, 20} {
		t.Run(fmt.Sprint(relatives), func(t *testing.T) {
			s := newScene(t, 2, listed("Garza", garza))
			s.load(func(r *rules.Rules) { r.Sites["p1"] = city })
			s.say(8, "We are trapped upstairs in Garza|Family stuck on the roof in Garza", unpinned)
			s.say(relatives, "Three people trapped in Garza|My parents are trapped in Garza", within(5000, city))
			s.wantAt(s.want(s.rank(), "rescue", uint64(8+relatives))[0], 1000, garza)
		})
	}
}

func TestACoarseFixIsNeverDrawnFinerThanItIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, accuracyM := newScene(t, 1), rapid.Int64Range(500, 200_000).Draw(t, "accuracy")
		lat, lon := at(30_123, 4567).Degrees()
		villages := []string{"Garza", "Belmar", "Tamarack", "Ostrica", "Solana"}[:rapid.IntRange(1, 5).Draw(t, "villages")]
		for _, village := range villages {
			fix := &report.Location{Lat: lat, Lon: lon, AccuracyM: float64(accuracyM)}
			s.save("p0", report.Report{Reporter: village, Text: "Family stuck on the roof", Place: village, Location: fix})
		}
		r := s.rank()
		if len(r.Events) == 0 || accuracyM > 10_000 && len(r.Events) != len(villages) {
			t.Errorf("%d villages give %s", len(villages), brief(r))
		}
		for _, e := range r.Events {
			if e.Location != nil && e.ExtentM < accuracyM {
				t.Errorf("%q is drawn to within %d m", e.Title, e.ExtentM)
			}
		}
	})
}

// sayAt is say, at one cloudlet.
func (s *scene) sayAt(cloudlet string, n int, text string, where pins) {
	all := s.ids
	s.ids = []string{cloudlet}
	s.say(n, text, where)
	s.ids = all
}

func TestATownsOwnReportsTellEvacueesFromWitnessesOfANamesake(t *testing.T) {
	garza, city := at(0, 0), at(0, 110_000)
	for _, c := range []struct {
		kind, text string
		locals     int
	}{{"flood", "Garza is flooded", 5}, {"gas", "Gas leak in Garza", 5}, {"gas", "Gas leak in Garza", 0}} {
		for _, far := range []int{1, 6, 30} {
			s := newScene(t, 2, listed("Garza", garza))
			s.load(func(r *rules.Rules) { r.Sites["p1"] = city.Move(4000, 0) })
			s.sayAt("p0", c.locals, c.text, unpinned)
			s.sayAt("p1", far, c.text, within(20, city))
			want := garza
			if c.locals == 0 {
				want = city
			}
			s.wantAt(s.want(s.rank(), c.kind, uint64(c.locals+far))[0], 1000, want)
		}
	}
}

func TestOneWrongSiteLosesNoPins(t *testing.T) {
	s, elsewhere := newScene(t, 2), at(700_000, 0)
	s.load(func(r *rules.Rules) { r.Sites["p0"], r.Sites["p1"] = at(0, 1_100_000), elsewhere.Move(2000, 0) })
	s.sayAt("p0", 6, "Fire at Tern Market", within(20, origin))
	s.sayAt("p1", 30, "Gas leak at Oak School", within(20, elsewhere))
	s.wantAt(s.want(s.rank(), "fire", 6)[0], 50, origin)
}

func TestANeighbourhoodWithAFarTownsNameKeepsItsTroubles(t *testing.T) {
	garza, quarter := at(0, 110_000), origin
	// Once the town itself has the trouble, those who do not say "here" may be its evacuees.
	for inTown, want := range map[int][]uint64{0: {8}, 6: {12, 2}} {
		s := newScene(t, 2, listed("Garza", garza))
		s.load(func(r *rules.Rules) { r.Sites["p1"] = garza.Move(2000, 0) })
		s.sayAt("p0", 2, "Our street is flooded here in Garza", within(100, quarter))
		s.sayAt("p0", 6, "Flooding in Garza", within(100, quarter))
		s.sayAt("p1", inTown, "Flooding in Garza", within(100, garza))
		s.wantAt(s.want(s.rank(), "flood", want...)[len(want)-1], 500, quarter)
	}
}

func TestCallsAboutOneAddressKeepThePointThatWasLookedUp(t *testing.T) {
	s, house := newScene(t, 1, listed("Garza", origin)), at(9000, 2000)
	s.say(4, "Flooding at 7545 Bellerive St, Garza", within(0, house))
	s.wantAt(s.want(s.rank(), "flood", 4)[0], 50, house)
}

// Each town's requests give a house or a building and then the town. Three in ten come with a relative's pin, from one of two cities.
func TestAnExportsRowsLieInTheTownsThatTheyGive(t *testing.T) {
	t.Parallel()
	towns := map[string]geo.Point{"Garza": origin, "Belmar": at(30_000, 0), "Tamarack": at(0, 30_000), "Ostrica": at(30_000, 30_000)}
	streets, troubles := []string{"Oak", "Elm", "Cedar", "Pine", "Maple"}, []string{"Family of 4 trapped", "Need food", "Need medicine urgently"}
	for _, isListed := range []bool{false, true} {
		s, names := newScene(t, 1), slices.Sorted(maps.Keys(towns))
		s.rules().Sites, s.rules().Settings.K = nil, 100
		for _, name := range names {
			if isListed {
				s.rules().Places = append(s.rules().Places, listed(name, towns[name]))
			}
		}
		for i := range 80 {
			town, street := names[i%4], streets[s.random.IntN(len(streets))]
			pin, place := within(1500, towns[town]), fmt.Sprintf("%d %s St, %s", 100+i, street, town)
			if i%10 < 3 {
				pin = within(5000, at(s.random.Int64N(2)*80_000, 150_000))
			}
			if isListed && i%3 == 0 {
				place = fmt.Sprintf("near %s School, %s", street, town)
			}
			lat, lon := pin(s.random).Degrees()
			s.save("p0", report.Report{Reporter: fmt.Sprint(i), Text: troubles[s.random.IntN(3)], Place: place, Location: &report.Location{Lat: lat, Lon: lon}})
		}
		r := s.rank()
		for _, e := range r.Events {
			if e.Location != nil && (geo.FromDegrees(e.Location.Lat, e.Location.Lon).Distance(origin) > 50_000 || e.ExtentM > 12_000) {
				t.Errorf("listed %v: %q is at %+v, %d m wide", isListed, e.Title, e.Location, e.ExtentM)
			}
		}
		if len(r.Events) < 20 {
			t.Errorf("listed %v: %s", isListed, brief(r))
		}
	}
}
