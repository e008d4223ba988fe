package message

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/entries"
	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
	"crest/internal/step/catalog"
)

func TestAMixedChangeMakesAnySet(t *testing.T) {
	entry := rapid.Custom(func(t *rapid.T) string {
		bytes := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 6, ' ', 'a', 0x80, 0x86, 0xff}), 0, 12)
		return rapid.SampledFrom([]string{"c", "d", "g"}).Draw(t, "tag") + string(bytes.Draw(t, "rest"))
	})
	rapid.Check(t, func(t *rapid.T) {
		var from, to entries.Set
		for _, e := range slices.Sorted(slices.Values(rapid.SliceOfDistinct(entry, rapid.ID).Draw(t, "entries"))) {
			in := rapid.IntRange(1, 3).Draw(t, "in")
			if in&1 != 0 {
				from = append(from, e)
			}
			if in&2 != 0 {
				to = append(to, e)
			}
		}
		got, err := (&Update{packed: mixChange(from, to, entries.Added(from, to))}).Apply(from)
		if err != nil || !slices.Equal(got, to) {
			t.Fatalf("got %q, %v", got, err)
		}
	})
}

// madeUpScheme has the events from one ID to another. Each is the same in every scheme.
func madeUpScheme(first, last catalog.ID) (set entries.Set) {
	var view catalog.View
	for id := first; id <= last; id++ {
		random := rand.New(rand.NewPCG(uint64(id), 0))
		name := fmt.Sprint([]string{"bridge", "school", "street"}[random.IntN(3)], " ", []string{"pelican", "cypress", "lafitte", "magnolia"}[random.IntN(4)])
		view.Events = append(view.Events, catalog.ViewEvent{
			ID: id, Weight: 1, Kind: 3, Kinds: 1 << 3, LogScore: random.Int64N(8), Names: []catalog.Name{{Key: name}},
			Shape: []catalog.Disc{{Centre: geo.FromDegrees(29+random.Float64(), -90+random.Float64()), RadiusM: 160}},
		})
	}
	for _, entry := range view.Entries() {
		set = append(set, "c"+entry)
	}
	return set
}

func TestAChangeOfTheCatalogTakesHalfOfWhatDeflateDoes(t *testing.T) {
	from, to := madeUpScheme(1, 500), madeUpScheme(50, 600)
	update := NewUpdate(from, to)
	if deflated := len(pack(entries.Diff(from, to))); 2*update.Size() > deflated {
		t.Errorf("it takes %d bytes, and deflated %d", update.Size(), deflated)
	}
	if got, err := update.Apply(from); err != nil || !slices.Equal(got, to) {
		t.Errorf("it gave %d entries, %v", len(got), err)
	}
	if _, err := update.Apply(madeUpScheme(2, 500)); err == nil {
		t.Error("it was applied to another set")
	}
}

func FuzzMixedChange(f *testing.F) {
	from, to := madeUpScheme(1, 10), madeUpScheme(3, 14)
	f.Add(mixChange(from, to, entries.Added(from, to))[1:])
	f.Add([]byte("12345678\xff\xff\x0f\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := applyMixed(from, data); err == nil && !slices.Equal(got, to) {
			t.Errorf("it gave %q", got)
		}
	})
}
