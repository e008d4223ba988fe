package clock

import (
	"cmp"
	"slices"
)

// maxEntries bounds a timeline's spans, and its gaps, so that both fit a log's saved state after any number of boots.
const maxEntries = 2048

// fold makes one entry of the oldest. Their reports get the latest of their stamps, which is never too early.
// That would move the cuts among them, so those become a gap, and are refused.
func (t *Timeline) fold() {
	if excess := len(t.Spans) - maxEntries; excess > 0 {
		one := Span{After: t.Spans[0].After}
		for _, s := range t.Spans[:excess+1] {
			if trimmedAway := s.Through <= s.After; !trimmedAway {
				one.After, one.Through, one.Max = min(one.After, s.After), s.Through, max(s.Max, s.CountsFrom)
			}
		}
		one.Min, one.CountsFrom = one.Max, one.Max
		first := t.Spans[0].Min
		t.Spans = slices.Concat([]Span{one}, t.Spans[excess+1:])
		t.addGap(max(first-1, 0), t.StampOf(one.Through, 0))
	}
	if excess := len(t.Gaps) - maxEntries; excess > 0 {
		gaps := slices.SortedFunc(slices.Values(t.Gaps), func(a, b Gap) int { return cmp.Compare(a.Through, b.Through) })
		for _, g := range gaps[:excess] {
			gaps[excess].After = min(gaps[excess].After, g.After)
		}
		t.Gaps = gaps[excess:]
	}
}
