package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// spot is the pins of one kind in a small cell. Measuring density over spots
// bounds the work however many pins share a place.
type spot struct {
	at   geo.Point
	kind feature.Kind
	pins []*item
	mass int64
	// peak is true if it is part of a heap of pins with little around it.
	peak bool
	// near is what surrounds it, and crowd the mass for each square metre that
	// households and chatter of its kind are taken to put there.
	near  surroundings
	crowd odds
	// area is the wide event whose ground it is on, or nil.
	area *area
}

// surroundings describes the disc around a spot that reaches its nearest spots of
// the same kind. It leaves out peaks.
type surroundings struct {
	radiusM int64
	// seen is the mass for each square metre of the spot's kind, and usual what
	// the other kinds foretell: people live in the same places whatever their trouble.
	seen, usual odds
}

// findSpots fills s.spots, and returns the seeds of groups: the pins of one kind
// within a scene of a point where they are densest.
func (s *sample) findSpots() (seeds [][]*item) {
	type key struct {
		kind  feature.Kind
		where cell
	}
	for k := range s.spotsOfKind {
		s.spotsOfKind[k] = newGrid[*spot](4 * s.sceneM)
	}
	for _, pins := range partition(s.pins, func(it *item) key { return key{it.Kind, cellOf(it.Place, s.sceneM/3)} }) {
		p := &spot{at: pins[0].Place, kind: pins[0].Kind, pins: pins, mass: massOf(pins)}
		for _, it := range pins {
			it.spot = p
		}
		s.spots = append(s.spots, p)
		s.spotsOfKind[p.kind].add(p.at, p)
	}
	heights := parallel.Map(s.spots, func(p *spot) (height int64) {
		const steps = 16
		s.spotsOfKind[p.kind].near(p.at, s.sceneM, func(q *spot, squared int64) {
			height += q.mass * (steps + 1 - steps*squared/square(s.sceneM))
		})
		return height
	})
	height := make(map[*spot]int64, len(s.spots))
	for i, p := range s.spots {
		height[p] = heights[i]
	}
	sortDown(s.spots, func(p *spot) int64 { return height[p] })
	for _, top := range s.spots {
		if height[top] == 0 {
			continue
		}
		var pins []*item
		s.spotsOfKind[top.kind].near(top.at, s.sceneM, func(p *spot, _ int64) {
			if height[p] > 0 {
				height[p], pins = 0, append(pins, p.pins...)
			}
		})
		if seeds = append(seeds, pins); len(pins) >= solidPins && !top.peak {
			s.markPeak(top)
		}
	}
	return seeds
}

// markPeak marks the spots around top, if a disc of a scene or two there holds
// several times as much as the larger ring around it. A few blocks with every kind of trouble are no peak.
func (s *sample) markPeak(top *spot) {
	spots := s.spotsOfKind[top.kind]
	for radiusM := s.sceneM; radiusM <= 2*s.sceneM; radiusM *= 2 {
		disc, outer := s.massNear(top.kind, top.at, radiusM), radiusM*5/3
		if disc >= 4*(s.massNear(top.kind, top.at, outer)-disc) && (radiusM == s.sceneM || 4*disc > massOf(s.pinsNear(top.at, radiusM))) {
			spots.near(top.at, outer, func(p *spot, _ int64) { p.peak = true })
			return
		}
	}
}

// massNear returns the mass of the pins of a kind within radiusM of p.
func (s *sample) massNear(kind feature.Kind, p geo.Point, radiusM int64) (mass int64) {
	s.spotsOfKind[kind].near(p, radiusM, func(q *spot, _ int64) { mass += q.mass })
	return mass
}

// pinsNear returns the pins of every kind within radiusM of p.
func (s *sample) pinsNear(p geo.Point, radiusM int64) (pins []*item) {
	for _, spots := range s.spotsOfKind {
		spots.near(p, radiusM, func(q *spot, _ int64) { pins = append(pins, q.pins...) })
	}
	return pins
}

// kindMasses holds a mass for each kind.
type kindMasses [rules.MaxKinds + 1]int64

type kindMass struct {
	kind feature.Kind
	mass int64
}

// addNear adds the masses within radiusM of p. In a city this is most of learning's
// time, so it takes no branch on the distance, which no processor could foretell.
func (m *kindMasses) addNear(g *grid[kindMass], p geo.Point, radiusM int64) {
	g.around(p, radiusM, func(list []placed[kindMass]) {
		for _, q := range list {
			outside := (radiusM*radiusM - p.DistanceSquared(q.at)) >> 63
			m[q.value.kind] += q.value.mass &^ outside
		}
	})
}

