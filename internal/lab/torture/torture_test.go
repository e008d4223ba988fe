package torture

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"crest/internal/lab/bench/wallclock/wallclocktest"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster/clustertest"
)

// A short run, with so much slack that only a wrong answer or a failure to
// recover can fail it, however busy the machine is.
func TestShortRun(t *testing.T) {
	takeTurn(t)
	spec := Cluster{
		Crest: clustertest.Build(t), Dir: t.TempDir(), Hubs: 1, Cloudlets: 3, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill", "cut", "pause", "empty", "hub-kill"},
	}
	record, verdict := mustKeep(t, spec, Load{Seed: 1, For: 8 * time.Second, Rate: 60, Skew: 2 * time.Second, Slack: 5 * time.Minute})
	if verdict.Recomputed < 8 || verdict.Partial == 0 || verdict.Calls == 0 || verdict.Answers == 0 || len(record.Faults) < 3 {
		t.Error("want a run with faults and partial rankings")
	}
}

// TestEveryKindOfFault has the same slack, three hubs, mirrors and splits.
func TestEveryKindOfFault(t *testing.T) {
	takeTurn(t)
	spec := Cluster{
		Crest: wallclocktest.Build(t), Dir: t.TempDir(), Hubs: 3, Cloudlets: 5, Mirrors: 2, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: FaultKinds(), Once: true,
	}
	load := Load{Seed: 1, For: 30 * time.Second, Rate: 40, Denials: 0.04, Splits: true, Skew: 2 * time.Second, Slack: 5 * time.Minute}
	record, verdict := mustKeep(t, spec, load)
	for _, kind := range FaultKinds() {
		if !slices.ContainsFunc(record.Faults, func(f history.Fault) bool { return f.Kind == kind }) {
			t.Errorf("the fault %s did not come up", kind)
		}
	}
	if verdict.Recomputed < 30 || verdict.Revisions == 0 || verdict.Splits == 0 || verdict.Moved == 0 || verdict.Answers == 0 || verdict.Corrections == 0 || verdict.LaterWords == 0 || verdict.Views == 0 || len(record.Restores) == 0 {
		t.Error("want a run with revisions, splits, moves, corrections, callers' later words, lists of calls, rankings on demand and a restore")
	}
}

// TestDistrictsUnderFaults has the same slack.
func TestDistrictsUnderFaults(t *testing.T) {
	takeTurn(t)
	spec := Cluster{
		Crest: clustertest.Build(t), Dir: t.TempDir(), Hubs: 1, Cloudlets: 4, Epoch: time.Second, RoundTrip: 20 * time.Millisecond, Window: "4", K: 5,
		Faults: []string{"kill", "cut", "pause", "hub-kill", "cut-and-load"}, Once: true,
	}
	load := Load{Seed: 1, For: 12 * time.Second, Rate: 40, Denials: 0.04, Districts: true, Skew: 2 * time.Second, Slack: 5 * time.Minute}
	_, verdict := mustKeep(t, spec, load)
	if verdict.Recomputed < 8 || verdict.Districts < 32 {
		t.Error("want a run with districts' rankings")
	}
}

// turns lets two clusters run at a time. More would fall behind their epochs on a package's share of the cores.
var turns = make(chan struct{}, 2)

func takeTurn(t *testing.T) {
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
}

// mustKeep runs a torture, and requires that each promise within its reach was both tested and kept.
func mustKeep(t *testing.T, spec Cluster, load Load) (*history.Record, history.Verdict) {
	t.Helper()
	load.Progress = t.Output()
	record, err := Run(t.Context(), spec, load)
	if err != nil {
		t.Fatal(err)
	}
	verdict := judgeSaved(t, record)
	if why := record.Void(); why != "" {
		t.Log(why)
		record.Jump = 0 // It may explain a failure, but excuses none.
	}
	if err := verdict.Err(record); err != nil {
		t.Error(err)
	}
	if 10*verdict.Recomputed < 9*verdict.Rankings {
		t.Errorf("only %d of %d rankings were recomputed", verdict.Recomputed, verdict.Rankings)
	}
	return record, verdict
}

// judgeSaved judges a record as it comes back from a file.
func judgeSaved(t *testing.T, record *history.Record) history.Verdict {
	t.Helper()
	path := filepath.Join(t.ArtifactDir(), "record.json") // -artifacts keeps it
	if err := record.Write(path); err != nil {
		t.Fatal(err)
	}
	record, err := history.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	verdict := history.Judge(record)
	verdict.Print(t.Output(), record)
	return verdict
}
