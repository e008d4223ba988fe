package ledger_test

import (
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// Readers ask these of each event or call that they list.
func TestAQuestionAboutOneEventCostsNothingForEachOldRuling(t *testing.T) {
	const old = 2500
	l := lt.Open(t, t.TempDir())
	e := lt.Next(l, lt.Epoch, "fire")
	for id := range catalog.ID(old) {
		e.State.Catalog.Orders = append(e.State.Catalog.Orders, catalog.Order{Seq: uint64(id + 1), Action: rules.Resolve, Events: []catalog.ID{id + 1}, LastID: old})
	}
	e.State.Catalog.LastID = old
	lt.Commit(t, l, e)
	allocations := testing.AllocsPerRun(10, func() {
		known, inForce := l.Catalog()
		id, _ := known.Resolve(1)
		closing, _ := known.Closing(id)
		if _, isKnown := known.Describe(id, inForce); !isKnown || closing.Seq != 1 || l.Force().Lapsed[1] || l.Homes()("E-1") != "" {
			t.Fatalf("E-1 is %v, and is closed by %+v", id, closing)
		}
	})
	if allocations > old/10 {
		t.Errorf("it takes %.0f allocations", allocations)
	}
}
