package learn

import "slices"

// thinAreas makes a group of the scattered pins of a kind that covers ground, where they are too few for
// their density to show an area. They must have that ground nearly to themselves, which households of one kind never do.
func (s *sample) thinAreas(groups []*group) []*group {
	if s.oneKind && !s.sparse {
		return groups
	}
	scattered := filter(s.pins, func(it *item) bool { return it.Kind != 0 && s.isScattered(it) })
	where := func(it *item) cell { return cellOf(it.Place, 2*areaScenes*s.sceneM) }
	inCell := map[cell]int{}
	for _, it := range scattered {
		inCell[where(it)]++
	}
	for _, same := range partition(scattered, kindOf) {
		if !s.kinds.Of(same[0].Kind).Spreads() {
			continue
		}
		for _, pins := range areas(same, where) {
			all := 0
			for _, part := range partition(pins, where) {
				all += inCell[where(part[0])]
			}
			if s.places(pins) < sureItems || 4*len(pins) < 3*all || measure(pins).spreadM > 2*widestScenes*s.sceneM || s.besideArea(pins, groups) {
				continue
			}
			whole := &group{kind: pins[0].Kind, area: &area{}}
			for _, it := range pins {
				if it.group == nil {
					whole.addPin(it)
				} else if it.group != whole {
					whole.take(it.group)
				}
			}
			groups = append(groups, whole)
		}
	}
	return remaining(groups)
}

// isScattered reports whether a pin is in no scene, and on no ground that many pins show.
func (s *sample) isScattered(it *item) bool {
	switch g := it.group; {
	case g == nil:
		return true
	case s.wide(g):
		return len(g.pins) < 4*sureItems
	default:
		return len(g.pins) < cutPins && !s.atLandmark(it)
	}
}

// besideArea reports whether pins are the fringe of an area that many pins show.
func (s *sample) besideArea(pins []*item, groups []*group) bool {
	return slices.ContainsFunc(groups, func(g *group) bool {
		return g.area != nil && len(g.pins) >= 4*sureItems && g.kind == pins[0].Kind && g.area.covers(pins)
	})
}
