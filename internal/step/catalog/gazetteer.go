package catalog

import (
	"cmp"
	"slices"
	"sort"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// Gazetteer looks up the places of one vocabulary without a scan.
type Gazetteer struct {
	// places are by name, and byLat holds their positions by rising latitude.
	places []rules.Place
	byLat  []int32
}

// GazetteerOf returns a vocabulary's gazetteer. Only the first call takes time.
var GazetteerOf = rules.Derive(func(r *rules.Rules) *Gazetteer {
	g := &Gazetteer{places: r.Gazetteer()}
	keys := make([]int64, len(g.places))
	for i, p := range g.places {
		keys[i] = int64(p.At.Lat)<<32 | int64(i)
	}
	slices.Sort(keys)
	g.byLat = make([]int32, len(keys))
	for i, key := range keys {
		g.byLat[i] = int32(key)
	}
	return g
})

// Named returns the places with a name.
func (g *Gazetteer) Named(name string) []rules.Place {
	from := sort.Search(len(g.places), func(i int) bool { return g.places[i].Name >= name })
	return g.places[from:sort.Search(len(g.places), func(i int) bool { return g.places[i].Name > name })]
}

// Aliases returns those of every place with a name.
func (g *Gazetteer) Aliases(name string) (aliases []string) {
	for _, p := range g.Named(name) {
		aliases = union(aliases, p.Aliases)
	}
	return aliases
}

// nearest returns the place nearest to p and its distance, or no place if none is
// nearer than withinM. Of two as near it returns the first by name.
func (g *Gazetteer) nearest(p geo.Point, withinM int64) (rules.Place, int64) {
	best, least := int32(-1), withinM
	// Go north and south in turn, until latitude alone is too far. A unit of it is over a metre.
	north := sort.Search(len(g.byLat), func(i int) bool { return g.places[g.byLat[i]].At.Lat >= p.Lat })
	for south, near := north-1, true; near; north, south = north+1, south-1 {
		near = false
		for _, i := range [2]int{north, south} {
			if i < 0 || i >= len(g.byLat) {
				continue
			}
			if at := g.places[g.byLat[i]].At; int64(max(at.Lat-p.Lat, p.Lat-at.Lat)) <= least {
				if near = true; cmp.Or(cmp.Compare(p.Distance(at), least), cmp.Compare(g.byLat[i], best)) < 0 {
					best, least = g.byLat[i], p.Distance(at)
				}
			}
		}
	}
	if best < 0 {
		return rules.Place{}, least
	}
	return g.places[best], least
}
