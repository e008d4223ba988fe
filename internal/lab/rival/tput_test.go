package rival

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/step"
	"crest/internal/step/catalog"
)

func TestTPUTEqualsCounting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.OneOf(rapid.Uint64Range(0, 20), rapid.Uint64Range(firstGuard, firstGuard+20))
		scores := rapid.Uint64Range(1, rapid.SampledFrom([]uint64{1, 4, 1000}).Draw(t, "highest"))
		var local []sums
		totals := sums{}
		for _, s := range rapid.SliceOfN(rapid.MapOf(keys, scores), 1, 8).Draw(t, "cloudlets") {
			local = append(local, s)
			totals.add(s)
		}
		k := rapid.IntRange(1, 6).Draw(t, "k")
		districts := step.Quota{Districts: 3, K: rapid.IntRange(1, 3).Draw(t, "districts' k")}
		if rapid.Bool().Draw(t, "has districts") {
			districts.Homes = rapid.SliceOfN(rapid.SampledFrom([]int{catalog.NoHome, 0, 1, 2}), 21, 21).Draw(t, "homes")
		}

		run := runTPUT(local, 21, k, districts, rapid.SampledFrom(alphas).Draw(t, "alpha"))
		if run.err != nil || !slices.Equal(run.lower.top(k), totals.top(k)) || !maps.Equal(run.lower.heavyGuards(k), totals.heavyGuards(k)) {
			t.Fatalf("got %v, %v; want the top of %v", run.lower, run.err, totals)
		}
		ranked := totals.top(k)
		for d, own := range totals.byDistrict(districts) {
			if ranked = append(ranked, own.top(districts.K)...); !slices.Equal(run.lower.byDistrict(districts)[d].top(districts.K), own.top(districts.K)) {
				t.Fatalf("got %v; want the top of %v in district %d", run.lower, own, d)
			}
		}
		for _, event := range ranked {
			if run.lower[event] != totals[event] {
				t.Fatalf("event %d has %d, not %d", event, run.lower[event], totals[event])
			}
		}
	})
}

// A TPUT that bounds too loosely is still exact, so its answers cannot show it.
func TestTPUTAsksOnlyForWhatCouldMatter(t *testing.T) {
	// Phase 1 gives a threshold of 100, and so a floor of 34.
	local := []sums{
		{0: 100, 1: 40, 2: 33},
		{0: 10, 1: 33, 3: 60},
		{0: 39, 4: 40, firstGuard: 34},
	}
	run := runTPUT(local, 5, 1, step.Quota{}, 100)
	// Event 0 then has 139, and no other key can pass 60 + 2×33.
	want := sums{0: 149, 1: 40, 3: 60, 4: 40, firstGuard: 34}
	if !maps.Equal(run.lower, want) || run.script.pulled != 1 || len(run.script.rounds) != 3 {
		t.Errorf("it heard %v in %d rounds, and pulled %d", run.lower, len(run.script.rounds), run.script.pulled)
	}
}
