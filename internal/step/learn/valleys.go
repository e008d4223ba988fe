package learn

import (
	"slices"
	"strings"

	"crest/internal/model/geo"
)

// An area is connected ground, so two floods whose edges touch make one. But each then has a middle with a name
// of its own, and the ground between those is thin. The quarters of one flood have names too, but no such valley.

// valley is the line halfway between the middles of two floods, or the like.
type valley struct{ a, b geo.Point }

// inStrip reports whether p lies in a strip along v, a third as wide as the middles are apart. That is so many sixths towards b.
func (v valley) inStrip(p geo.Point, sixth int64) bool {
	apart := v.a.DistanceSquared(v.b)
	off := 3*(v.a.DistanceSquared(p)-v.b.DistanceSquared(p)) - sixth*apart
	return max(off, -off) <= apart
}

func (v valley) nearerA(p geo.Point) bool { return v.a.DistanceSquared(p) <= v.b.DistanceSquared(p) }

// census counts the pins along v, and those across its two middles together.
func (v valley) census(pins []*item) (between, sides int64) {
	strip := func(sixth int64) int64 {
		return int64(count(pins, func(it *item) bool { return v.inStrip(it.Place, sixth) }))
	}
	a, b := strip(-3), strip(3)
	return strip(0), min(a+b, 3*min(a, b)) // a heavy side does not show that the light one is a peak
}

// depth returns the odds that pins are thinner along v than across both middles, or never unless they are at most half as many.
func (v valley) depth(pins []*item) odds {
	between, sides := v.census(pins)
	if 4*between > sides {
		return never
	}
	return between*lnRatio(3*between, between+sides) + sides*lnRatio(3*sides, 2*(between+sides))
}

// isWithinOnePlace reports whether v only lies between two dense quarters of one flood: it is narrow and wet, most on both sides
// give one name, and few give the two that it was drawn between. A city's or a county's name alone would hold many floods.
func (s *sample) isWithinOnePlace(v valley, pins []*item, own, other *tally) bool {
	const wetPart = 10
	between, sides := v.census(pins)
	if wetPart*between < sides || v.a.Distance(v.b) > widestGroupScenes*s.sceneM {
		return false
	}
	a := filter(pins, func(it *item) bool { return v.nearerA(it.Place) })
	b := filter(pins, func(it *item) bool { return !v.nearerA(it.Place) })
	isShared := func(t *tally) bool {
		gives := func(it *item) bool { return it.has(t.name) }
		return t.name.class > plain && !strings.HasPrefix(t.text(), "#") && 2*count(a, gives) > len(a) && 2*count(b, gives) > len(b)
	}
	return heavyPart*own.count <= len(a) && heavyPart*other.count <= len(b) && slices.ContainsFunc(tallyNames(pins), isShared)
}

// partAtValleys divides each area along its valleys.
func (s *sample) partAtValleys(groups []*group) []*group {
	for i := 0; i < len(groups); i++ {
		g := groups[i]
		if g.area == nil {
			continue
		}
		if v, found := s.deepestValley(g); found {
			groups = append(groups, g.sideOf(v.nearerA), g.sideOf(func(p geo.Point) bool { return !v.nearerA(p) }))
			*g = group{}
		}
	}
	return remaining(groups)
}

// deepestValley looks between the places of g's commonest proper names. A street may run through any of them.
func (s *sample) deepestValley(g *group) (deepest valley, found bool) {
	const mostNames = 6
	pins, least := thin(g.pins), 2*nat
	type place struct {
		extent
		*tally
	}
	var places []place
	for _, t := range tallyNames(pins) {
		if t.whole < solidPins || t.name.class == plain || t.name.district || s.isRoad(t.name) || len(places) == mostNames {
			continue
		}
		own := place{measure(t.users), t}
		for _, other := range places {
			apartM := own.centre.Distance(other.centre)
			if apartM <= max(own.spreadM+other.spreadM, areaScenes*s.sceneM) {
				continue
			}
			v := valley{middleAround(pins, own.centre, apartM/2), middleAround(pins, other.centre, apartM/2)}
			if depth := v.depth(pins); depth > least && !s.isWithinOnePlace(v, pins, t, other.tally) {
				deepest, least, found = v, depth, true
			}
		}
		places = append(places, own)
	}
	return deepest, found
}

// middleAround returns the middle of the pins within radiusM of p.
func middleAround(pins []*item, p geo.Point, radiusM int64) geo.Point {
	if near := filter(pins, func(it *item) bool { return p.Distance(it.Place) <= radiusM }); len(near) > 0 {
		return measure(near).centre
	}
	return p
}

// sideOf makes an area of that part of g's ground which holds accepts.
func (g *group) sideOf(holds func(geo.Point) bool) *group {
	side := gatherGroup(filter(g.pins, func(it *item) bool { return holds(it.Place) }))
	side.area = &area{spots: filter(g.area.spots, func(p *spot) bool { return holds(p.at) }), near: map[*spot]bool{}}
	for _, p := range side.area.spots {
		p.area = side.area
	}
	for p, near := range g.area.near {
		side.area.near[p] = near && holds(p.at)
	}
	return side
}
