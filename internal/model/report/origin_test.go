package report

import (
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/base/wire"
)

var anyID = rapid.Custom(func(t *rapid.T) OriginID {
	return OriginID{rapid.SampledFrom([]string{"p", "p:1"}).Draw(t, "producer"), rapid.Uint64Max(1).Draw(t, "boot"), rapid.Uint64Range(1, 9).Draw(t, "counter")}
})

func FuzzParseOriginID(f *testing.F) {
	for _, text := range []string{"p017:5d41402abc4b2a76:4182", "a:b:0000000000000001:1", "p:1:1", "p:0000000000000001:0", "::"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseOriginID(text)
		var w wire.Writer
		id.Write(&w)
		if err == nil && id.String() != text || err != nil && !id.IsZero() || ReadOriginID(wire.NewReader(w)) != id {
			t.Errorf("%q is read as %+v, %v", text, id, err)
		}
	})
}

func TestOriginsHaveOneOrderAndKeepTheirBytes(t *testing.T) {
	moments := []time.Time{{}, time.Unix(1, 0).UTC(), time.Unix(2, 0).UTC()}
	origin := rapid.Custom(func(t *rapid.T) Origin {
		at := rapid.SampledFrom(moments).Draw(t, "time")
		return Origin{ID: anyID.Draw(t, "id"), Site: rapid.Ptr(rapid.Make[Site](), true).Draw(t, "site"), Earliest: at, Latest: at}
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := origin.Draw(t, "a"), origin.Draw(t, "b"), origin.Draw(t, "c")
		if a.Compare(b) != -b.Compare(a) || a.Compare(b) < 0 && b.Compare(c) < 0 && a.Compare(c) >= 0 {
			t.Error("Compare is no order")
		}
		if a.SurelyBefore(b) && b.SurelyBefore(a) {
			t.Error("each is surely before the other")
		}
		var w wire.Writer
		if a.Write(&w); !reflect.DeepEqual(ReadOrigin(wire.NewReader(w)), a) {
			t.Error("it changes on the wire")
		}
	})
}

func TestRunsAreASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var runs Runs
		plain, bounds := map[OriginID]bool{}, Run{anyID.Draw(t, "from"), rapid.Uint64Range(1, 9).Draw(t, "count")}
		for _, id := range rapid.SliceOfN(anyID, 0, 40).Draw(t, "added") {
			runs.Add(id)
			plain[id] = true
		}
		for _, id := range rapid.SliceOfN(anyID, 40, 40).Draw(t, "asked") {
			if runs.Has(id) != plain[id] || runs.Within(bounds).Has(id) != (plain[id] && Runs{bounds}.Has(id)) {
				t.Fatalf("%v is wrong about %v", runs, id)
			}
		}
		for _, run := range runs {
			if plain[run.End()] {
				t.Fatalf("%v are not the fewest runs", runs)
			}
		}
	})
}
