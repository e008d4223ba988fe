package clock

import "slices"

// OnlyBounds reports whether a report may have been saved long before SavedBy, since its boot never heard the hub.
func (t *Timeline) OnlyBounds(seq uint64) bool {
	return slices.ContainsFunc(t.Spans, func(s Span) bool { return s.After < seq && seq <= s.Through && s.CountsFrom != 0 })
}
