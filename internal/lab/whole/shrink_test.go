package whole

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestShrinkKeepsExactlyTheFaultsThatAFailureNeeds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var faults, needed []int
		for n := range rapid.IntRange(0, 30).Draw(t, "faults") {
			if faults = append(faults, n+1); rapid.IntRange(0, 5).Draw(t, "needed") == 0 {
				needed = append(needed, n+1)
			}
		}
		got := Shrink(faults, func(some []int) bool {
			return some != nil && !slices.ContainsFunc(needed, func(n int) bool { return !slices.Contains(some, n) })
		})
		if !slices.Equal(got, needed) {
			t.Fatalf("got %v, want %v", got, needed)
		}
	})
}
