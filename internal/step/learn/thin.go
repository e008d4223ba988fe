package learn

import "slices"

// thinAreas makes a group of the scattered pins of a kind that covers ground, where they are too few for
// their density to show an area. They must have much of that ground to themselves.
func (s *sample) thinAreas(groups []*group) []*group {
	if s.oneKind && !s.sparse {
		return groups
	}
	own := map[*group]bool{}
	for _, g := range groups {
		own[g] = s.standsAlone(g)
	}
	// While the ranking has a row for every place, each house keeps its own.
	room := len(s.pins) < fewItems && s.places(s.pins) <= s.rules.Settings.K
	scattered := filter(s.pins, func(it *item) bool {
		house := room && it.certain() && it.hasAddress()
		building := it.group != nil && !s.wide(it.group) && s.atLandmark(it)
		return it.Kind != 0 && !own[it.group] && !house && !building
	})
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
			all, cells := 0, partition(pins, where)
			for _, part := range cells {
				all += inCell[where(part[0])]
			}
			if s.places(pins) < sureItems || !s.ownsGround(pins, scattered, all, len(cells)) || measure(pins).spreadM > 2*widestScenes*s.sceneM || s.besideArea(pins, groups) {
				continue
			}
			if mostlyIn(s.knots(pins), pins) {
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

// ownsGround reports whether pins of one kind are too many of all the lone pins on their ground to be households.
// Where all reports are known, those that name no place need be only two fifths, or mostly in patches that would be events.
func (s *sample) ownsGround(pins, scattered []*item, all, cells int) bool {
	unplaced := func(it *item) bool { return it.certain() && s.facilities.Nameless(&it.Features) }
	patches := 0
	for _, same := range partition(pins, groupOf) {
		if g := same[0].group; g != nil && s.wide(g) && s.isEvent(g) {
			patches += count(same, unplaced)
		}
	}
	// Each cell was chosen for one of the pins. So only its other pins, and the ground between the cells, show how common the kind is there.
	at := measure(pins)
	amid := func(it *item) bool { return at.centre.Distance(it.Place) <= at.spreadM }
	own, there := count(pins, amid), count(scattered, amid)
	commonElsewhere := 2*count(scattered, func(it *item) bool { return it.Kind == pins[0].Kind }) > 3*len(pins)
	rareThere := 3*own < there || commonElsewhere && 5*own < 2*there
	byChance := (rareThere || isOneOfMany(pins, scattered)) && 5*(len(pins)-cells) < 2*(all-cells)
	return 4*len(pins) >= 3*all || 5*count(pins, unplaced) >= 2*all && !byChance || 2*patches > len(pins)
}

// isOneOfMany reports whether the kind of some pins is about as common as two others, on all the ground that they span.
func isOneOfMany(pins, scattered []*item) bool {
	centre := measure(pins).centre
	away := func(it *item) int64 { return centre.Distance(it.Place) }
	radiusM := quantile(pins, 90, away)
	there := filter(scattered, func(it *item) bool { return away(it) <= radiusM })
	own := count(there, func(it *item) bool { return it.Kind == pins[0].Kind })
	return count(partition(there, kindOf), func(same []*item) bool { return 3*len(same) >= 2*own }) > 2
}

// standsAlone reports whether g is a scene, or ground that its pins show, and not a patch of scattered pins.
func (s *sample) standsAlone(g *group) bool {
	if s.wide(g) {
		return len(g.pins) >= 4*sureItems || len(g.pins) >= cutPins && s.isIsland(g) && s.isEvent(g)
	}
	tight := len(g.pins) >= solidPins && 2*g.extent().spreadM <= s.knotM()
	return len(g.pins) >= cutPins || tight
}

// isIsland reports whether the ground around g is nearly empty of its kind. Around a patch of an area it has several times g's pins.
func (s *sample) isIsland(g *group) bool {
	at := g.extent()
	around := count(s.pins, func(it *item) bool {
		return it.group != g && it.Kind == g.kind && at.centre.Distance(it.Place) <= 4*at.spreadM
	})
	return 3*around < len(g.pins)
}

// besideArea reports whether pins are the fringe of an area that many pins show.
func (s *sample) besideArea(pins []*item, groups []*group) bool {
	return slices.ContainsFunc(groups, func(g *group) bool {
		return g.area != nil && len(g.pins) >= 4*sureItems && g.kind == pins[0].Kind && g.area.covers(pins)
	})
}
