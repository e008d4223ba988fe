package learn

import (
	"crest/internal/model/geo"
	"crest/internal/step/catalog"
)

// A shape says which pins an event takes. What commanders see of its place is more: how sure that is, and where on wide ground the reports are.

// roughPlace returns where a group without precise pins is, with the likely error as its radius. It returns nil if that is over a town's.
func (s *sample) roughPlace(g *group) *catalog.Disc {
	if it := listedPlace(g); it != nil {
		return &catalog.Disc{Centre: it.Place, RadiusM: int64(it.PrecisionM)}
	}
	if fixes := s.coarseFixes(g); len(fixes) > 0 {
		errorM := quantile(fixes, 50, func(it *item) int64 { return int64(it.PrecisionM) })
		// Phones that share one mast's fix do not make it any better.
		return &catalog.Disc{Centre: measure(fixes).centre, RadiusM: errorM / geo.Sqrt(int64(len(piles(fixes))))}
	}
	if crowd := g.atSite(); crowd != nil && !crowd.mayHaveFled {
		return &catalog.Disc{Centre: crowd.site, RadiusM: siteErrorM}
	}
	if g.top != nil {
		return g.top.agreed
	}
	return nil
}

// coarseFixes returns those of g that at least show the town, if they are most of its reports.
func (s *sample) coarseFixes(g *group) []*item {
	fixes := filter(g.others, func(it *item) bool { return showsTown(it) && !it.pinned })
	if 2*len(fixes) <= g.size() {
		return nil
	}
	return fixes
}

// errorOf returns the ErrorM of e, which has g's reports.
func (s *sample) errorOf(e *catalog.Event, g *group) int64 {
	if len(e.Shape) == 0 {
		return 0
	}
	if town := s.wholeTown(g); town != nil {
		return catalog.Outline(e.Shape).Centre.Distance(town.Centre) + town.RadiusM
	}
	if held(e.Shape, g.pins) > 0 {
		return 0
	}
	// Pins that have left the window may have placed it better.
	if rough := s.roughPlace(g); rough != nil && rough.Centre == e.Shape[0].Centre {
		return rough.RadiusM
	}
	return e.ErrorM
}

// wholeTown returns the town of a group of households, if that is all that most of them give. The others' pins do not place them.
func (s *sample) wholeTown(g *group) *catalog.Disc {
	if town := g.onPointOf; town != nil {
		return &catalog.Disc{Centre: town.phrase.At, RadiusM: int64(town.phrase.ExtentM)}
	}
	townOf := func(it *item) (town catalog.Disc) {
		if len(it.uses) == 0 || !s.befallsMany(it.Kind) {
			return town
		}
		if first := it.uses[0]; first.name.agreed != nil {
			town = *first.name.agreed
		} else if catalog.IsTown(first.phrase) {
			town = catalog.Disc{Centre: first.phrase.At, RadiusM: int64(first.phrase.ExtentM)}
		}
		return town
	}
	for _, same := range partition(g.others, townOf) {
		if town := townOf(same[0]); town.RadiusM > 0 && 2*len(same) > g.size() {
			return &town
		}
	}
	return nil
}

// densestOf returns the parts of a very wide event that hold far more than their share of its pins, the heaviest first.
func (s *sample) densestOf(shape []catalog.Disc, pins []*item) (cores []catalog.Core) {
	const most, across, denser = 5, 10, 3
	if len(shape) == 0 || catalog.Outline(shape).RadiusM < catalog.AcrossM {
		return nil
	}
	radiusM, total := roundUp(catalog.Outline(shape).RadiusM/across), massOf(pins)
	// Each cell with a pin is about as much ground as a core.
	ground := int64(len(partition(pins, func(it *item) cell { return cellOf(it.Place, radiusM*7/4) })))
	for len(cores) < most && len(pins) > 0 {
		var best catalog.Disc
		var mass int64
		for _, it := range thin(pins) {
			disc := catalog.Disc{Centre: it.Place, RadiusM: radiusM}
			if here := held([]catalog.Disc{disc}, pins); here > mass {
				best, mass = disc, here
			}
		}
		inside := filter(pins, func(it *item) bool { return best.Holds(it.Place, 0) })
		if len(inside) < sureItems || mass*ground < denser*total {
			break
		}
		cores = append(cores, catalog.Core{Disc: best, Percent: int(100 * mass / total)})
		pins = filter(pins, func(it *item) bool { return !best.Holds(it.Place, 0) })
	}
	return cores
}
