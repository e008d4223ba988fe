package screen

import (
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestTheBuiltInTableIsWhole(t *testing.T) {
	if len(Builtin) != Rows*Questions {
		t.Errorf("the table has %d bytes", len(Builtin))
	}
}

// The floats are the plain model of the integers.
func TestAScoreIsItsWeightsOverTheRootOfTheirNumber(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.String().Draw(t, "text")
		rows := AppendRows(nil, text)
		for question, got := range Read(text) {
			var sum float64
			for _, row := range rows {
				sum += float64(int8(Builtin[int(row)*Questions+question])) / WeightUnit
			}
			if want := Unit * sum / math.Ceil(math.Sqrt(float64(len(rows)))); math.Abs(float64(got)-want) >= 1 {
				t.Fatalf("question %d gets %d, not %v", question, got, want)
			}
		}
	})
}

func TestCapitalsAccentsHandlesAndLinksChangeNoFeature(t *testing.T) {
	want := AppendRows(nil, "se cayo el arbol en la calle 5")
	for _, text := range []string{"Se cayó el árbol en la calle 12", strings.ToUpper("se cayó el árbol en la calle 5"), "@ana se cayo el arbol, en la calle 5 https://example.org/x"} {
		if !slices.Equal(AppendRows(nil, text), want) {
			t.Errorf("%q has other features", text)
		}
	}
}
