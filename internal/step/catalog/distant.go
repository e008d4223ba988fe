package catalog

import (
	"slices"

	"crest/internal/step/feature"
)

// regionM is how far from an event a pin may be and still be in the disaster area.
const regionM = 50_000

// InRegion returns f at its distant pin if some event lies near that, and otherwise f itself.
// Events are founded out of the cloudlets' reach only where senders show the fleet's sites to be wrong.
func (m *Matcher) InRegion(f *feature.Features) *feature.Features {
	isNear := func(e ViewEvent) bool { return len(e.Shape) > 0 && distanceTo(&e, f.Distant.At) <= regionM }
	if f.Distant != nil && slices.ContainsFunc(m.events, isNear) {
		return new(f.AtDistantPin())
	}
	return f
}
