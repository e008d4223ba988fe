package sim

import (
	"flag"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"crest/internal/model/ranking"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed to simulate")
	seeds     = flag.Uint64("seeds", 300, "how many seeds to simulate")
)

func runRandom(seed uint64) (*Result, error) {
	scenario, err := Random(seed)
	if err != nil {
		return nil, err
	}
	return Run(scenario)
}

// Run holds every ranking to the centralized computation. This test gives it
// the seeds, and makes sure that they reach the hard cases.
func TestRoundsEqualStep(t *testing.T) {
	var mu sync.Mutex
	seen := map[string]int{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range *seeds {
		group.Go(func() error {
			result, err := runRandom(*firstSeed + n)
			if err != nil {
				t.Errorf("%v\nreplay it with -first-seed %d -seeds 1", err, *firstSeed+n)
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			countCases(seen, result)
			return nil
		})
	}
	if group.Wait() != nil {
		return
	}
	t.Log(seen)
	for name, count := range seen {
		if count == 0 && *seeds >= 300 {
			t.Errorf("no seed gave a ranking with the case %q", name)
		}
	}
}

func countCases(seen map[string]int, result *Result) {
	for name, happened := range map[string]func(Answer) bool{
		"on demand":         func(a Answer) bool { return len(a.Events) > 0 },
		"partial on demand": func(a Answer) bool { return len(a.Events) > 0 && !a.Complete },
		"found on demand": func(a Answer) bool {
			return slices.ContainsFunc(a.Events, func(e ranking.Event) bool { return e.ID[0] == 'Q' })
		},
	} {
		if seen[name] += 0; slices.ContainsFunc(result.Answers, happened) {
			seen[name]++
		}
	}
	seen["parts of the catalog"] += result.Parts
	var highest int64
	for n, p := range result.Published {
		wasQuiet := result.Published[max(n-1, 0)].Quiet
		tied := false
		for i := 1; i < len(p.Events); i++ {
			tied = tied || p.Events[i].Score == p.Events[i-1].Score
		}
		for name, happened := range map[string]bool{
			"any": true, "move": len(p.Moved) > 0, "move in a revision": len(p.Moved) > 0 && p.Revision > 1, "unknown moves": len(p.MovedWithout) > 0,
			"tie": tied, "partial": !p.Complete, "revision": p.Revision > 1, "late": p.Revision == 1 && p.Epoch < highest,
			"quiet beside busy": 0 < p.Quiet && p.Quiet < len(p.Producers), "turned quiet": p.Complete && p.Quiet > wasQuiet, "turned busy": p.Complete && p.Quiet < wasQuiet,
			"quiet move": p.Quiet == len(p.Producers) && len(p.Moved) > 0, "quiet revision": p.Quiet == len(p.Producers) && p.Epoch < highest,
			"pull": p.Effort.Pulled > 0, "many rounds": p.Effort.Rounds > 3, "restart": p.Effort.Restarts > 0, "change": len(p.Changes) > 0,
			"clock": slices.ContainsFunc(p.Missing, func(m ranking.Missing) bool { return m.Reason == ranking.Clock }),
		} {
			if seen[name] += 0; happened {
				seen[name]++
			}
		}
		highest = max(highest, p.Epoch)
	}
}

func TestASeedReplays(t *testing.T) {
	for seed := range uint64(10) {
		first, err := runRandom(seed)
		if err != nil {
			t.Fatal(err)
		}
		second, err := runRandom(seed)
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(first.Published, second.Published) + cmp.Diff(first.Traffic, second.Traffic) + cmp.Diff(first.Transcript, second.Transcript); diff != "" {
			t.Fatalf("seed %d ran differently:\n%s", seed, diff)
		}
	}
}

// In these seeds every step takes longer than an epoch, so the hub skips most
// epochs, and must publish them late as fast as it skips them.
func TestSkippedEpochsDoNotPileUp(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7901, 8361, 35625, 60222} {
		if _, err := runRandom(seed); err != nil {
			t.Error(err)
		}
	}
}
