package ledger_test

import (
	"bytes"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

func TestTheRegisterOfIDsOutlastsARestartAndACopy(t *testing.T) {
	const epochs = 15
	dir := t.TempDir()
	l := lt.Open(t, dir)
	for id := catalog.ID(1); id <= epochs; id++ {
		learn := lt.Next(l, 10+int64(id))
		learn.Step.Type, learn.Step.Revision, learn.Ranking = ranking.Learn, 0, ranking.Ranking{}
		learn.State.Catalog.Retired = []catalog.Record{{ID: id, Event: &catalog.Event{ID: id, Kind: "fire"}}, {ID: 100 + id, Into: id}}
		lt.Commit(t, l, learn)
		lt.Commit(t, l, lt.Next(l, 10+int64(id)))
	}
	check := func(l *ledger.Ledger) {
		t.Helper()
		_, state, _ := l.Head()
		checkpoint := must(l.Checkpoint(24))
		for id := catalog.ID(1); id <= epochs; id++ {
			if state.Catalog.Lookup(id) == nil || state.Catalog.Heir(100+id) != id {
				t.Errorf("the state has lost %v", id)
			}
			if known := checkpoint.Catalog.Lookup(id) != nil; known != (id <= 12) {
				t.Errorf("the checkpoint after 12 epochs knows %v: %t", id, known)
			}
		}
	}
	check(l)
	replica := lt.Open(t, t.TempDir())
	must(0, replica.Load(bytes.NewReader(copyOf(t, l))))
	check(replica)
	l.Close()
	check(lt.Open(t, dir))
}
