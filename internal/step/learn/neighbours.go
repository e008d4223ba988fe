package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// With a few reports each, two fires a block apart fit one wide bell about as well as two narrow ones. But the
// witnesses of a wide event do not all stand at a few sites, each with names that no other has.

// site is the reports of a group that are placed at one scene, and the names that they give.
type site struct {
	at    geo.Point
	items []*item
	names []*name
}

// partNeighbours divides each group that is only some sites. A report with no position follows its name, or else the fullest site.
func (s *sample) partNeighbours() {
	for _, g := range s.groups {
		sites := s.sitesOf(g)
		if len(sites) < 2 {
			continue
		}
		pins, others, parts := g.pins, g.others, make([]*group, len(sites))
		g.dissolve()
		for i, own := range sites {
			parts[i] = &group{kind: mainKind(own.items), candidate: true}
		}
		for _, it := range pins {
			parts[nearestSite(sites, it)].addPin(it)
		}
		for _, it := range others {
			named := slices.IndexFunc(sites, func(own site) bool { return slices.ContainsFunc(own.names, it.isAbout) })
			parts[max(named, 0)].addOther(it)
		}
		for i, part := range parts {
			part.top = cmp.Or(part.top, sites[i].names[0])
		}
		s.groups = append(s.groups, parts...)
	}
	s.groups = remaining(s.groups)
}

func nearestSite(sites []site, it *item) (nearest int) {
	for i, own := range sites {
		if own.at.Distance(it.Place) < sites[nearest].at.Distance(it.Place) {
			nearest = i
		}
	}
	return nearest
}

// sitesOf returns those of a light group, the fullest first, if they hold four fifths of its pins.
func (s *sample) sitesOf(g *group) (sites []site) {
	if len(g.pins) == 0 || g.size() > 4*sureItems || g.area != nil || !g.certain() || s.kinds.Of(g.kind).Person() {
		return nil
	}
	atListedBuilding := func(it *item) bool {
		return it.Source == feature.Gazetteer && int64(it.PrecisionM) <= 2*s.sceneM && !s.wide(g)
	}
	for left := slices.Concat(g.pins, filter(g.others, atListedBuilding)); len(left) > 0; {
		next := s.fullestSite(left, g.kind)
		left = filter(left, func(it *item) bool { return !slices.Contains(next.items, it) })
		if s.standsApart(next, sites) {
			sites = append(sites, next)
		}
	}
	atSite := func(it *item) bool {
		return slices.ContainsFunc(sites, func(own site) bool { return own.at.Distance(it.Place) <= s.sceneM+int64(it.PrecisionM) })
	}
	if 5*count(g.pins, atSite) < 4*len(g.pins) {
		return nil
	}
	return sites
}

func (s *sample) fullestSite(placed []*item, kind feature.Kind) (best site) {
	for _, it := range placed {
		if near := filter(placed, func(other *item) bool { return 3*other.Place.Distance(it.Place) <= 2*s.sceneM }); len(near) > len(best.items) {
			best.items = near
		}
	}
	for _, it := range best.items {
		best.names = append(best.names, s.placeNames(it, kind)...)
	}
	best.at = measure(best.items).centre
	return best
}

// standsApart reports whether a site has a place and names of its own beside some fuller ones. It takes two
// witnesses or a building's name, and more where the trouble covers ground.
func (s *sample) standsApart(own site, fuller []site) bool {
	kind := mainKind(own.items)
	isPart := func(other site) bool {
		return 2*other.at.Distance(own.at) < 3*s.sceneM || slices.ContainsFunc(own.names, func(n *name) bool { return slices.Contains(other.names, n) })
	}
	if kind == 0 || len(own.names) == 0 || slices.ContainsFunc(fuller, isPart) {
		return false
	}
	senders, _ := votes(own.items)
	atBuilding := slices.ContainsFunc(own.items, func(it *item) bool { return slices.ContainsFunc(it.uses, s.isOwnPlace) })
	if s.kinds.Of(kind).Spreads() {
		return senders >= solidPins || atBuilding && len(fuller) > 0
	}
	return senders > 1 || atBuilding
}
