package packed

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestEveryVersionOfAListAgreesWithASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list List[string]
		var model []string
		var versions []List[string]
		for range rapid.IntRange(1, 8).Draw(t, "appends") {
			for range rapid.SampledFrom([]int{0, 1, chunkItems - 1, chunkItems, 300}).Draw(t, "items") {
				item := fmt.Sprint(`<"é`, len(model)%500)
				list, model = list.Append(item), append(model, item)
			}
			if rapid.Bool().Draw(t, "stored") {
				list = Of[string](list.Chunks())
			}
			if list.Len() != len(model) {
				t.Fatalf("it has %d items, want %d", list.Len(), len(model))
			}
			versions = append(versions, list, list.Through(rapid.IntRange(0, len(model)).Draw(t, "through")))
		}
		for _, v := range versions {
			want, from := model[:v.Len()], rapid.IntRange(0, v.Len()).Draw(t, "from")
			if !slices.Equal(v.From(from), want[from:]) || from < len(want) && v.At(from) != want[from] {
				t.Fatalf("the items from %d of %d differ", from, len(want))
			}
			sought := fmt.Sprint(`<"é`, from%500)
			isOther := func(item string) bool { return item != sought }
			if !slices.Equal(slices.DeleteFunc(v.Mentioning(sought), isOther), slices.DeleteFunc(slices.Clone(want), isOther)) {
				t.Fatalf("%s is not found as often as it is there", sought)
			}
		}
	})
}
