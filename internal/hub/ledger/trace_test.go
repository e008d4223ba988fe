package ledger_test

import (
	"bytes"
	"testing"
	"time"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestTheLostRankingsOutlastRestoresWithNoRankingBetween(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	backup := copyOf(t, l)
	lt.Commit(t, l, lt.Next(l, 11, "a"))
	if l.LatestIsReplaced() {
		t.Error("the latest ranking is replaced without a restore")
	}
	for i := range 3 {
		restored := lt.Open(t, t.TempDir())
		must(0, restored.Load(bytes.NewReader(backup)))
		must(0, restored.Resume(l.Reach(), l.Trace(), lt.During(12)))
		if l = restored; !l.LatestIsReplaced() {
			t.Errorf("after restore %d, epoch 10 passes for the latest", i)
		}
		if i == 1 {
			backup = copyOf(t, l) // This one knows of the lost ranking already.
		}
	}
	lt.Commit(t, l, lt.Next(l, 12, "a"))
	if got := l.Superseded(l.Latest(), time.Time{}); len(got) != 2 || got[1].Epoch != 11 || l.LatestIsReplaced() {
		t.Errorf("epoch 12 supersedes %v, and is replaced: %v", got, l.LatestIsReplaced())
	}
}

func TestAShownEventIsNotTracedAsLateForHavingTakenInALateOne(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	e := lt.Next(l, 10, "shown", "late")
	e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: 10, Type: ranking.Belated, To: []string{"E-2"}}}
	e.State.Catalog = e.State.Catalog.Publish(func(catalog.ID) bool { return true })
	e.State.Catalog.Orders = []catalog.Order{{Seq: 1, Action: rules.Merge, Events: []catalog.ID{1, 2}}}
	lt.Commit(t, l, e)
	if got := l.Trace().RankedUntil; len(got) != 1 || got[1] != 10 {
		t.Errorf("the trace has these as shown: %v", got)
	}
}

func TestARestoreRemembersWhatALostRevisionOfItsLastEpochShowed(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	publish := func(titles ...string) {
		e := lt.Next(l, 10, titles...)
		e.State.Catalog = e.State.Catalog.Publish(func(catalog.ID) bool { return true })
		lt.Commit(t, l, e)
	}
	publish("kept")
	backup := copyOf(t, l)
	publish("kept", "only in the revision")
	restored := lt.Open(t, t.TempDir())
	must(0, restored.Load(bytes.NewReader(backup)))
	must(0, restored.Resume(l.Reach(), l.Trace(), lt.During(12)))
	if _, state, _ := restored.Head(); len(state.RankedUntil) != 1 || state.RankedUntil[2] != 10 {
		t.Errorf("it remembers these as shown: %v", state.RankedUntil)
	}
}
