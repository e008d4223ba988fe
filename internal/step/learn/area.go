package learn

import (
	"maps"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// area is connected ground on which one kind is far denser than usual, such as a
// flooded town. It may have any size and form.
type area struct {
	spots []*spot
	// near holds the spots of its kind that are in the surroundings of its own.
	near map[*spot]bool
}

const (
	// farDenser is how many times its usual density a kind has on an area: nearly four.
	farDenser = 13 * nat / 10
	// areaOdds is the evidence that an area needs beyond that. Chance has many places to try.
	areaOdds = 18 * nat
)

// findAreas returns the areas, and makes each the crowd on its ground, so that
// only what stands out from it forms a group of its own.
func (s *sample) findAreas() (found []*area) {
	var grounds [][]*spot
	tried := map[*spot]bool{}
	dense := func(p *spot) bool {
		return !s.oneKind && !tried[p] && p.area == nil && p.kind != 0 && p.near.seen-p.near.usual >= nat && !s.kinds.Of(p.kind).Person()
	}
	for _, start := range s.spots {
		if !dense(start) {
			continue
		}
		// Two spots are connected if each is in the other's surroundings.
		spots := []*spot{start}
		tried[start] = true
		for i := 0; i < len(spots); i++ {
			p := spots[i]
			s.spotsOfKind[p.kind].near(p.at, p.near.radiusM, func(q *spot, squared int64) {
				if dense(q) && squared <= square(q.near.radiusM) && !s.areOnFarStreets(p, q) {
					tried[q], spots = true, append(spots, q)
				}
			})
		}
		if len(spots) > neighbours {
			grounds = append(grounds, spots)
		}
	}
	for _, spots := range s.joinAlongside(grounds) {
		if a := s.areaOf(spots); a != nil {
			found = append(found, a)
		}
	}
	return found
}

// followsAStreet reports whether a kind is a trouble of a roadway, or of the mains under it.
func (s *sample) followsAStreet(kind feature.Kind) bool {
	return slices.Contains([]string{"road", "gas", "sewage"}, s.kinds.Of(kind).Name)
}

// areOnFarStreets reports whether two spots of a trouble that follows a street lie well apart, on different streets that many name.
func (s *sample) areOnFarStreets(p, q *spot) bool {
	if p.at.Distance(q.at) <= neighbourScenes*s.sceneM || !s.followsAStreet(p.kind) {
		return false
	}
	hasOwnStreet := func(it, other *item) bool {
		return slices.ContainsFunc(it.uses, func(u use) bool {
			return u.whole && len(u.name.pins) > neighbours && !other.has(u.name) && s.isRoad(u.name)
		})
	}
	return hasOwnStreet(p.pins[0], q.pins[0]) && hasOwnStreet(q.pins[0], p.pins[0])
}

// joinAlongside joins the connected grounds that run side by side. The more pins a street has, the nearer
// are each one's neighbours, until none of those is on the next street.
func (s *sample) joinAlongside(grounds [][]*spot) [][]*spot {
	groundOf := map[*spot]int{}
	for i, spots := range grounds {
		for _, p := range spots {
			groundOf[p] = i
		}
	}
	for i := range grounds {
		j, found := s.alongside(i, grounds, groundOf)
		if !found {
			j, found = s.acrossChanceGap(i, grounds, groundOf)
		}
		if found {
			for _, p := range grounds[i] {
				groundOf[p] = j
			}
			grounds[i], grounds[j] = nil, append(grounds[j], grounds[i]...)
		}
	}
	return grounds
}

// alongside returns another ground that a fifth of one's spots face, along a front that is several times as long as the gap is wide.
func (s *sample) alongside(own int, grounds [][]*spot, groundOf map[*spot]int) (ground int, found bool) {
	pins, gapM, fronts := somePins(grounds[own]), areaScenes*s.sceneM, map[int][]*item{}
	for _, it := range pins {
		s.spotsOfKind[it.Kind].near(it.Place, gapM, func(q *spot, _ int64) {
			if other, known := groundOf[q]; known && other != own && !slices.Contains(fronts[other], it) {
				fronts[other] = append(fronts[other], it)
			}
		})
	}
	for _, other := range slices.Sorted(maps.Keys(fronts)) {
		faces := 5*len(fronts[other]) >= len(pins) && 3*measure(fronts[other]).spreadM >= 2*gapM
		if faces && s.mayCrossGap(pins, somePins(grounds[other])) {
			return other, true
		}
	}
	return 0, false
}

// acrossChanceGap returns another ground of a flood or the like, if both are as dense as anywhere up to a gap that chance may leave among so few pins.
func (s *sample) acrossChanceGap(own int, grounds [][]*spot, groundOf map[*spot]int) (ground int, found bool) {
	// A gap with room for so many pins is left empty in about one flood in a million.
	const mostMissing = 20
	spots := grounds[own]
	if len(spots) == 0 || len(spots) > mostThinned || !s.kinds.Of(spots[0].kind).Spreads() {
		return 0, false
	}
	var a, b *spot
	near, least := s.spotsOfKind[spots[0].kind], square(neighbourScenes*s.sceneM)
	for _, p := range spots {
		near.near(p.at, geo.Sqrt(least), func(q *spot, squared int64) {
			if other, known := groundOf[q]; known && other != own && squared < least {
				a, b, least = p, q, squared
			}
		})
	}
	if a == nil {
		return 0, false
	}
	pinsAround := func(at geo.Point) (n int64) {
		near.near(at, geo.Sqrt(least)-1, func(q *spot, _ int64) { n += int64(len(q.pins)) })
		return n
	}
	usual := quantile(somePins(slices.Concat(spots, grounds[groundOf[b]])), 50, func(it *item) int64 { return pinsAround(it.Place) })
	beside := pinsAround(a.at) + pinsAround(b.at)
	// Each count is of ground that is twice as long as the gap.
	return groundOf[b], usual+beside <= 4*mostMissing && 3*beside >= 2*usual
}

// somePins returns enough pins to stand for some spots.
func somePins(spots []*spot) (pins []*item) {
	for _, p := range spots {
		pins = append(pins, p.pins[0])
	}
	return evenly(pins, 4*mostJudged)
}

// mayCrossGap reports whether one event may cover two grounds and the silent one between them. A flood or a fire
// does, whatever the streets are called. A trouble that follows a street is two, if each ground goes by names of its own.
func (s *sample) mayCrossGap(a, b []*item) bool {
	goesByOwn := func(pins, others []*item) bool {
		own, shared := s.countNaming(pins, others)
		return 3*own >= len(pins) && 2*own > shared
	}
	return !s.followsAStreet(a[0].Kind) || !goesByOwn(a, b) || !goesByOwn(b, a)
}

// countNaming counts the pins that give a proper name which is rare among others, and those that give one which is not.
// A hashtag that both use is the storm's, and no place.
func (s *sample) countNaming(pins, others []*item) (own, shared int) {
	isOwn := map[*name]bool{}
	for _, t := range tallyNames(pins) {
		elsewhere := count(others, func(it *item) bool { return it.has(t.name) })
		isOwn[t.name] = t.count*len(others) > 4*elsewhere*len(pins)
	}
	giving := func(suits func(use) bool) int {
		return count(pins, func(it *item) bool {
			return slices.ContainsFunc(it.uses, func(u use) bool { return u.whole && u.name.class > plain && suits(u) })
		})
	}
	return giving(func(u use) bool { return isOwn[u.name] }), giving(func(u use) bool { return !isOwn[u.name] && !u.isHashtag() })
}

// areaOf returns the area that connected spots make, or nil if chance would make as much.
func (s *sample) areaOf(all []*spot) *area {
	spots := filter(all, func(p *spot) bool { return !p.peak })
	if len(spots) <= neighbours {
		return nil
	}
	var pins []*item
	for _, p := range spots {
		pins = append(pins, p.pins...)
	}
	// Each scene on it counts once, and a few scenes together are left to the bells.
	kind, lift := spots[0].kind, s.lift(spots, massOf(pins))
	scenes := partition(pins, func(it *item) cell { return cellOf(it.Place, s.sceneM) })
	if int64(len(scenes))*(lift-farDenser) < areaOdds || 2*measure(pins).spreadM < areaScenes*s.sceneM || s.atBuildings(pins) {
		return nil
	}
	a := &area{near: map[*spot]bool{}}
	for _, p := range all {
		// The surroundings of a household just outside reach into the area, but its nearest pins do not.
		closeM := max(s.spotsOfKind[kind].reach(p.at, solidPins+1, p.near.radiusM), s.sceneM)
		if p.peak || perArea(s.massNear(kind, p.at, closeM)*3/4, closeM)-p.near.usual >= min(lift-ln(2), 2*nat) {
			p.area, p.crowd, a.spots = a, max(p.crowd, p.near.seen), append(a.spots, p)
			s.spotsOfKind[kind].near(p.at, p.near.radiusM, func(q *spot, _ int64) { a.near[q] = a.near[q] || !s.areOnFarStreets(p, q) })
		}
	}
	return a
}

// lift returns how many times denser than usual a kind is on the ground of some of its spots. They
// were chosen for their own surroundings, so it is measured anew over all that ground.
func (s *sample) lift(spots []*spot, mass int64) odds {
	var ground kindMasses
	var mean odds
	kind, counted := spots[0].kind, map[*spot]bool{}
	for _, p := range spots {
		mean += (p.near.seen - p.near.usual) / int64(len(spots))
		s.flat.near(p.at, p.near.radiusM/2, func(q *spot, _ int64) {
			if !counted[q] {
				counted[q], ground[q.kind] = true, ground[q.kind]+q.mass
			}
		})
	}
	rest, _ := ground.others(kind)
	return min(mean, lnRatio(max(ground[kind], mass), rest)-s.shares[kind])
}

// fillAreas makes a group of each area. It takes in the groups of its kind on or
// beside its ground, unless they stand out from it.
func (s *sample) fillAreas(areas []*area, groups []*group) []*group {
	for _, a := range filter(areas, func(a *area) bool { return len(a.spots) > 0 }) {
		whole := &group{kind: a.spots[0].kind, area: a}
		for _, p := range a.spots {
			for _, it := range filter(p.pins, inCrowd) {
				whole.addPin(it)
			}
		}
		for _, g := range groups {
			if s.isPartOf(whole, g) {
				whole.take(g)
			}
		}
		if len(whole.pins) > neighbours {
			groups = append(groups, whole)
		} else {
			whole.dissolve()
		}
	}
	return remaining(groups)
}

// takeEdges gives each area the nameless groups at its edge that were too small to be known when it was filled.
// One or two such pins would get an ID, and with it all later reports from that ground.
func (s *sample) takeEdges() {
	for _, whole := range filter(s.groups, func(g *group) bool { return g.area != nil }) {
		for _, g := range s.groups {
			if s.isPartOf(whole, g) && s.nameless(g) && s.kinds.Of(g.kind).Spreads() {
				whole.take(g)
			}
		}
	}
}

// isPartOf reports whether g is only a part of the group of an area.
func (s *sample) isPartOf(whole, g *group) bool {
	return g.kind == whole.kind && g.area == nil && whole.area.covers(g.pins) && (s.shareGround(whole, g) || !s.standsOn(whole.area, g))
}

// shareGround reports whether two groups cover about the same ground. Those who name its town are no event apart from those who do not.
func (s *sample) shareGround(a, b *group) bool {
	if !s.coversGround(a) || !s.coversGround(b) {
		return false
	}
	x, y := a.extent(), b.extent()
	return 2*min(x.spreadM, y.spreadM) >= max(x.spreadM, y.spreadM) && x.centre.Distance(y.centre) <= x.spreadM+y.spreadM
}

// covers reports whether a fair share of pins lie on or beside a.
func (a *area) covers(pins []*item) bool {
	return 3*count(pins, func(it *item) bool { return a.near[it.spot] }) > len(pins)
}

// standsOn reports whether a group that an area covers is an event of its own: a building, or
// a clear peak that has nicknames, is a good part of the whole or lies outside.
func (s *sample) standsOn(a *area, g *group) bool {
	// Chance makes many small peaks along a street, but a group that is strung from those is no peak itself.
	peaked := 2*count(g.pins, inPeak) > len(g.pins) && s.risesAbove(a, g)
	if g.named() && !s.wide(g) && s.isBuilding(g.top) && (peaked || g.top.class == landmark) {
		return true
	}
	nicknamed := count(g.pins, func(it *item) bool {
		return it.lead != nil && g.localNames[it.lead] > 1 && !it.hasAddress()
	})
	inside := count(g.pins, func(it *item) bool { return it.spot.area == a })
	return peaked && len(g.pins) > neighbours && (2*nicknamed > len(g.pins) || 4*len(g.pins) >= len(a.spots) || 2*inside < len(g.pins))
}

// risesAbove reports whether g's kind is much denser in g's middle than on most of an area.
func (s *sample) risesAbove(a *area, g *group) bool {
	at := g.extent()
	radiusM := max(at.spreadM, s.sceneM)
	var ground []*item
	for _, p := range a.spots {
		if !p.peak {
			ground = append(ground, p.pins[0])
		}
	}
	usual := quantile(evenly(ground, mostJudged), 50, func(it *item) int64 { return s.massNear(g.kind, it.Place, radiusM) })
	return s.massNear(g.kind, at.centre, radiusM) >= 3*usual
}

func inPeak(it *item) bool { return it.spot.peak }

// atBuildings reports whether most pins name a building, and so tell of places and not of ground.
func (s *sample) atBuildings(pins []*item) bool {
	return 3*count(pins, s.atLandmark) > 2*len(pins)
}
