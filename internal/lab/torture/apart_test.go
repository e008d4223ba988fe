package torture

import (
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
)

// TestNodesThatWorkApart has the slack of TestShortRun.
func TestNodesThatWorkApart(t *testing.T) {
	takeTurn(t)
	spec := Cluster{
		Crest: clustertest.Build(t), Dir: t.TempDir(), Hubs: 3, Cloudlets: 4, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill", "crash-loop", "hub-kill"}, Apart: true, Once: true,
	}
	record, verdict := mustKeep(t, spec, Load{Seed: 1, For: 20 * time.Second, Rate: 30, Skew: 2 * time.Second, Slack: 5 * time.Minute})
	if verdict.ProvisionalOfSeveral == 0 || len(record.DecisionsApart) == 0 || len(record.Quarrels) == 0 {
		t.Error("want a run with provisional rankings of several cloudlets, and decisions on both sides")
	}
}

// TestDistrictsAtNodesThatWorkApart has that slack too, and loses disks.
func TestDistrictsAtNodesThatWorkApart(t *testing.T) {
	takeTurn(t)
	spec := Cluster{
		Crest: clustertest.Build(t), Dir: t.TempDir(), Hubs: 3, Cloudlets: 4, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill", "empty", "hub-empty", "restore"}, Apart: true, Once: true,
	}
	record, verdict := mustKeep(t, spec, Load{Seed: 1, For: 20 * time.Second, Rate: 30, Districts: true, Skew: 2 * time.Second, Slack: 5 * time.Minute})
	if verdict.Districts < 32 || verdict.Provisional == 0 || len(record.DecisionsApart) == 0 || len(record.Forks) == 0 || len(record.Restores) == 0 {
		t.Error("want a run with districts' rankings, work at cut-off nodes, a lost disk and a restore")
	}
}
