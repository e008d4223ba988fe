package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
)

func retired(id ID, epoch int64) Record {
	at := geo.FromDegrees(29, -94).Move(int64(id)*7919%500_000, int64(id)*104_729%500_000)
	return Record{ID: id, Event: &Event{ID: id, Kind: "fire", FadedAt: epoch, Names: []Name{{Key: fmt.Sprint("name ", id)}}, Shape: []Disc{{at, 160}}}}
}

func TestEveryVersionOfARegisterAgreesWithAMap(t *testing.T) {
	const ids = 3000
	type version struct {
		register *Register
		latest   map[ID]Record
	}
	rapid.Check(t, func(t *rapid.T) {
		versions := []version{{nil, map[ID]Record{}}}
		for epoch := range rapid.Int64Range(1, 12).Draw(t, "steps") {
			// A step that is abandoned has added to the same register as the one that replaces it.
			from := versions[max(len(versions)-rapid.IntRange(1, 2).Draw(t, "back"), 0)]
			latest, first := maps.Clone(from.latest), rapid.IntRange(1, ids).Draw(t, "first")
			var records []Record
			for i := range rapid.SampledFrom([]int{0, 1, 30, 700}).Draw(t, "records") {
				record := retired(ID(first+i%500), epoch)
				if (i+int(epoch))%3 == 0 {
					record = Record{ID: record.ID, Into: ID(i % 2)}
				}
				records, latest[record.ID] = append(records, record), record
			}
			grown := from.register.With(records)
			if blocks, _ := grown.Blocks(); epoch%2 == 1 {
				grown = (*Register)(nil).From(blocks).From(blocks[:len(blocks)/2])
			}
			if rapid.Bool().Draw(t, "rewound") {
				versions = append(versions, version{grown.Through(from.register.Len()), from.latest})
			}
			versions = append(versions, version{grown, latest})
		}
		for _, v := range versions {
			entries := 0
			for id := range ID(ids + 500) {
				want := v.latest[id]
				if got := v.register.Find(id); !reflect.DeepEqual(got, want) {
					t.Fatalf("%v is %+v, want %+v", id, got, want)
				}
				for e := range v.register.Named(fmt.Sprint("name ", id)) {
					if e != id || want.Event == nil {
						t.Fatalf("a replaced record of %v is found", id)
					}
				}
				if e := want.Event; e != nil {
					entries++
					if !slices.Contains(slices.Collect(v.register.Named(e.Names[0].Key)), id) || !slices.Contains(slices.Collect(v.register.At(e.Shape[0].Centre.Move(0, 600))), id) {
						t.Fatalf("%v is not found by its name and its place", id)
					}
				}
			}
			if known := (&Catalog{Register: v.register}).Known(2 * ids); len(known) != entries {
				t.Fatalf("%d events are known, want %d", len(known), entries)
			}
		}
	})
}

func TestACatalogOverrulesItsRegister(t *testing.T) {
	var none *Register
	c := &Catalog{
		Events: []Event{{ID: 3}, {ID: 4}}, Merged: map[ID]ID{2: 3, 6: 5},
		Register: none.With([]Record{{ID: 1, Into: 2}, retired(2, 1), {ID: 4, Into: 3}, {ID: 5, Into: 6}}),
	}
	// The last two have merged each way, as a past catalog may see it.
	for id, want := range map[ID]ID{1: 3, 4: 4, 5: 5, 6: 5} {
		if got := c.Heir(id); got != want {
			t.Errorf("the heir of %v is %v, want %v", id, got, want)
		}
	}
	if e := c.Lookup(2); e != nil {
		t.Errorf("an event that was merged away has the entry %+v", e)
	}
}

// BenchmarkRegisterOfAMonth searches one to which each of 8,640 epochs has added 50 events.
func BenchmarkRegisterOfAMonth(b *testing.B) {
	var r *Register
	for epoch := range int64(8640) {
		var records []Record
		for i := range int64(50) {
			records = append(records, retired(ID(50*epoch+i), epoch))
		}
		r = r.With(records)
	}
	e := retired(77, 0).Event
	for b.Loop() {
		if len(slices.Collect(r.Named(e.Names[0].Key))) == 0 || len(slices.Collect(r.At(e.Shape[0].Centre))) == 0 {
			b.Fatal("the event is not found")
		}
	}
}
