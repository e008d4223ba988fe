package sim

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/district/districttest"
)

func TestRoundsEqualStepInEveryDistrict(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range (*seeds + 5) / 6 {
		group.Go(func() error {
			s, err := Random(*firstSeed + n)
			if err != nil {
				return err
			}
			// The fewest leave part of the region outside them all.
			d := dice{rand.New(rand.NewPCG(s.Seed, 4))}
			s.Rules.Districts, s.Rules.DistrictK = districttest.Strips(pick(d, 2, 5), 29, -90, 0.5, 0.1), pick(d, 1, 3, 10)
			if d.IntN(3) == 0 {
				s = withClosings(s)
			}
			_, err = Run(s)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}
