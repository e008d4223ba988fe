package torture

import (
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
)

func TestSharedLines(t *testing.T) {
	takeTurn(t)
	spec := Cluster{
		Crest: clustertest.Build(t), Dir: t.TempDir(), Hubs: 1, Cloudlets: 4, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill"}, Once: true, Shared: true,
	}
	record, verdict := mustKeep(t, spec, Load{Seed: 1, For: 8 * time.Second, Rate: 60, Skew: 2 * time.Second, Slack: 5 * time.Minute})
	if verdict.Recomputed < 8 || len(record.Faults) < 1+len(sharedKinds) {
		t.Error("want a run with each fault of shared lines")
	}
}

func TestDetours(t *testing.T) {
	takeTurn(t)
	spec := Cluster{
		Crest: clustertest.Build(t), Dir: t.TempDir(), Hubs: 3, Cloudlets: 4, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill", "long-cut", "leader-kill"}, Once: true, Detours: true,
	}
	record, verdict := mustKeep(t, spec, Load{Seed: 1, For: 15 * time.Second, Rate: 40, Skew: 2 * time.Second, Slack: 5 * time.Minute})
	if verdict.Recomputed < 15 || len(record.Faults) < len(spec.Faults)+len(detourKinds) {
		t.Error("want a run with each fault of detours")
	}
}
