package learn

import (
	"slices"

	"crest/internal/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// doubt is how much evidence a test needs to part two groups: the square of the
// standard deviations by which two counts must differ.
type doubt int64

const (
	// slight parts what the catalog holds as two events.
	slight doubt = 2
	fair   doubt = 5
	// grave parts what the catalog holds as one.
	grave doubt = 10
)

// namesDiffer reports whether each group has a mark that the other lacks, where
// chance would not explain the lack. Two names for one thing are mixed alike
// wherever it is reported.
func namesDiffer(a, b *group, d doubt) bool {
	lacks := func(other, home *group) bool {
		// Both sides are multiplied by home.marked.
		expected, seen := int64(home.marks[home.top]*other.marked), int64(other.marks[home.top]*home.marked)
		return 3*seen < expected && 3*expected >= int64(d)*int64(home.marked)
	}
	return a.top != nil && b.top != nil && a.top != b.top && lacks(a, b) && lacks(b, a)
}

// twins reports whether two groups are separate scenes even if they share a
// landmark: each has nicknames of its own, and the ground between them is empty.
func (s *sample) twins(large, small *group, d doubt) bool {
	return hasOwnNames(large, small, d) && hasOwnNames(small, large, d) &&
		s.slopeTo(small.kind, large.extent().centre, small.extent().centre).valley(d)
}

// sharesMark reports whether a mark of at least the given standing is prominent
// in both groups.
func sharesMark(a, b *group, least catalog.Standing) bool {
	in := func(n *name, g *group) bool {
		return n != nil && n.standing >= least && 4*g.marks[n] >= max(g.marked, 1)
	}
	return in(a.top, a) && in(a.top, b) || in(b.top, a) && in(b.top, b)
}

// slope is the density on the way from a heavier place to a lighter one, in pins.
type slope struct{ end, lowest int64 }

// slopeTo counts the pins of a kind across a strip, at its end and at three
// steps before the end. The steps lean to the end, as a valley between a large
// peak and a small one does.
func (s *sample) slopeTo(kind feature.Kind, from, to geo.Point) slope {
	east, north := from.Offset(to)
	length := max(from.Distance(to), 1)
	halfWidth := max(s.sceneM, length/4)
	var eighths [6]int64
	var endPins int64
	s.spots[kind].near(from.Move(east*3/4, north*3/4), length/2+halfWidth, func(p *spot, _ int64) {
		x, y := from.Offset(p.at)
		along, across := (x*east+y*north)/length, (x*north-y*east)/length
		if i := 8*along/length - 3; i >= 0 && i < 6 && max(across, -across) <= halfWidth {
			eighths[i] += p.mass
			if i >= 4 {
				endPins += int64(len(p.pins))
			}
		}
	})
	end := max(eighths[4]+eighths[5], 1)
	lowest := min(eighths[0]+eighths[1], eighths[1]+eighths[2], eighths[2]+eighths[3])
	return slope{endPins, (lowest*endPins + end/2) / end}
}

// valley reports whether the density clearly dips before the end.
func (p slope) valley(d doubt) bool {
	dip := p.end - p.lowest
	return 2*p.lowest < p.end && dip*dip >= int64(d)*(p.end+p.lowest)
}

// unbroken reports whether pins lead all the way to the end.
func (p slope) unbroken() bool {
	return p.lowest >= 2 && 2*p.lowest >= p.end || p.lowest >= solidPins && !p.valley(fair)
}

// background returns the usual mass of a kind in a disc of radiusM, distanceM from
// p. It is the third highest of eight directions, so a neighbour or two do not count.
func (s *sample) background(kind feature.Kind, p geo.Point, distanceM, radiusM int64) int64 {
	compass := [8][2]int64{{10, 0}, {7, 7}, {0, 10}, {-7, 7}, {-10, 0}, {-7, -7}, {0, -10}, {7, -7}}
	var masses [8]int64
	for i, to := range compass {
		masses[i] = s.massNear(kind, p.Move(to[0]*distanceM/10, to[1]*distanceM/10), radiusM)
	}
	slices.Sort(masses[:])
	return masses[5]
}

// wide reports whether g covers much more than a scene.
func (s *sample) wide(g *group) bool { return g.extent().spreadM > s.sceneM*3/2 }

// standsOut reports whether g is more than a patch of a crowd or of a fringe.
func (s *sample) standsOut(g *group) bool {
	top, at := g.marks[g.top], g.extent()
	named := g.named() || s.wide(g) && 5*count(g.pins, func(it *item) bool { return it.claimed }) >= len(g.pins)
	households := at.spreadM > s.sceneM && 2*g.marked >= len(g.pins) && 8*top <= g.marked
	if !named && (g.fringe || households) || g.kind == 0 && s.wide(g) && (!g.named() || g.top.standing < landmark || at.spreadM > areaScenes*s.sceneM) {
		return false
	}
	if at.spreadM > areaScenes*s.sceneM && (!named || s.unrelatedKinds(g.pins)) {
		// So much ground with no name, or with every sort of trouble, is a town.
		return false
	}
	// A tight group is judged by nearer surroundings, which its neighbours are not in.
	const tightestM = 75
	radius := max(min(tightestM+2*at.spreadM, s.sceneM), at.spreadM*3/2)
	own := max(g.peak.mass, held([]catalog.Disc{{Centre: at.centre, RadiusM: radius}}, g.pins))
	if named && s.wide(g) {
		// Its name sets it off from the crowd, if it has a fair share of its ground.
		var crowd int64
		for _, d := range s.cover(thin(g.pins), maxCuts) {
			crowd += s.unexplainedNear(g.kind, d, g.top)
		}
		return 4*g.mass >= crowd && places(g.pins) >= solidPins || 3*g.mass >= 2*crowd
	}
	if len(g.pins) >= sureItems && (named || 2*at.spreadM < s.sceneM) {
		// So many pins with one name, or so close, are no crowd's, whatever lies around.
		return true
	}
	around := s.background(g.kind, at.centre, radius*5/2, radius)
	return own >= 3*around || named && own >= 2*around
}

// samePlace reports whether the pins of small lie as those of large do.
func (s *sample) samePlace(large, small *group) bool {
	a, b := large.extent(), small.extent()
	distance := a.centre.Distance(b.centre)
	if !s.wide(large) {
		limit := s.sceneM
		if large.kind == small.kind {
			limit = min(max(limit, 2*a.spreadM+s.sceneM/4), s.sceneM*5/3)
		}
		return distance <= limit && b.spreadM <= 3*max(a.spreadM, s.sceneM/2)
	}
	if small.kind == large.kind && s.onGroundOf(large, small) {
		return true
	}
	// Much else lies within a wide event, so small must be wide too, or share its name.
	alike := len(small.pins) >= solidPins && 5*b.spreadM >= 2*a.spreadM && b.spreadM <= 3*a.spreadM
	chance := 2 * a.spreadM / geo.Sqrt(int64(len(small.pins)))
	return (alike || sharesMark(large, small, plain)) && distance <= a.spreadM/2+chance
}

// patchOf reports whether small lies on the ground of the wide group large, and
// is neither a tight scene of its own nor named as something else.
func (s *sample) patchOf(large, small *group) bool {
	const peakTimes = 4
	if large.ground == nil {
		pins := thin(large.pins)
		large.ground = &ground{s.cover(pins, maxCuts), quantile(pins, 75, func(it *item) int64 { return it.atom.mass })}
	}
	at := small.extent()
	if !slices.ContainsFunc(large.ground.shape, func(d catalog.Disc) bool { return d.Holds(at.centre, 0) }) {
		return false
	}
	tight := len(small.pins) > fewestSampled && 2*at.spreadM < s.sceneM
	peak := small.pins[0].atom.mass >= peakTimes*large.ground.atomMass
	switch {
	case sharesMark(large, small, plain) || s.wide(small):
		return true
	case small.named():
		return !tight && !namesDiffer(large, small, fair)
	}
	return !tight || !peak
}

// onGroundOf reports whether small is a patch of large that should help to shape
// it. A sparse patch without its names may as well be of the crowd around it.
func (s *sample) onGroundOf(large, small *group) bool {
	const sparserTimes = 6
	if !s.patchOf(large, small) {
		return false
	}
	usual := large.ground.atomMass
	return sharesMark(large, small, plain) || usual >= solidPins*small.pins[0].mass() && sparserTimes*small.pins[0].atom.mass >= usual
}

func overlap(a, b extent) bool { return a.centre.Distance(b.centre) <= 2*(a.spreadM+b.spreadM) }

// apart reports whether two groups, the first the heavier, are different events.
func (s *sample) apart(large, small *group, d doubt) bool {
	switch {
	case len(large.pins) == 0 || len(small.pins) == 0:
		return !s.akin(large.kind, small.kind) && large.kind != 0 && small.kind != 0
	case large.kind != small.kind && !s.oneScene(large, small, d):
		return true
	case s.samePlace(large, small) || s.wide(large) && s.patchOf(large, small):
		return false
	case d == grave && s.wide(large) && s.wide(small) && overlap(large.extent(), small.extent()):
		// Each end of a wide event may have its own landmarks.
		return false
	case namesDiffer(large, small, d) || s.twins(large, small, d) || large.kind != small.kind && !sharesMark(large, small, plain):
		return true
	}
	from, to := large.extent(), small.extent()
	if gap := from.centre.Distance(to.centre) - 2*(from.spreadM+to.spreadM); gap > 2*areaScenes*s.sceneM {
		return true
	}
	if d == grave && (s.wide(large) || s.wide(small)) && !small.named() {
		// A sample of a wide event is patchy.
		return false
	}
	return !sharesMark(large, small, landmark) && s.slopeTo(small.kind, from.centre, to.centre).valley(d)
}
