package rounds

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/step"
)

// restoredLedger owes no lost epoch a ranking.
type restoredLedger struct{ Ledger }

func (restoredLedger) Missed() []int64 { return nil }

// The rankings up to epoch 9 are lost, and the witness's trace is a ranking behind, so reports are owed for epoch 8.
func TestAfterARestoreNoRankingComesBeforeTheOneWithThePendingAnnouncements(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.reportAt("p1", 85*time.Second)
	f.runUntil(31 * time.Second)
	steps, kept, _ := f.ledger.Head()
	state := step.Reincarnate(kept, ranking.Incarnation{Epoch: f.epoch(9)})
	state.Pending = append(state.Pending, ranking.Change{Type: ranking.Merge, From: []string{"E-1", "E-2"}, To: []string{"E-1"}})
	owing := f.ledger.Marks()["p1"]
	owing.Gaps = []ranking.Gap{{After: 0, Through: 1, Epoch: f.epoch(8)}}
	f.ledger.Commit(&ranking.Step{Type: ranking.Learn, Index: steps, Epoch: f.epoch(2)}, state, nil, nil, map[string]ranking.Mark{"p1": owing})
	f.published, f.config.Ledger = nil, restoredLedger{f.ledger}
	f.succeed(101 * time.Second)
	f.call("p0")
	f.call("p1")
	f.runUntil(131 * time.Second)

	first := f.published[0]
	if !slices.ContainsFunc(first.Changes, func(c ranking.Change) bool { return c.Type == ranking.Merge }) {
		t.Errorf("the first ranking is of epoch %d, and announces %v", first.Epoch-f.epoch(0), first.Changes)
	}
	if owed := f.ledger.Marks()["p1"].Gaps; len(owed) > 0 {
		t.Errorf("%v is still owed", owed)
	}
}
