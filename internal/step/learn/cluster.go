package learn

import (
	"crest/internal/rules"
	"crest/internal/step/catalog"
)

// method puts every pin of a sample in a group, given its atoms and claims.
type method func(s *sample, atoms []*atom, claims []claim)

// clusterByPeaks joins atoms that share a mark or a slope. An atom joins only
// uphill, so two peaks never chain together through the pins between them.
func clusterByPeaks(s *sample, atoms []*atom, claims []claim) {
	for _, c := range claims {
		s.joinByMark(c)
	}
	s.joinBySlope(atoms)
}

// groupPins returns the groups of pins, heaviest first.
func (s *sample) groupPins(cluster method) []*group {
	atoms := s.findAtoms()
	claims := s.findMarks()
	groups := make([]*group, len(atoms))
	for i, a := range atoms {
		groups[i] = &group{kind: a.kind(), peak: a}
		for _, it := range a.pins {
			groups[i].addPin(it)
		}
	}
	cluster(s, atoms, claims)
	// Parts of a wide event may show their common ground only once some have joined.
	return s.joinByScene(s.joinByScene(remaining(groups)))
}

// remaining returns the groups that still have members, heaviest first.
func remaining(groups []*group) []*group {
	groups = filter(groups, func(g *group) bool { return g.size() > 0 })
	sortDown(groups, groupMass)
	return groups
}

// joinByMark joins the groups in which a claim's mark is prominent. Only a
// landmark's name joins across a valley: other words may describe both sides.
func (s *sample) joinByMark(c claim) {
	var groups []*group
	for _, pins := range partition(c.pins, func(it *item) *group { return it.group }) {
		if g := pins[0].group; 5*len(pins) >= g.marked && 10*len(pins) >= len(g.pins) || len(pins) > 1 && 20*len(pins) >= len(g.pins) {
			groups = append(groups, g)
		}
	}
	if len(groups) < 2 || !c.exclusive && !s.prominent(c) {
		return
	}
	sortDown(groups, groupMass)
	anchor := groups[0].peak
	for _, g := range groups[1:] {
		whole := anchor.group()
		if namesDiffer(whole, g, fair) || s.twins(whole, g, fair) {
			continue
		}
		if c.name.standing == landmark || len(g.pins) < solidPins || !s.slopeTo(g.kind, anchor.centre, g.peak.centre).valley(slight) {
			join(whole, g)
		}
	}
}

// prominent reports whether a claim has a fair share of its kind's pins on its
// own ground. A street's name has not, in a town full of such reports.
func (s *sample) prominent(c claim) bool {
	at := measure(c.pins)
	radius := at.spreadM*3/2 + s.sceneM
	ground := catalog.Disc{Centre: at.centre, RadiusM: radius}
	own, all := held([]catalog.Disc{ground}, c.pins), s.unexplainedNear(c.pins[0].Kind, ground, c.name)
	if len(c.pins) < fewestSampled {
		return 2*own > all
	}
	return 6*own >= all
}

const (
	// slopeScenes is the longest step uphill.
	slopeScenes = 4
	// floorScenes is how far from a peak its background is measured.
	floorScenes = 8
	// faintest is how many times lighter than its peak an atom may be.
	faintest       = 12
	mostNeighbours = 4
)

// joinBySlope joins each group to the nearest denser atom that no valley or name
// parts it from, or marks it as that atom's fringe if it is hardly above the
// background. Where groups meet at a high saddle, they are one ridge.
func (s *sample) joinBySlope(atoms []*atom) {
	var denser [rules.MaxKinds + 1]*grid[*atom]
	for _, a := range atoms {
		kind := a.kind()
		if denser[kind] == nil {
			denser[kind] = newGrid[*atom](slopeScenes * s.sceneM)
		}
		var near []*atom
		denser[kind].near(a.centre, slopeScenes*s.sceneM, func(b *atom, _ int64) { near = append(near, b) })
		denser[kind].add(a.centre, a)
		sortDown(near, func(b *atom) int64 { return -a.centre.DistanceSquared(b.centre) })
		near = near[:min(len(near), mostNeighbours)]
		if g := a.group(); g.peak == a {
			if up := s.uphill(a, near); up != nil && s.aboveFloor(a, up.group()) {
				join(up.group(), g)
			} else if up != nil {
				g.fringe = true
			}
		}
		for _, b := range near {
			if s.isSaddle(a, b) {
				join(b.group(), a.group())
			}
		}
	}
}

// aboveFloor reports whether a is dense enough to be a part of g, and not of the
// background around it.
func (s *sample) aboveFloor(a *atom, g *group) bool {
	peak := g.peak
	if peak.floor == 0 {
		peak.floor = 1 + max(peak.mass/faintest, s.background(g.kind, peak.centre, floorScenes*s.sceneM, 2*s.sceneM)/2)
	}
	return !g.fringe && a.mass >= peak.floor
}

// isSaddle reports whether the way from the denser atom b to a joins their groups
// without dipping clearly below the lower of their peaks.
func (s *sample) isSaddle(a, b *atom) bool {
	g, h := a.group(), b.group()
	if g == h || g.peak == a || len(a.pins) < solidPins || !s.aboveFloor(a, g) || !s.aboveFloor(a, h) || namesDiffer(g, h, fair) {
		return false
	}
	lower := g.peak
	if h.peak.rank > lower.rank {
		lower = h.peak
	}
	way := s.slopeTo(a.kind(), b.centre, a.centre)
	return way.lowest > 0 && !way.valley(fair) && !s.slopeTo(a.kind(), a.centre, b.centre).valley(grave) && 6*a.mass >= lower.mass
}

// uphill returns the first of the denser atoms near a that a's group leans on, or nil.
func (s *sample) uphill(a *atom, near []*atom) *atom {
	for _, b := range near {
		if b.group() == a.group() || namesDiffer(b.group(), a.group(), fair) {
			continue
		}
		distance, way := a.centre.Distance(b.centre), s.slopeTo(a.kind(), b.centre, a.centre)
		// Too few pins to show a slope still belong to a scene that is as loose.
		loose := distance <= 2*s.sceneM && distance <= 4*measure(b.pins).spreadM && !way.valley(fair)
		if distance <= s.sceneM*4/3 || way.unbroken() || loose {
			return b
		}
	}
	return nil
}
