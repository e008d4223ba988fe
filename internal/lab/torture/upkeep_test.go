package torture

import (
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
)

// TestEveryHubIsReplacedAndTheFleetUpgradedUnderLoad has the slack of TestShortRun. The two builds have no protocol in common but the base.
func TestEveryHubIsReplacedAndTheFleetUpgradedUnderLoad(t *testing.T) {
	takeTurn(t)
	spec := Cluster{
		Crest: clustertest.BuildRelease(t, "v1", 101), Next: clustertest.BuildRelease(t, "v2", 102), Dir: t.TempDir(),
		Hubs: 3, Cloudlets: 4, Mirrors: 1, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill", "cut", "loss", "hub-kill"}, Once: true,
	}
	record, verdict := mustKeep(t, spec, Load{Seed: 1, For: 20 * time.Second, Rate: 30, Skew: 2 * time.Second, Slack: 5 * time.Minute})
	done := map[string]int{}
	for _, f := range record.Faults {
		done[f.Kind]++
	}
	if done["hub-replace"] != 3 || done["upgrade"] != 1 || verdict.Recomputed < 20 || verdict.Calls == 0 || len(record.Restores) > 0 {
		t.Errorf("want three hubs replaced and an upgrade, with rankings and calls; the faults were %v", done)
	}
}
