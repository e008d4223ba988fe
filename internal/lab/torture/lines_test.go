package torture

import (
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
)

func TestSharedLines(t *testing.T) {
	spec := Cluster{
		Crest: clustertest.Build(t), Dir: t.TempDir(), Hubs: 1, Cloudlets: 4, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill"}, Once: true, Shared: true,
	}
	record, err := Run(t.Context(), spec, Load{Seed: 1, For: 8 * time.Second, Rate: 60, Skew: 2 * time.Second, Slack: 5 * time.Minute, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if verdict := judgeSaved(t, record); len(verdict.Violations) > 0 || verdict.Recomputed < 8 || len(record.Faults) < 1+len(sharedKinds) {
		t.Error("want no violation, in a run with each fault of shared lines")
	}
}
