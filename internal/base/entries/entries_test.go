package entries

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

var sets = rapid.Map(rapid.SliceOf(rapid.StringMatching(`[ab]{0,4}(x{40})?`)), func(s []string) Set {
	slices.Sort(s)
	return slices.Compact(s)
})

func TestPatchUndoesDiff(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from, to := sets.Draw(t, "from"), sets.Draw(t, "to")
		if got, err := Patch(from, Diff(from, to)); err != nil || !slices.Equal(got, to) {
			t.Fatalf("got %q, %v", got, err)
		}
	})
}

func TestPatchNeverGivesAnotherSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from, to, other := sets.Draw(t, "from"), sets.Draw(t, "to"), sets.Draw(t, "other")
		if got, err := Patch(other, Diff(from, to)); err == nil && !slices.Equal(got, to) {
			t.Fatalf("got %q", got)
		}
	})
}

func FuzzPatch(f *testing.F) {
	from := Set{"a", "b", "bc"}
	f.Add(Diff(from, Set{"b", "bd", "bde"}))
	f.Fuzz(func(t *testing.T, diff []byte) {
		if to, err := Patch(from, diff); err == nil && len(to) > len(from)+len(diff) {
			t.Fatalf("%d bytes made %d entries", len(diff), len(to))
		}
	})
}
