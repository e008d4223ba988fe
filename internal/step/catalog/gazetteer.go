package catalog

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// Gazetteer looks up the places of one vocabulary without a scan.
type Gazetteer struct {
	places *rules.Gazetteer
	// byLat holds the file's places by rising latitude, each as that above its number.
	byLat []int64
}

// GazetteerOf returns a vocabulary's gazetteer. Only the first call for a file takes time.
var GazetteerOf = rules.Derive(func(r *rules.Rules) *Gazetteer {
	return &Gazetteer{r.Gazetteer(), latitudesOf(r.Vocabulary().Unruled())}
})

var latitudesOf = rules.Derive(func(r *rules.Rules) []int64 {
	g := r.Gazetteer()
	keys := make([]int64, g.Len())
	for n := range keys {
		keys[n] = int64(g.At(n).Lat)<<32 | int64(n)
	}
	slices.Sort(keys)
	return keys
})

// Named returns the places with a name.
func (g *Gazetteer) Named(name string) (places []rules.Place) {
	for n := range g.places.Named(name) {
		places = append(places, g.places.Place(n))
	}
	return places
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
	best, least := -1, withinM
	try := func(n int) {
		if metres := p.Distance(g.places.At(n)); metres < least || metres == least && best >= 0 && g.places.Compare(n, best) < 0 {
			best, least = n, metres
		}
	}
	for _, n := range g.places.Ruled() {
		try(n)
	}
	// Go north and south in turn, until latitude alone is too far. A unit of it is over a metre.
	north, _ := slices.BinarySearch(g.byLat, int64(p.Lat)<<32)
	for south, near := north-1, true; near; north, south = north+1, south-1 {
		near = false
		for _, i := range [2]int{north, south} {
			if i < 0 || i >= len(g.byLat) {
				continue
			}
			if apart := g.byLat[i]>>32 - int64(p.Lat); max(apart, -apart) <= least {
				near = true
				try(int(int32(g.byLat[i])))
			}
		}
	}
	if best < 0 {
		return rules.Place{}, least
	}
	return g.places.Place(best), least
}

// Listed returns p as each of the listed places that it may mean.
func Listed(p *feature.Phrase) []*feature.Phrase {
	if p.ExtentM > 0 {
		return []*feature.Phrase{p}
	}
	return p.Namesakes
}
