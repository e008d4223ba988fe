package events

import (
	"fmt"
	"slices"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// sceneWithSites has a cloudlet at each site, named p0, p1 and so on.
func sceneWithSites(t *testing.T, sites []geo.Point, places ...rules.Place) *scene {
	s := newScene(t, len(sites), places...)
	for i, site := range sites {
		s.rules().Sites[s.ids[i]] = site
	}
	return s
}

// gridAroundOrigin gives 400 sites in a square, of which number 210 is the nearest to origin.
func gridAroundOrigin(gapM int64) (sites []geo.Point) {
	for i := range int64(400) {
		sites = append(sites, at((i%20-10)*gapM+1000, (i/20-10)*gapM+1300))
	}
	return sites
}

// reportersAt counts the reporters of the rows that are drawn within a kilometre of p.
func reportersAt(r *ranking.Ranking, p geo.Point) (reporters uint64) {
	for _, e := range r.Events {
		if e.Location != nil && pointOf(*e.Location).Distance(p) < 1000 {
			reporters += e.Reporters
		}
	}
	return reporters
}

// twoRegions has the same fire in two regions, 900 km apart. Eight people pin each fire,
// and others tell of it at a cloudlet 25 km east of it.
func twoRegions(t *testing.T, text string, tellers int, pinsAt func(site geo.Point) pins, places ...rules.Place) *ranking.Ranking {
	s := sceneWithSites(t, []geo.Point{at(-2000, -2000), at(25_000, 0), at(898_000, -2000), at(925_000, 0)}, places...)
	for range 2 {
		for i, fire := range []geo.Point{origin, at(900_000, 0)} {
			near, far := s.ids[2*i], s.ids[2*i+1]
			s.sayAt(near, 8, text, within(40, fire))
			s.sayAt(far, tellers, text, pinsAt(s.rules().Sites[far]))
		}
		s.rank()
	}
	return &s.last.Ranking
}

func TestAPinnedFireKeepsItsRowWhenAFarRegionSharesItsName(t *testing.T) {
	r := twoRegions(t, "Fire at Kovalu Market", 30, func(geo.Point) pins { return unpinned })
	if reportersAt(r, origin) < 16 || reportersAt(r, at(900_000, 0)) < 16 {
		t.Error(brief(r))
	}
}

func TestReportsOfATownDoNotCountForItsFarNamesake(t *testing.T) {
	far := at(900_000, 0)
	atHome := func(site geo.Point) pins { return within(2000, site) }
	r := twoRegions(t, "Fire at Kovalu Market in Garza", 12, atHome, listed("Garza", origin), listed("Garza", far))
	// Each region has 40 reporters.
	here, there := reportersAt(r, origin), reportersAt(r, far)
	if min(here, there) < 16 || max(here, there) > 40 {
		t.Error(brief(r))
	}
}

func TestReportsFromAfarDoNotCopyAnEvent(t *testing.T) {
	for name, places := range map[string][]rules.Place{"unlisted": nil, "listed": {listed("Kovalu Market", origin)}} {
		t.Run(name, func(t *testing.T) {
			s := sceneWithSites(t, []geo.Point{at(-2000, -2000), at(50_000, 0)}, places...)
			s.sayAt("p0", 8, "Fire at Kovalu Market", within(40, origin))
			s.sayAt("p1", 30, "Fire at Kovalu Market", unpinned)
			r := s.after(2)
			if len(r.Events) != 1 || reportersAt(r, origin) != 38 {
				t.Error(brief(r))
			}
		})
	}
}

var bridgeNames = []string{
	"Pelican Bridge has collapsed", "The Pelican bridge is down", "pelican brdge collapsed", "#pelicanbridge collapsed",
	"Se cayó el puente Pelícano", "Big Rusty bridge collapsed", "The old swing bridge has collapsed",
	"Highway 23 bridge collapsed", "Bridge at Port Garza collapsed", "old Pelican bridge gave way",
}

// nameTheBridge has 40 people pin a bridge, and one more name it at each cloudlet of its grid.
func (s *scene) nameTheBridge(bridge geo.Point, grid []string) {
	for _, name := range bridgeNames {
		s.sayAt(grid[210], 4, name, within(40, bridge))
	}
	for _, id := range grid {
		s.sayAt(id, 1, bridgeNames[s.random.IntN(len(bridgeNames))], unpinned)
	}
}

func TestABridgeThat400CloudletsNameInTenWaysIsOneRow(t *testing.T) {
	for _, gapM := range []int64{10_000, 30_000} {
		t.Run(fmt.Sprint(gapM, " m between cloudlets"), func(t *testing.T) {
			s := sceneWithSites(t, gridAroundOrigin(gapM))
			s.nameTheBridge(origin, s.ids)
			r := s.after(2)
			if len(r.Events) != 1 || reportersAt(r, origin) != 440 {
				t.Error(brief(r))
			}
		})
	}
}

func TestNamesakesWithTellersAroundThemAreOneRowEach(t *testing.T) {
	var sites []geo.Point
	for i := range int64(23 * 5) {
		sites = append(sites, at(i/5*8000, (i%5-2)*8000))
	}
	s := sceneWithSites(t, sites)
	for i := range 3 {
		fire := at(int64(i)*60_000+2000, 1000)
		near := slices.DeleteFunc(slices.Clone(s.ids), func(id string) bool { return s.rules().Sites[id].Distance(fire) > 22_000 })
		s.sayAt(fmt.Sprint("p", (i*60+2+4)/8*5+2), 12+6*i, "Fire at Lincoln School", within(40, fire))
		for range 40 {
			s.sayAt(near[s.random.IntN(len(near))], 1, "Fire at Lincoln School", unpinned)
		}
	}
	r := s.after(2)
	if len(r.Events) != 3 {
		t.Error(brief(r))
	}
}

func TestPeopleWhoNameAListedBridgeFromHomeDoNotCopyIt(t *testing.T) {
	s := sceneWithSites(t, gridAroundOrigin(10_000), listed("Pelican Bridge", origin))
	s.sayAt("p210", 40, "Pelican Bridge has collapsed", within(40, origin))
	for _, id := range s.ids {
		where := pins(unpinned)
		if s.random.IntN(10) < 4 {
			where = within(1500, s.rules().Sites[id])
		}
		s.sayAt(id, 1, "Pelican Bridge has collapsed", where)
	}
	r := s.after(2)
	if reportersAt(r, origin) < 430 {
		t.Errorf("want nearly all 440 reporters at the bridge, but %s", brief(r))
	}
	if len(r.Events) != 1 {
		t.Error(brief(r))
	}
}

func TestNamesakesInFourTownsWithTwoPinsEachStayApart(t *testing.T) {
	var sites []geo.Point
	var towns []rules.Place
	for i := range 4 {
		town := at(int64(i)*12_000, 0)
		sites, towns = append(sites, town.Move(-2000, -2000)), append(towns, listed(landmark(i), town))
	}
	s := sceneWithSites(t, sites, towns...)
	for range 2 {
		for i, town := range towns {
			s.sayAt(s.ids[i], 1, "Fire at First Baptist Church", within(60, town.At))
			s.sayAt(s.ids[i], 8, "Fire at First Baptist Church", unpinned)
		}
		s.rank()
	}
	r := &s.last.Ranking
	if len(r.Events) != 4 {
		t.Error(brief(r))
	}
}

func TestPeopleWhoTellOfAFireFromAFarTownDoNotCopyIt(t *testing.T) {
	town := at(120_000, 0)
	s := sceneWithSites(t, []geo.Point{at(-2000, -2000), town})
	s.sayAt("p0", 8, "Fire at Kovalu Market", within(40, origin))
	s.sayAt("p1", 12, "Fire at Kovalu Market", within(2500, town))
	r := s.after(2)
	if len(r.Events) != 1 {
		t.Error(brief(r))
	}
}

func TestAFarRegionWithTheSameNamesTakesNoReportsFromABridge(t *testing.T) {
	far, sites := at(900_000, 0), gridAroundOrigin(10_000)
	for _, site := range sites[:400] {
		sites = append(sites, site.Move(900_000, 0))
	}
	reporters := func(regions int) uint64 {
		var places []rules.Place
		bridges := []geo.Point{origin, far}[:regions]
		for _, bridge := range bridges {
			places = append(places, listed("Pelican Bridge", bridge), listed("Port Garza", bridge.Move(1000, 0)))
		}
		s := sceneWithSites(t, sites[:400*regions], places...)
		for i, bridge := range bridges {
			s.nameTheBridge(bridge, s.ids[400*i:400*(i+1)])
		}
		return reportersAt(s.after(2), origin)
	}
	if alone, beside := reporters(1), reporters(2); alone != beside {
		t.Errorf("the bridge has %d reporters, but %d once a far region is added", alone, beside)
	}
}
