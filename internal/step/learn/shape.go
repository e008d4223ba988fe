package learn

import (
	"math/bits"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
)

// cutPins is the fewest pins that show the form of a shape.
const cutPins = 8

// outline returns the kinds, shape and reach that g shows.
func (s *sample) outline(g *group) catalog.Event {
	e := catalog.Event{Kind: s.kinds.Of(g.kind).Name, Also: s.otherKinds(g), Shape: s.shapeOf(g)}
	if shown := s.shownKind(g); shown != g.kind {
		e.Kind, e.Also = s.kinds.Of(shown).Name, append(e.Also, e.Kind)
	}
	e.Reach = reachOf(g.members(), e.Home())
	return e
}

func (s *sample) otherKinds(g *group) (names []string) {
	told := g.pins
	if len(told) == 0 {
		told = g.others
	}
	// A need that was joined by its building's name has no pins.
	told = append(slices.Clip(told), filter(g.others, func(it *item) bool { return len(g.pins) > 0 && !s.akin(it.Kind, g.kind) && !it.Kinds.Has(g.kind) })...)
	for _, items := range partition(told, kindOf) {
		kind, n := items[0].Kind, len(items)
		joined := !s.akin(kind, g.kind) && (8*n >= len(told) || items[0].certain() && !items[0].Kinds.Has(g.kind) && 25*n >= len(told))
		// Wide ground has households of every kind.
		if s.wide(g) && 6*n < len(told) {
			continue
		}
		if kind != 0 && kind != g.kind && (n >= 2 && 25*n >= len(told) || joined) {
			names = append(names, s.kinds.Of(kind).Name)
		}
	}
	// Only a compact scene with many reports of no kind can take them without a name.
	if n := count(g.pins, func(it *item) bool { return it.unread() && (g.kind == 0 || it.labelled() || len(it.localNames) > 0) }); n > 0 && 10*n >= len(g.pins) && (n > 1 || g.kind == 0) && !s.wide(g) {
		names = append(names, catalog.Other)
	}
	slices.Sort(names)
	return names
}

func (s *sample) shapeOf(g *group) []catalog.Disc {
	if g.area != nil || len(g.pins) >= cutPins && s.long(g) {
		return s.pave(g.pins)
	}
	if len(g.pins) > 0 {
		disc := s.discOf(thin(g.pins), massOf(g.pins))
		if g.pieced && len(g.pins) <= mostJudged { // Each of its pins has been judged to be at its scene.
			disc.RadiusM = max(disc.RadiusM, roundUp(quantile(g.pins, 100, func(it *item) int64 { return disc.Centre.Distance(it.Place) })))
		}
		return []catalog.Disc{disc}
	}
	rough := s.roughPlace(g)
	if rough == nil {
		return nil
	}
	disc := catalog.Disc{Centre: rough.Centre, RadiusM: s.sceneM}
	if fixes := s.coarseFixes(g); len(fixes) > 0 && listedPlace(g) == nil {
		disc.RadiusM = roundUp(min(max(measure(fixes).spreadM, s.sceneM), areaScenes*s.sceneM))
	}
	return []catalog.Disc{disc}
}

// long reports whether g lies along a line that one disc would fit badly.
func (s *sample) long(g *group) bool {
	b := s.bellOf(s.scatterOf(g.pins, g.extent()), g.kind)
	return s.wide(g) && b.along > 9*b.across
}

// pave returns discs that hold an area's pins, whatever its form. It halves the
// largest disc until there are enough, or each has only a few pins.
func (s *sample) pave(all []*item) []catalog.Disc {
	const areaDiscs = 40
	type tile struct {
		catalog.Disc
		pins []*item
	}
	tileOf := func(pins []*item) tile {
		origin := pins[0].Place
		var west, east, south, north int64
		for _, it := range pins {
			x, y := origin.Offset(it.Place)
			west, east, south, north = min(west, x), max(east, x), min(south, y), max(north, y)
		}
		t := tile{catalog.Disc{Centre: origin.Move((west+east)/2, (south+north)/2)}, pins}
		for _, it := range pins {
			t.RadiusM = max(t.RadiusM, t.Centre.Distance(it.Place))
		}
		// The ground goes on for about the gap between two pins.
		t.RadiusM = min(roundUp(max(t.RadiusM+t.RadiusM/geo.Sqrt(int64(len(pins))), s.sceneM)), catalog.MaxRadiusM)
		return t
	}
	var shape []catalog.Disc
	for tiles := []tile{tileOf(all)}; len(tiles) > 0; {
		sortDown(tiles, func(t tile) int64 { return t.RadiusM })
		t := tiles[0]
		tiles = tiles[1:]
		if len(shape)+len(tiles) < areaDiscs-1 && t.RadiusM > 2*s.sceneM {
			if a, b := halve(t.pins, t.Centre); len(a) > 0 && len(b) > 0 {
				// A few pins show no form, unless they lie far apart.
				if p, q := tileOf(a), tileOf(b); len(t.pins) >= sureItems || 2*(square(p.RadiusM)+square(q.RadiusM)) < square(t.RadiusM) {
					tiles = append(tiles, p, q)
					continue
				}
			}
		}
		shape = append(shape, t.Disc)
	}
	return shape
}

// discOf returns a disc that holds 99% of a bell curve with the spread of pins,
// which stand for mass. It ends sooner if the pins do, or where the crowd is the denser.
func (s *sample) discOf(pins []*item, mass int64) catalog.Disc {
	at := measure(pins)
	n := int64(len(pins) - 1)
	variance := max((n*square(at.spreadM)+3*square(s.noiseM))/(n+3)*18/25, square(s.sceneM/4), square(s.noiseM*3/5), 1)
	peak := lnRatio(mass, variance*44/7)
	farthest := quantile(pins, 100, func(it *item) int64 { return at.centre.Distance(it.Place) })
	radius := min(geo.Sqrt(variance)*33/10, farthest*3/2)
	if len(pins) < cutPins {
		radius = max(radius, min(farthest, 3*s.sceneM))
	}
	if pins[0].spot != nil { // the crowd is unmeasured for the pins of a ruled split
		crowd := quantile(pins, 50, func(it *item) int64 { return it.spot.crowd })
		// A bell falls by half a nat for each square of its standard deviation.
		even := geo.Sqrt(2 * variance * max(peak-crowd+nat, 0) / nat)
		radius = min(radius, max(even, min(quantile(pins, 85, func(it *item) int64 { return at.centre.Distance(it.Place) }), areaScenes*s.sceneM)))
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

func (s *sample) wideShape(shape []catalog.Disc) bool {
	return len(shape) > 0 && catalog.Outline(shape).RadiusM > 2*s.wideM()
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
		reach.Km = blindReachKm
		for _, it := range filter(members, wasHeard) {
			reach.Km = max(reach.Km, roundUp(home.Distance(*it.heardAt)/1000+1))
		}
		return reach
	case home == nil:
		home = middleSite(sited)
		reach.From = home
	}
	farthest := quantile(sited, 98, func(it *item) int64 { return home.Distance(*it.Site) })
	reach.Km = max(leastReachKm, roundUp(farthest*3/2/1000+1))
	return reach
}

// asSent returns items with the cloudlets that they were sent to, if they have a name by which those could be matched.
func asSent(items []*item) (sent []*item) {
	for _, it := range items {
		if it.asSent != nil && len(it.uses) > 0 {
			it = &item{Evidence: it.asSent, heardAt: it.heardAt}
		}
		sent = append(sent, it)
	}
	return sent
}
