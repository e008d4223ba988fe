package clock

import "slices"

// OnlyBounds reports whether a report may have been saved long before SavedBy, since its boot never heard the hub.
func (t *Timeline) OnlyBounds(seq uint64) bool {
	return slices.ContainsFunc(t.Spans, func(s Span) bool { return s.After < seq && seq <= s.Through && s.CountsFrom != 0 })
}

// Bounds returns the earliest and the latest moment at which a report can have been saved. Zero is no bound.
func (t *Timeline) Bounds(seq uint64, r Reading) (earliest, latest Stamp) {
	if seq > t.Stamped {
		return t.Passed(), 0
	}
	latest = t.SavedBy(seq, r)
	return t.LastPlaced(latest, 1), latest
}

// Passed returns a moment that the hub's clock is known to have passed, even without an anchor, or zero.
func (t *Timeline) Passed() Stamp { return max(t.Floor-Stamp(MaxLead), 0) }
