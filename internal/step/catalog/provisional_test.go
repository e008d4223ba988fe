package catalog

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

func FuzzParseID(f *testing.F) {
	for _, text := range []string{"E-142", "P-K3M9Q2AB-5", "P-k3m9q2ab-5", "P-VVVVVVVV-1048575", "P-0-1", "P--", "E-1152921504606846977"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil && (id.String() != text || id.Provisional() != strings.HasPrefix(text, "P-")) {
			t.Errorf("%q is read as %v", text, id)
		}
	})
}

func TestACloudletMakesTheSameViewAgainFromTheOneThatItHolds(t *testing.T) {
	r := rules.Default()
	names := []string{Other}
	for _, k := range r.Lexicon.Kinds {
		names = append(names, k.Name)
	}
	rapid.Check(t, func(t *rapid.T) {
		c := &Catalog{}
		for n := range rapid.IntRange(0, 6).Draw(t, "events") {
			if c.LastID++; n == 3 {
				c.LastID = Series(rapid.Uint64().Draw(t, "series")) + 1
			}
			if id, err := ParseID(c.LastID.String()); id != c.LastID || err != nil {
				t.Fatalf("%v is read as %v: %v", c.LastID, id, err)
			}
			c.Events = append(c.Events, Event{
				ID: c.LastID, Kind: rapid.SampledFrom(names).Draw(t, "kind"), Also: rapid.SliceOfN(rapid.SampledFrom(names), 0, 3).Draw(t, "also"),
				Shape: []Disc{{geo.FromDegrees(29, -90+float64(n)), rapid.Int64Range(1, 900).Draw(t, "radius")}},
				Names: []Name{{Key: rapid.StringMatching("[a-z]{3}").Draw(t, "name"), Text: "Text"}},
			})
		}
		sent := c.View(r).Entries()
		held, err := ParseView(sent)
		if err != nil || !slices.Equal(held.Catalog(r).View(r).Entries(), sent) {
			t.Fatalf("%+v has become %+v: %v", c, held.Catalog(r), err)
		}
	})
}
