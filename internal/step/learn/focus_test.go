package learn

import (
	"reflect"
	"testing"

	"crest/internal/step/guard"
)

func TestGrowUnderHeavyGuards(t *testing.T) {
	city := []crowd{
		{event: "bridge", n: 300, text: bridge.text, at: at(0, 0), scatterM: 30},
		{event: "neighbour", n: 200, text: "fire at Heron Market", at: at(5400, 0), scatterM: 30},
		{event: "?", n: 4000, text: troubles, at: at(0, 0), squareM: 30_000},
	}
	w := newWorld(t, 1)
	w.stride = 50
	w.tell(city...).wantReview()
	before := w.catalog

	w.tell(append(city, crowd{event: "sudden", n: 100, text: "fire at Cypress School|fire", at: at(5000, 0), scatterM: 30})...)
	in := w.input()
	sudden := in.Evidence[len(in.Evidence)-2]
	in.Heavy = filter(guard.Windows(sudden.Place, sudden.Kind), func(key guard.Key) bool { return !key.Divisible() })
	if evidence, _ := narrowed(before, in); 2*len(evidence) > len(in.Evidence) {
		t.Errorf("it looks at %d of %d items", len(evidence), len(in.Evidence))
	}
	w.catalog = Grow(before, in)
	w.wantIDs(nil)
	if n := len(before.Events); len(w.catalog.Events) != n+1 || !reflect.DeepEqual(w.catalog.Events[:n], before.Events) {
		t.Errorf("from %+v\nit made %+v", before.Events, w.catalog.Events)
	}
}
