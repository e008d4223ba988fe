package learn

import (
	"testing"

	"crest/internal/step/catalog"
)

// An earlier release may have left two troubles under one ID, with the owner of the kind that titled it.
func TestAnEntryOfTwoTroublesKeepsItsIDWithItsKind(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed).tell(
			crowd{event: "outage", n: 80, text: "the power is out", at: at(0, 0), squareM: 2500},
			crowd{event: "flood", n: 160, text: "our street is flooded", at: at(0, 0), squareM: 2500},
		)
		w.wantReview()
		ids, _ := w.judge()
		whole := *w.catalog.Find(ids["outage"])
		whole.Absorb(w.catalog.Find(ids["flood"]))
		whole.Height.Kinds = []string{"power", "flood"}
		w.catalog.Events = []catalog.Event{whole}
		for range 2 {
			w.rank()
			w.review()
		}
		if w.wantIDs(map[string]catalog.ID{"outage": whole.ID}); len(w.catalog.Find(whole.ID).Main) > 0 {
			t.Errorf("the outage is still %+v", w.catalog.Find(whole.ID))
		}
	}
}
