package learn

import (
	"math/bits"
	"slices"

	"crest/internal/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

const (
	// maxCuts gives a shape at most eight discs.
	maxCuts = 3
	// cutPins is the fewest pins that show the form of a shape.
	cutPins = 8
)

// outline returns the kinds, shape and reach that g shows.
func (s *sample) outline(g *group) catalog.Event {
	e := catalog.Event{Kind: s.kinds.Of(g.kind).Name, Also: s.otherKinds(g), Shape: s.shapeOf(g)}
	e.Reach = reachOf(g.members(), e.Home())
	return e
}

func (s *sample) otherKinds(g *group) (names []string) {
	told := g.pins
	if len(told) == 0 {
		told = g.others
	}
	for _, items := range partition(told, kindOf) {
		kind, n := items[0].Kind, len(items)
		if kind != 0 && kind != g.kind && (n >= 2 && 50*n >= len(told) || 8*n >= len(told) && !s.akin(kind, g.kind)) {
			names = append(names, s.kinds.Of(kind).Name)
		}
	}
	// Only a compact scene with many reports of no kind can take them without a name.
	if n := count(g.pins, (*item).unread); n > 0 && 10*n >= len(g.pins) && (n > 1 || g.kind == 0) && !s.wide(g) {
		names = append(names, catalog.Other)
	}
	slices.Sort(names)
	return names
}

func (s *sample) shapeOf(g *group) []catalog.Disc {
	if len(g.pins) > 0 {
		return s.cover(thin(g.pins), maxCuts)
	}
	if it := listedPlace(g); it != nil {
		return []catalog.Disc{{Centre: it.Place, RadiusM: s.sceneM}}
	}
	if rough := filter(g.others, func(it *item) bool { return it.Source == feature.Pin }); 2*len(rough) > g.size() && !catalog.Precise(&rough[0].Features, s.sceneM) {
		at := measure(rough)
		return []catalog.Disc{{Centre: at.centre, RadiusM: roundUp(min(max(at.spreadM, s.sceneM), areaScenes*s.sceneM))}}
	}
	return nil
}

// cover returns discs that hold nearly all of pins. It cuts a disc in two where
// that saves much of the area, which it does for a long event but not a round one.
func (s *sample) cover(pins []*item, cuts int) []catalog.Disc {
	whole := []catalog.Disc{s.discOf(pins)}
	if cuts == 0 || len(pins) < cutPins || whole[0].RadiusM <= 3*s.sceneM {
		return whole
	}
	a, b := halve(pins, whole[0].Centre)
	if min(len(a), len(b)) < solidPins {
		return whole
	}
	if parts := append(s.cover(a, cuts-1), s.cover(b, cuts-1)...); 10*areaOf(parts) < 7*areaOf(whole) {
		return parts
	}
	return whole
}

// discOf returns a disc that holds 99% of a bell curve with the spread of pins,
// or less if the pins end sooner.
func (s *sample) discOf(pins []*item) catalog.Disc {
	at := measure(pins)
	farthest := quantile(pins, 100, func(it *item) int64 { return at.centre.Distance(it.Place) })
	radius := min(at.spreadM*11/4, farthest*3/2)
	if len(pins) < cutPins {
		radius = max(radius, min(farthest, 3*s.sceneM))
	}
	return catalog.Disc{Centre: at.centre, RadiusM: min(roundUp(max(radius, s.sceneM)), 2*widestScenes*s.sceneM, catalog.MaxRadiusM)}
}

// roundUp keeps the four leading bits of n.
func roundUp(n int64) int64 {
	step := int64(1) << max(bits.Len64(uint64(n))-4, 0)
	return (n + step - 1) / step * step
}

// halve cuts pins across the direction in which they spread most.
func halve(pins []*item, centre geo.Point) (a, b []*item) {
	var widest int64 = -1
	for _, to := range [][2]int64{{10, 0}, {7, 7}, {0, 10}, {-7, 7}} {
		along := func(it *item) int64 {
			east, north := centre.Offset(it.Place)
			return east*to[0] + north*to[1]
		}
		low, high := quantile(pins, 15, along), quantile(pins, 85, along)
		if high-low > widest {
			widest = high - low
			a = filter(pins, func(it *item) bool { return 2*along(it) <= low+high })
			b = filter(pins, func(it *item) bool { return 2*along(it) > low+high })
		}
	}
	return a, b
}

func areaOf(shape []catalog.Disc) (area int64) {
	for _, d := range shape {
		area += d.RadiusM * d.RadiusM
	}
	return area
}

// held returns the mass of the pins in a shape.
func held(shape []catalog.Disc, pins []*item) (mass int64) {
	for _, it := range pins {
		if slices.ContainsFunc(shape, func(d catalog.Disc) bool { return d.Holds(it.Place, 0) }) {
			mass += it.mass()
		}
	}
	return mass
}

const (
	leastReachKm = 6
	// blindReachKm is how wrong a pin may be when no cloudlet's site is known.
	blindReachKm = 12
)

// reachOf returns a reach that holds nearly all the cloudlets of members.
func reachOf(members []*item, home *geo.Point) catalog.Reach {
	var reach catalog.Reach
	sited := thin(filter(members, func(it *item) bool { return it.Site != nil }))
	switch {
	case len(sited) == 0 && home == nil:
		return reach
	case len(sited) == 0:
		return catalog.Reach{Km: blindReachKm}
	case home == nil:
		home = middleSite(sited)
		reach.From = home
	}
	farthest := quantile(sited, 98, func(it *item) int64 { return home.Distance(*it.Site) })
	reach.Km = max(leastReachKm, roundUp(farthest*3/2/1000+1))
	return reach
}
