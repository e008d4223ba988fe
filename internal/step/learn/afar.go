package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// A relative in another town sends that town's pin. One report seldom shows it, but all
// that give one name do: their other pins agree on where the place is.

// unpinAfar takes away the pins that lie far from where others agree that their name belongs.
func (s *sample) unpinAfar() {
	crowd := census{}
	s.relatives = census{}
	for _, it := range filter(s.items, showsTown) {
		crowd[censusKey{quarterCell(it), anyKind}]++
	}
	for _, n := range s.names {
		if n.class == plain {
			continue
		}
		for _, it := range s.farFromTown(n, crowd) {
			if showsTown(it) && !it.Meant && !s.pleadsAtPin(it) {
				it.takeAsHearsay()
			}
		}
	}
	s.forgetUnpinned()
}

func (it *item) sentNear(p geo.Point) bool {
	return it.Site != nil && it.Site.Distance(p) <= catalog.AfarM
}

// regionM is how far from its middle the largest town reaches.
const regionM = 50_000

func quarterCell(it *item) cell { return cellOf(it.Place, townM/4) }

// farFromTown finds where an unlisted town is, from the households that give its name alone.
// That is where the name is commonest among all pins: a city of relatives has pins for every town. It returns the pins
// that lie elsewhere, which are all if no two agree and most reports have none.
func (s *sample) farFromTown(n *name, crowd census) []*item {
	users := filter(n.items, func(it *item) bool { return s.givesAsTown(it, n) })
	pins := filter(users, showsTown)
	if len(pins) == 0 {
		return nil
	}
	own := census{}
	for _, it := range pins {
		own[censusKey{quarterCell(it), anyKind}]++
	}
	// share is in 1,024ths, and lower for few pins.
	share := func(it *item) int {
		return 1024 * (own.around(quarterCell(it), anyKind) - 1) / (crowd.around(quarterCell(it), anyKind) + solidPins)
	}
	best := slices.MaxFunc(pins, func(a, b *item) int { return share(a) - share(b) })
	home := filter(pins, func(it *item) bool { return it.Place.Distance(best.Place) <= catalog.AfarM })
	senders, _ := votes(home)
	isHeardThere := slices.ContainsFunc(users, func(it *item) bool { return it.sentNear(best.Place) })
	// Relatives live in ones and twos all over. If most pins are such, a few that agree may be theirs too.
	outvoted := !isHeardThere && len(home) < count(pins, func(it *item) bool {
		together := own.around(quarterCell(it), anyKind)
		return it.Place.Distance(best.Place) > catalog.AfarM && together < solidPins && 3*together >= crowd.around(quarterCell(it), anyKind)
	})
	agreed := senders > 1 && !outvoted && 3*own.around(quarterCell(best), anyKind) >= crowd.around(quarterCell(best), anyKind)
	switch at := measure(home); {
	case s.places(home) == 1 && senders > 1: // It may be a store's name, which other towns have too.
	case agreed:
		n.agreed = &catalog.Disc{Centre: at.centre, RadiusM: quantile(home, 80, func(it *item) int64 { return at.centre.Distance(it.Place) })}
		far := filter(pins, func(it *item) bool { return it.Place.Distance(at.centre) > catalog.AfarM && 2*share(it) <= share(best) })
		for _, it := range far {
			s.relatives[censusKey{quarterCell(it), anyKind}]++
		}
		return far
	case len(users)-len(pins) >= solidPins && !isHeardThere:
		return pins
	case s.amongRelatives(best, crowd):
		return pins
	}
	return nil
}

// around counts the pins in a cell and in those that touch it.
func (c census) around(where cell, kind feature.Kind) (n int) {
	if where == (cell{}) {
		return c[censusKey{where, kind}]
	}
	for i := range int32(9) {
		n += c[censusKey{where.step(i/3-1, i%3-1), kind}]
	}
	return n
}

// givesAsTown reports whether n may be the unlisted town of an item. It follows the item's house or
// building, or else is all that the item says of a trouble that many homes may have.
func (s *sample) givesAsTown(it *item, n *name) bool {
	u := it.uses[slices.IndexFunc(it.uses, func(u use) bool { return u.name == n })]
	if u.isHashtag() || u.phrase.Listed || u.phrase.Address || s.namesOneScene(n.key) || s.isRoad(n) {
		return false
	}
	_, setting := s.settingOf(it)
	return setting == n || it.uses[0].name == n && s.befallsMany(it.Kind)
}

func (s *sample) befallsMany(kind feature.Kind) bool {
	return (s.isNeed(kind) || s.kinds.Of(kind).Spreads()) && !s.kinds.Of(kind).Person()
}

// amongRelatives reports whether many of the pins around an item's have been found to be far from their towns.
func (s *sample) amongRelatives(it *item, crowd census) bool {
	far := s.relatives.around(quarterCell(it), anyKind)
	return far >= solidPins && 4*far >= crowd.around(quarterCell(it), anyKind)
}

// showsTown reports whether it has a pin that is good enough to tell towns apart.
func showsTown(it *item) bool { return it.Source == feature.Pin && it.PrecisionM <= townM }
