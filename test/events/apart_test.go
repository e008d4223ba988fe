package events

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// farNamesakes has many tell of a fire at one cloudlet, and few of one by the same name at a far one.
func farNamesakes(s *scene, few uint64) (many uint64, _ *ranking.Ranking) {
	s.rules().Sites["p1"] = at(40_000+s.random.Int64N(60_000), 0)
	many = 50 + s.random.Uint64N(30)
	for town, n := range []uint64{many, few} {
		for i := range n {
			s.save(s.ids[town], report.Report{Reporter: fmt.Sprint(town, "-", i), Text: "Fire at Heron Market"})
		}
	}
	return many, s.after(2)
}

func TestUnpinnedNamesakesAtFarCloudletsAreTwoRows(t *testing.T) {
	for few := uint64(3); few < 25; few++ {
		eachSeed(t, fmt.Sprint(few), 2, nil, func(s *scene) {
			many, r := farNamesakes(s, few)
			s.want(r, "fire", many, few)
		})
	}
}

func TestNamedFloodsWhoseEdgesTouchHaveARowEach(t *testing.T) {
	for seed := range uint64(32) {
		floods, n := []int{2, 2, 2, 3}[seed/8], []int{50, 120, 400, 120}[seed/8]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 2)
			s.random = rand.New(rand.NewPCG(seed, 53))
			for i := range floods {
				s.say(n, fmt.Sprintf("Flooding in %s|Homes are flooded|The water is rising", landmark(i)), around(650, at(0, int64(2700*i))))
			}
			r := s.after(2)
			if rows := ofKind(r, "flood"); len(rows) < floods || 4*rows[floods-1].Reporters < 3*uint64(n) {
				t.Error(brief(r))
			}
		})
	}
}

func TestOneFloodWithNamedQuartersIsOneRow(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 2)
			s.random = rand.New(rand.NewPCG(seed, 53))
			for i := range int64(2 + 2*(seed%2)) {
				text := fmt.Sprintf("Flooding in %s|Homes are flooded|The water is rising", landmark(int(i)))
				s.say([]int{50, 200}[seed/16], text, within(1000, at(i%2*2000, i/2*2000)))
			}
			if r := s.after(2); len(ofKind(r, "flood")) != 1 {
				t.Error(brief(r))
			}
		})
	}
}

func TestCasualtiesAreInNoRowThatALackTitles(t *testing.T) {
	casualties := map[string]string{"medical": "People are injured and bleeding", "rescue": "People are trapped", "death": "Dead bodies"}
	for kind, text := range casualties {
		for seed := range uint64(16) {
			t.Run(fmt.Sprint(kind, seed), func(t *testing.T) {
				t.Parallel()
				s := newScene(t, 2)
				s.random = rand.New(rand.NewPCG(seed, 53))
				where := []pins{within(40, origin), unpinned}[seed%2]
				for _, lack := range []string{"No drinking water", "We need food", "The power is out"}[:1+seed%3] {
					s.say(40+s.random.IntN(40), lack+" at Heron Church", where)
				}
				n := 3 + s.random.IntN(30)
				s.say(n, text+" at Heron Church", where)
				r := s.after(2)
				if rows := ofKind(r, kind); len(rows) != 1 || rows[0].Reporters < uint64(n) {
					t.Error(brief(r))
				}
			})
		}
	}
}

func TestNamesakesInTwoUnlistedTownsAreTwoRows(t *testing.T) {
	eachSeed(t, "", 1, nil, func(s *scene) {
		many, few := 20+s.random.IntN(20), 5+s.random.IntN(10)
		s.say(many, "Fire at First Baptist Church in Marisol", unpinned)
		s.say(few, "Fire at First Baptist Church in Egret Hollow", unpinned)
		s.want(s.after(2), "fire", uint64(many), uint64(few))
	})
}

func TestWhatFollowsABuildingsNameDoesNotPartIt(t *testing.T) {
	for _, text := range []string{
		"Fire at First Baptist Church, Old Smokey|Fire at First Baptist Church, Big Steeple|Fire at First Baptist Church",
		"Fire at First Baptist Church in Marisol|Fire at First Baptist Church near Walmart|Fire at First Baptist Church",
		"Fire at First Baptist Church in Marisol|Fire at First Baptist Church in Eastside|Fire at First Baptist Church in Eastside, Marisol",
	} {
		s := newScene(t, 1)
		s.say(30, text, unpinned)
		s.want(s.after(2), "fire", 30)
	}
}

func TestNamesakesInUnlistedTownsStayApartIfSomeGiveNoTown(t *testing.T) {
	s := newScene(t, 1)
	s.say(30, "Fire at First Baptist Church in Marisol|Fire at First Baptist Church in Egret Hollow|Fire at First Baptist Church", unpinned)
	s.want(s.after(2), "fire", 20, 10)
}

// Evacuees from the listed town would send the same reports.
func TestANeighbourhoodsFloodStaysAwayFromItsListedNamesake(t *testing.T) {
	s := newScene(t, 1, listed("Garza", at(80_000, 0)))
	s.say(12, "Garza is flooded", unpinned)
	r := s.after(2)
	drawn := s.want(r, "flood", 12)[0].Location
	isFar := drawn != nil && geo.FromDegrees(drawn.Lat, drawn.Lon).Distance(origin) > 2000
	knownbug.Always(t, "neighbourhood-moves-to-its-namesake", wrongIf(isFar, r))
}
