package catalog

import (
	"math"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Many places share a name, and many towns too. A report from afar says which it means by giving both.

// NearbyM is how far from an event people mean it by its name, although other neighbourhoods have that too.
const NearbyM = 30_000

// isOfNeighbourhood reports whether more than one of its phrases puts f near e: its cloudlet, its position or its town.
// A report with none of these may be of any neighbourhood.
func isOfNeighbourhood(e *ViewEvent, f *feature.Features, site *geo.Point, phrase int) bool {
	isPlaced := f.Source == feature.Pin || f.Source == feature.Gazetteer && !isOneOfSeveralTowns(f.Phrases[phrase], site)
	if site == nil && !isPlaced || site != nil && distanceTo(e, *site) <= NearbyM || isPlaced && distanceTo(e, f.Place) <= NearbyM {
		return true
	}
	toTown, _ := distanceToNamedTown(e, f, phrase)
	return toTown <= AfarM
}

// distanceToNamedTown returns the metres from e to the nearest listed place that f may mean by any phrase but one, and
// whether any is a town. An event that goes by a town's name is in such a town, although the gazetteer may lack that.
func distanceToNamedTown(e *ViewEvent, f *feature.Features, except int) (least int64, isTown bool) {
	least = math.MaxInt64
	for i, p := range f.Phrases {
		if i == except {
			continue
		}
		for _, place := range Listed(p) {
			least, isTown = min(least, distanceTo(e, place.At)), isTown || IsTown(place)
		}
		if least > AfarM && len(p.Namesakes) > 0 && slices.ContainsFunc(e.Names, func(n Name) bool { return n.Key == p.Names[0] && n.Around }) {
			least = AfarM
		}
	}
	return least, isTown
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

// EarshotM is how far from a trouble people may tell of it. Places beyond that have no bearing on what they mean.
const EarshotM = 300_000

// isOneOfSeveralTowns reports whether several listed towns within earshot of site, which may be nil, have p's name.
func isOneOfSeveralTowns(p *feature.Phrase, site *geo.Point) bool {
	near := 0
	for _, town := range p.Namesakes {
		if IsTown(town) && (site == nil || site.DistanceSquared(town.At) <= EarshotM*EarshotM) {
			near++
		}
	}
	return near > 1
}
