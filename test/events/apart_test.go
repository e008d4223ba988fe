package events

import (
	"cmp"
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
	for few := uint64(7); few < 25; few++ {
		eachSeed(t, fmt.Sprint(few), 2, nil, func(s *scene) {
			many, r := farNamesakes(s, few)
			s.want(r, "fire", many, few)
		})
	}
}

func TestFiveOrSixUnpinnedFarFromANamesakeHaveTheirRow(t *testing.T) {
	for _, few := range []uint64{5, 6} {
		eachSeed(t, fmt.Sprint(few), 2, nil, func(s *scene) {
			many, r := farNamesakes(s, few)
			rows := ofKind(r, "fire")
			areApart := len(rows) == 2 && rows[0].Reporters == many && rows[1].Reporters == few
			knownbug.Always(t, "few-unpinned-join-a-namesake", wrongIf(!areApart, r))
		})
	}
}

func TestTwoNamedFloodsWhoseEdgesTouchAreTwoRows(t *testing.T) {
	t.Parallel()
	var fused error
	for seed := range uint64(8) {
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(seed, 53))
		for i := range 2 {
			s.say(50, fmt.Sprintf("Flooding in %s|Homes are flooded|The water is rising", landmark(i)), func(r *rand.Rand) *geo.Point {
				return new(at(int64(650*r.NormFloat64()), int64(2700*i)+int64(650*r.NormFloat64())))
			})
		}
		r := s.after(2)
		fused = cmp.Or(fused, wrongIf(len(ofKind(r, "flood")) < 2, r))
	}
	knownbug.Always(t, "touching-floods-fuse", fused)
}
