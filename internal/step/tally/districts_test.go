package tally

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// A district's bounds rest on this, even if no vote that was drawn stands for another.
func TestASampleThatLacksAVoteShowsItsFloor(t *testing.T) {
	q := Query{At: Final, Stride: 1, Unmatched: twoEvents(t)}
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		all, _ := w.Sample(q, len(w.Votes))
		for limit := range len(all) + 1 {
			some, _ := w.Sample(q, limit)
			isWhole := slices.EqualFunc(all, some, func(a, b Drawn) bool { return a.Seq == b.Seq })
			if floor := FloorOf(some); len(some) > 0 && isWhole != (floor == 1) {
				t.Fatalf("%d votes of %d show a floor of %d", len(some), len(all), floor)
			}
		}
	})
}