// others returns the mass of the known kinds other than own, without the heaviest,
// which may be a wide event itself, and the heaviest of those that remain.
func (m *kindMasses) others(own feature.Kind) (rest, next int64) {
	var first int64
	for kind, mass := range m[1:] {
		if feature.Kind(kind+1) != own {
			rest, next, first = rest+mass, max(next, min(first, mass)), max(first, mass)
		}
	}
	return rest - first, next
}

// neighbours is how many spots a density is measured from.
const neighbours = 12

// measureCrowd finds the surroundings of each spot, and from them the density of the crowd.
func (s *sample) measureCrowd() {
	const farthestScenes = 128
	var totals kindMasses
	all, ofKind := newGrid[*spot](8*s.sceneM), [rules.MaxKinds + 1]*grid[*spot]{}
	for k := range ofKind {
		ofKind[k] = newGrid[*spot](8 * s.sceneM)
	}
	weights := newGrid[kindMass](all.sizeM)
	for _, p := range filter(s.spots, func(p *spot) bool { return !p.peak }) {
		weights.add(p.at, kindMass{p.kind, p.mass})
		all.add(p.at, p)
		ofKind[p.kind].add(p.at, p)
		totals[p.kind] += p.mass
	}
	s.flat = all
	s.sparse = len(all.all) <= max(fewItems, len(partition(all.all, func(p placed[*spot]) cell { return cellOf(p.at, areaScenes*s.sceneM) }))*4/3)
	// A kind is usually as common beside the others as it is over the whole map, unless it is far
	// commoner than they are. One that is nearly half of all is the disaster itself, and the others follow from it.
	var known int64
	for _, mass := range totals[1:] {
		known += mass
	}
	for kind, mass := range totals {
		rest, next := totals.others(feature.Kind(kind))
		usual := min(mass, 3*next)
		if 9*mass > 4*known && mass > 2*next {
			usual = next / 2
		}
		s.shares[kind] = lnRatio(usual+1, rest+1)
	}
	parallel.Map(s.spots, func(p *spot) bool {
		habit, localM := s.habitOf(p.kind), areaScenes*s.sceneM
		radiusM := max(ofKind[p.kind].reach(p.at, neighbours+1, farthestScenes*s.sceneM), localM/2)
		oneIn := func(sideM int64) odds { return lnRatio(int64(p.pins[0].Value), square(sideM)) }
		densities := func(radiusM int64) (seen, usual odds) {
			var masses kindMasses
			if masses.addNear(weights, p.at, radiusM); !p.peak {
				masses[p.kind] -= p.mass
			}
			rest, _ := masses.others(p.kind)
			return perArea(masses[p.kind], radiusM), max(perArea(rest, radiusM)+s.shares[p.kind], oneIn(habit.emptyScenes*s.sceneM))
		}
		seen, usual := densities(min(radiusM, localM))
		if p.near = (surroundings{radiusM, seen, usual}); radiusM > localM && !p.peak {
			p.near.seen, p.near.usual = densities(radiusM)
		}
		usual = max(usual, p.near.usual)
		p.crowd = usual + max(seen-usual, 0)*habit.crowdPct/100
		// Reports must be fairly close to cover ground, even where there is nothing else. Those of households must be on every block.
		if p.near.usual = max(p.near.usual, oneIn(2*localM)); s.kinds.Of(p.kind).Household() {
			p.near.usual = max(p.near.usual, oneIn(2*s.sceneM))
		}
		return true
	})
}

// perArea returns the density of a mass on a disc.
func perArea(mass, radiusM int64) odds {
	if mass <= 0 {
		return never
	}
	return lnRatio(mass, square(radiusM)*22/7)
}

// reach returns the radius of the least disc around p that holds n values, or mostM
// if that holds fewer. It stops at the farthest value if there are fewer in all.
func (g *grid[T]) reach(p geo.Point, n int, mostM int64) int64 {
	squares := make([]int64, 0, 128)
	for radiusM := min(g.sizeM/4, mostM); ; radiusM = min(2*radiusM+1, mostM) {
		squares = squares[:0]
		g.near(p, radiusM, func(_ T, squared int64) { squares = append(squares, squared) })
		if len(squares) >= min(n, len(g.all)) && len(squares) > 0 {
			slices.Sort(squares)
			return geo.Sqrt(squares[min(n, len(squares))-1]) + 1
		}
		if radiusM == mostM {
			return mostM
		}
	}
}
