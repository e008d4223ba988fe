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

func TestALeaderKeepsNoSecondCopyOfTheRegister(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	var own *catalog.Register
	for epoch, records := range []int{20_000, 5} {
		learn := lt.Next(l, int64(10+epoch))
		learn.Step.Type, learn.Step.Revision, learn.Ranking = ranking.Learn, 0, ranking.Ranking{}
		known := learn.State.Catalog
		for i := range records {
			known.Retired = append(known.Retired, catalog.Record{ID: catalog.ID(2 + own.Len() + i), Into: 1})
		}
		known.Register = own.With(known.Retired)
		lt.Commit(t, l, learn)
		shared := l.Sharing(learn.State)
		_, head, _ := l.Head()
		if own = shared.Catalog.Register; own.Duplicates(head.Catalog.Register) || own.Len() != known.Register.Len() || (shared == learn.State) != (records == 5) {
			t.Errorf("after %d records, it has %d, and the same state: %t", records, own.Len(), shared == learn.State)
		}
	}
}
