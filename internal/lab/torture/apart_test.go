package torture

import (
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
)

// TestNodesThatWorkApart has the slack of TestShortRun.
func TestNodesThatWorkApart(t *testing.T) {
	spec := Cluster{
		Crest: clustertest.Build(t), Dir: t.TempDir(), Hubs: 3, Cloudlets: 4, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill", "crash-loop", "hub-kill"}, Apart: true, Once: true,
	}
	record, err := Run(t.Context(), spec, Load{Seed: 1, For: 20 * time.Second, Rate: 30, Skew: 2 * time.Second, Slack: 5 * time.Minute, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	verdict := judgeSaved(t, record)
	for _, v := range verdict.Violations {
		t.Errorf("%s: %s", v.Promise, v.Detail)
	}
	if verdict.ProvisionalOfSeveral == 0 || len(record.DecisionsApart) == 0 || len(record.Quarrels) == 0 {
		t.Error("want a run with provisional rankings of several cloudlets, and decisions on both sides")
	}
}
