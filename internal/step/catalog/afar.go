package catalog

import (
	"math"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Many places share a name, and many towns too. A report from afar says which it means by giving both.

// nearbyM is how far from an event people mean it by its name, although other neighbourhoods have that too.
const nearbyM = 30_000

// isOfNeighbourhood reports whether more than one of its phrases puts f near e: its cloudlet, its position or its town.
// A report with none of these may be of any neighbourhood.
func isOfNeighbourhood(e *ViewEvent, f *feature.Features, site *geo.Point, phrase int) bool {
	isPlaced := f.Source == feature.Pin || f.Source == feature.Gazetteer && !isOneOfSeveralTowns(f.Phrases[phrase])
	if site == nil && !isPlaced || site != nil && distanceTo(e, *site) <= nearbyM || isPlaced && distanceTo(e, f.Place) <= nearbyM {
		return true
	}
	toTown, _ := distanceToNamedTown(e, f, phrase)
	return toTown <= AfarM
}

// distanceToNamedTown returns the metres from e to the nearest listed town that f may mean by any phrase but one.
func distanceToNamedTown(e *ViewEvent, f *feature.Features, except int) (least int64, found bool) {
	least = math.MaxInt64
	for i, p := range f.Phrases {
		for _, town := range Listed(p) {
			if i != except && IsTown(town) {
				least, found = min(least, distanceTo(e, town.At)), true
			}
		}
	}
	return least, found
}

// namesTownAt reports whether f gives a listed town that lies around p.
func namesTownAt(f *feature.Features, p geo.Point) bool {
	return slices.ContainsFunc(f.Phrases, func(phrase *feature.Phrase) bool {
		return slices.ContainsFunc(Listed(phrase), func(town *feature.Phrase) bool { return IsTown(town) && town.At.Distance(p) <= AfarM })
	})
}

// writesFromAfar reports whether f gives e's town, from a pin in another.
func writesFromAfar(e *ViewEvent, f *feature.Features) bool {
	toTown, _ := distanceToNamedTown(e, f, 0)
	return toTown <= AfarM && !f.Meant && !namesTownAt(f, f.Place)
}

func isOneOfSeveralTowns(p *feature.Phrase) bool {
	return len(p.Namesakes) > 0 && IsTown(p.Namesakes[0])
}
