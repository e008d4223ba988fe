package outbox

import (
	"slices"
	"testing"

	"crest/internal/model/homeward"
)

func TestAProvisionalEventGoesHomeAgainAfterARestore(t *testing.T) {
	b, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	home, waiting := homeward.Item{Event: &homeward.Event{ID: "P-3TFEI841-3"}}, homeward.Item{Event: &homeward.Event{ID: "P-3TFEI841-4"}}
	if err := b.Put(home, waiting); err != nil {
		t.Fatal(err)
	}
	for i, c := range []struct {
		heard homeward.Question
		owed  []uint64
	}{
		{homeward.Question{Taken: []uint64{home.Key()}}, []uint64{waiting.Key()}},
		{homeward.Question{Restored: 1}, []uint64{waiting.Key(), home.Key()}},
		{homeward.Question{Restored: 1, Taken: []uint64{waiting.Key(), home.Key()}}, nil},
	} {
		if err := b.Hear(c.heard); err != nil {
			t.Fatal(err)
		}
		if owed := b.Owed(); !slices.EqualFunc(owed, c.owed, func(it homeward.Item, key uint64) bool { return it.Key() == key }) {
			t.Errorf("after word %d it owes %d items, want %d", i, len(owed), len(c.owed))
		}
	}
}
