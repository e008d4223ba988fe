package events

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/report"
)

func TestUnpinnedNamesakesAtFarCloudletsAreTwoRows(t *testing.T) {
	eachSeed(t, "", 2, nil, func(s *scene) {
		s.rules().Sites["p1"] = at(40_000+s.random.Int64N(60_000), 0)
		sizes := []uint64{50 + s.random.Uint64N(30), 15 + s.random.Uint64N(10)}
		for town, n := range sizes {
			for i := range n {
				s.save(s.ids[town], report.Report{Reporter: fmt.Sprint(town, "-", i), Text: "Fire at Heron Market"})
			}
		}
		s.want(s.after(2), "fire", sizes...)
	})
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
