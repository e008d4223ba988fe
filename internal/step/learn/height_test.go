package learn

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/step/catalog"
)

// Each epoch's few reports match the last one's entry, by its name or by a related kind.
func TestAnIDKeepsTheKindAndGroundOfItsHeight(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		w := newWorld(t, rapid.Uint64().Draw(rt, "seed"))
		w.tell(crowd{n: 60, text: "flooding at Cypress School", at: at(0, 0), scatterM: 30}).review()
		w.rank()
		var eastM int64
		for range rapid.IntRange(1, 10).Draw(rt, "epochs") {
			eastM += rapid.SampledFrom([]int64{0, 200, 3000, 5000}).Draw(rt, "step")
			text := rapid.SampledFrom([]string{"flooding", "road blocked", "flooding|road blocked|road closed|the road is blocked"}).Draw(rt, "trouble")
			w.tell(crowd{n: rapid.IntRange(1, 20).Draw(rt, "reports"), text: text, tags: []string{"Cypress School"}, at: at(eastM, 0), scatterM: 30}).review()
			w.rank()
			if e := w.catalog.Find(1); e != nil && (e.Kind != "flood" || !catalog.Outline(e.Shape).Holds(origin, 2500)) {
				rt.Fatalf("the flood has become %s at %v", e.Kind, e.Shape)
			}
		}
	})
}

func TestAnotherTroubleOnAWaningEventsGroundGetsItsOwnID(t *testing.T) {
	w := newWorld(t, 1)
	w.tell(crowd{event: "flood", n: 200, text: "flooding at Cypress School", at: at(0, 0), scatterM: 30}).wantReview()
	w.tell(crowd{event: "road", n: 12, text: "road blocked at Cypress School", at: at(0, 0), scatterM: 30})
	for range 3 {
		w.review()
		w.rank()
	}
	if w.wantIDs(ids{"road": 2}); slices.ContainsFunc(w.catalog.Events, func(e catalog.Event) bool { return e.ID == 1 && e.Kind != "flood" }) {
		t.Errorf("the catalog is %+v", w.catalog.Events)
	}
}
