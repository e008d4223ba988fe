package guard

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// shared returns the keys that every one of the reports counts under.
func shared(d Divided, group []feature.Features) []Key {
	keys := d.Table().Keys(nil, &group[0])
	for i := range group {
		own := d.Table().Keys(nil, &group[i])
		keys = slices.DeleteFunc(keys, func(key Key) bool { return !slices.Contains(own, key) })
	}
	return keys
}

func drawGroup(t *rapid.T, span int64, kinds *rapid.Generator[uint8]) (group []feature.Features) {
	corner := geo.FromDegrees(rapid.Float64Range(-80, 80).Draw(t, "lat"), rapid.Float64Range(-179, 179).Draw(t, "lon"))
	within := rapid.Int32Range(0, int32(span))
	for range 8 {
		place := geo.Point{Lat: corner.Lat + within.Draw(t, "north"), Lon: corner.Lon + within.Draw(t, "east")}
		group = append(group, feature.Features{Source: feature.Pin, Place: place, Kind: feature.Kind(kinds.Draw(t, "kind"))})
	}
	return group
}

func TestAGroupLiesWholeUnderSomeGuard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		level := rapid.IntRange(0, len(thirds)-1).Draw(t, "level")
		kinds := rapid.SampledFrom([]*rapid.Generator[uint8]{rapid.Just[uint8](3), rapid.Uint8Range(0, 5)}).Draw(t, "kinds")
		group, coarser := drawGroup(t, int64(1)<<thirds[level], kinds), Divided{}
		for range level + 1 {
			if len(shared(coarser, group)) == 0 {
				t.Fatal("the group has no guard at a coarser size")
			}
			var keys []Key
			for i := range group {
				keys = coarser.Table().Keys(keys, &group[i])
			}
			for _, key := range keys {
				coarser[key] = true
			}
		}
		if len(shared(coarser, group)) == 0 {
			t.Fatal("the group has no guard at its own size")
		}
	})
}

func TestACompactGroupStaysGuardedHoweverMuchIsDivided(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		group, d := drawGroup(t, int64(1)<<thirds[len(thirds)-1], rapid.Just[uint8](3)), Divided{}
		for range 100 {
			report := rapid.SampledFrom(group).Draw(t, "report")
			if key := rapid.SampledFrom(d.Table().Keys(nil, &report)).Draw(t, "key"); key.Divisible() {
				d[key] = true
			}
			if len(shared(d, group)) == 0 {
				t.Fatalf("the group has no guard once %v are divided", d)
			}
		}
	})
}

func TestANameOutlivesItsCommonWord(t *testing.T) {
	named := func(name string) feature.Features {
		return feature.Features{Phrases: []*feature.Phrase{{Names: []string{name}}}}
	}
	bridge, school := named("bridge pelican"), named("pelican school")
	word := shared(nil, []feature.Features{bridge, school})
	if len(word) != 1 {
		t.Fatalf("two names with one word share the guards %v", word)
	}
	d := Divided{word[0]: true}
	if len(d.Table().Keys(nil, &bridge)) != 1 || len(shared(d, []feature.Features{bridge, school})) != 0 {
		t.Error("once the word is common, each name should have a guard of its own")
	}
}
