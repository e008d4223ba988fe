package sim

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/ranking"
)

// withLateReports has a third of the reports enter their logs late, by up to three epochs. A quarter of those have lapsed.
func withLateReports(s Scenario) Scenario {
	d := dice{rand.New(rand.NewPCG(s.Seed, 4))}
	s.Reports = slices.Clone(s.Reports)
	for i := range s.Reports {
		if r := &s.Reports[i]; d.IntN(3) == 0 {
			r.Precedes, r.CountedElsewhere = 1, d.IntN(4) == 0
			r.Origin.Latest = r.Received.Add(-time.Duration(d.Int64N(int64(3 * s.Rules.Settings.Epoch()))))
		}
	}
	return s
}

func TestRoundsEqualStepWhileCensusesGainCarriedReports(t *testing.T) {
	var group errgroup.Group
	var judged atomic.Int64
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range *seeds / 15 {
		group.Go(func() error {
			s, err := Random(*firstSeed + n)
			if err != nil {
				return err
			}
			result, err := Run(withLateReports(withClosings(s)))
			if err != nil {
				return err
			}
			for _, step := range result.Steps {
				for _, p := range step.Producers {
					if slices.ContainsFunc(p.Censuses, func(c ranking.Census) bool { return c.Late.Vocabulary != "" }) {
						judged.Add(1)
					}
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if *seeds >= 60 && judged.Load() == 0 {
		t.Error("no census has gained a report")
	}
}
