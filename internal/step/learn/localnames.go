package learn

import (
	"slices"

	"crest/internal/step/feature"
)

const (
	// areaScenes is the side of the cells that chain a name's pins into an area,
	// so it is about the widest gap that a name can bridge.
	areaScenes = 6
	// widestScenes is the greatest spread of one event.
	widestScenes = 20
	// widestGroupScenes is that of one that is no area.
	widestGroupScenes = 2 * areaScenes
	// neighbourScenes is how far apart two compact events are still neighbours.
	neighbourScenes = 4
	// lift is how many times commoner a name must be in a place than elsewhere
	// to belong there.
	lift = 4
)

// claim is the pins of one kind, in one area, that have one local name.
type claim struct {
	name *name
	pins []*item
}

// census counts the pins in each cell of an area's size.
type census map[censusKey]int

type censusKey struct {
	where cell
	kind  feature.Kind
}

// anyKind is the census's key for pins of every known kind.
const anyKind = feature.Kind(255)

func (s *sample) areaCell(it *item) cell { return cellOf(it.Place, areaScenes*s.sceneM) }

func (c census) sum(cells []cell, kind feature.Kind) (n int) {
	for _, where := range cells {
		n += c[censusKey{where, kind}]
	}
	return n
}

// findLocalNames gives each pin the names that belong to its area, and returns the
// claims that several pins share, commonest name first.
func (s *sample) findLocalNames() []claim {
	counts := census{}
	for _, it := range s.pins {
		counts[censusKey{s.areaCell(it), it.Kind}]++
		if it.Kind != 0 {
			counts[censusKey{s.areaCell(it), anyKind}]++
		}
	}
	var claims []claim
	for _, n := range s.names {
		pins := filter(n.pins, func(it *item) bool {
			return slices.ContainsFunc(it.uses, func(u use) bool { return u.name == n && u.whole })
		})
		if n.district || len(pins) == 0 || len(pins) == 1 && n.class == plain {
			continue
		}
		var largest claim
		for _, c := range s.claimsOf(n, pins, counts) {
			for _, it := range c.pins {
				it.localNames = append(it.localNames, n)
			}
			if len(c.pins) > 1 {
				claims = append(claims, c)
			}
			if len(c.pins) > len(largest.pins) {
				largest = c
			}
		}
		if largest.name != nil {
			n.rarity = s.rarityOf(largest)
		}
	}
	for _, it := range s.pins {
		it.lead = it.leadLocalName()
		it.named = len(it.localNames) > 0 || slices.ContainsFunc(it.uses, func(u use) bool { return u.class > plain && !u.name.district })
	}
	return claims
}

// rarityOf returns the odds against a claim's name on a pin of the crowd, which is the
// rest of the sample. However few the pins, a town has many names.
func (s *sample) rarityOf(c claim) odds {
	const townNames, surest = 200, 6 * nat
	n := c.name
	rarity := min(lnRatio(len(s.pins)+townNames, len(n.pins)-len(c.pins)+1), surest)
	switch {
	case n.kindWord:
		return 0
	case n.class == plain || n.class == proper && s.kinds.Of(mainKind(c.pins)).Person():
		return min(rarity, surest/2) // it may be any word, or a first name
	}
	return rarity
}

// claimsOf returns the parts of pins, which all use n, for which n is a local name.
func (s *sample) claimsOf(n *name, pins []*item, counts census) []claim {
	if len(pins) == 1 {
		return []claim{{name: n, pins: pins}}
	}
	var claims []claim
	// The few pins of a rare name may lie far apart, and still be one event's.
	linkM := areaScenes * s.sceneM
	if len(pins) <= sureItems {
		linkM *= 2
	}
	// A town's name does not join two fires.
	if kind := mainKind(pins); s.small() && !s.kinds.Of(kind).Spreads() && s.namesTown(n, measure(pins).centre) && !s.oneInArea(n, kind) {
		linkM = 2 * s.sceneM
	}
	for _, area := range areas(pins, func(it *item) cell { return cellOf(it.Place, linkM) }) {
		var cells []cell
		for _, part := range partition(area, s.areaCell) {
			cells = append(cells, s.areaCell(part[0]))
		}
		if s.isDistrict(area, cells, counts) {
			n.district = n.district || 8*len(area) >= len(pins)
			continue
		}
		for len(area) > 0 {
			main := mainKind(area)
			akin := func(it *item) bool { return s.akin(main, it.Kind) }
			claims = append(claims, claim{n, filter(area, akin)})
			area = filter(area, func(it *item) bool { return !akin(it) })
		}
	}
	return claims
}

// places returns how many separate places pins are at.
func (s *sample) places(pins []*item) int { return len(areas(pins, s.sceneCell)) }

func (s *sample) sceneCell(it *item) cell { return cellOf(it.Place, s.sceneM/2) }

// isDistrict reports whether the pins of a name in an area show that it names
// the area: it is too wide for an event, or things of other kinds at other places
// in it use the name about as readily.
func (s *sample) isDistrict(area []*item, cells []cell, counts census) bool {
	if len(area) <= solidPins {
		return false
	}
	main, middle := mainKind(area), measure(area)
	if middle.spreadM > widestScenes*s.sceneM {
		return true
	}
	strangers := filter(area, func(it *item) bool {
		return it.Kind != 0 && !s.akin(main, it.Kind) && !it.Kinds.Has(main) && middle.centre.Distance(it.Place) > 2*s.sceneM
	})
	if n := s.places(strangers); n < solidPins || 3*n < s.places(area) || len(partition(strangers, kindOf)) < 2 {
		return false
	}
	own, ownAround := count(area, func(it *item) bool { return it.Kind == main }), counts.sum(cells, main)
	return 6*len(strangers)*ownAround >= own*(counts.sum(cells, anyKind)-ownAround)
}

// findStamps treats as a district's each name that a cloudlet's form puts on most
// of its reports, whatever they tell of.
func (s *sample) findStamps() {
	sent := map[int]int{}
	for _, it := range s.items {
		sent[it.Producer]++
	}
	for _, n := range s.names {
		if len(n.items) < cutPins {
			continue
		}
		all := 0
		for _, same := range partition(n.items, producerOf) {
			all += sent[same[0].Producer]
		}
		n.district = 4*len(n.items) >= 3*all && s.unrelatedKinds(n.items) && !s.atOneBuilding(n.items)
	}
}
