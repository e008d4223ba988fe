package calls

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/scene/scenetest"
)

func TestACopyThatIsKeptWithSinceHasEveryField(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, kept := newDraftIndex(db), map[string]Row{}
		for batch := range slices.Chunk(rapid.Permutation(scenetest.Readings(t)).Draw(t, "order"), rapid.IntRange(1, 3).Draw(t, "batch")) {
			version := x.head.Counts.Version
			x.take(entryOf(batch...))
			changes := x.since(version, &Query{States: []call.State{call.Open}, Limit: 999})
			for _, id := range changes.Gone {
				delete(kept, id)
			}
			for _, row := range changes.Rows {
				kept[row.ID] = row
			}
			whole := x.since(0, &Query{States: []call.State{call.Open}, Limit: math.MaxInt32}).Rows
			for _, want := range whole {
				if !reflect.DeepEqual(kept[want.ID], want) || len(kept) != len(whole) {
					t.Fatalf("the copy has %d of %d rows, and\n%+v in place of\n%+v", len(kept), len(whole), kept[want.ID], want)
				}
			}
		}
	})
}
