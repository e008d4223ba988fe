package calls

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"crest/internal/lab/bench"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/workload/generate"
)

// Six cloudlets have the daily case's links and mean load. The benchmark checks that each call shows once, and each answer against crest rank.
func TestCallsAndAnswersComeWithinSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs clusters of real processes")
	}
	const cloudlets = 6
	w, dir := generate.Daily(), t.TempDir()
	w.Seed, w.ReportsPerHour, w.Cloudlets, w.Duration = 17, w.ReportsPerHour*cloudlets/w.Cloudlets, cloudlets, 45*time.Second
	if err := generate.Write(dir, w); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TMPDIR", t.TempDir())
	calling := bench.Options{
		Workload: dir, Crest: clustertest.Build(t), Epoch: 5 * time.Second, WorkloadEpoch: 15 * time.Second, Warmup: 1, Window: "6", K: 5,
		Burst: 1, Seed: 17, Settle: time.Minute,
	}
	asking := calling
	calling.CallShare, asking.Ask = 0.4, true
	t.Run("a device floods", func(t *testing.T) { run(t, calling, map[string]float64{"call_delay_p99_s": 5}) })
	// A ranking on demand may wait out several cuts of such short epochs, so it need only come.
	t.Run("a commander asks", func(t *testing.T) {
		run(t, asking, map[string]float64{"reports_page_median_s": 3, "on_demand_worst_s": 45})
	})
}

func run(t *testing.T, o bench.Options, limits map[string]float64) {
	t.Parallel()
	var out, progress strings.Builder
	err := bench.Run(t.Context(), o, &out, &progress)
	if t.Logf("%s%s", &progress, &out); err != nil {
		t.Fatal(err)
	}
	for name, most := range limits {
		_, rest, _ := strings.Cut(out.String(), "\n"+name+"=")
		text, _, _ := strings.Cut(rest, "\n")
		if seconds, err := strconv.ParseFloat(text, 64); err != nil || !(seconds <= most) {
			t.Errorf("%s is %q, and may be %v", name, text, most)
		}
	}
}
