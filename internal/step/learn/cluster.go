package learn

import (
	"crest/internal/rules"
	"crest/internal/step/feature"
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
	return s.joinByScene(remaining(groups))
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
		if g := pins[0].group; 5*len(pins) >= g.marked && 10*len(pins) >= len(g.pins) {
			groups = append(groups, g)
		}
	}
	if len(groups) < 2 {
		return
	}
	sortDown(groups, groupMass)
	anchor := groups[0].peak
	for _, g := range groups[1:] {
		whole := anchor.group()
		if namesDiffer(whole, g, fair) {
			continue
		}
		if c.name.standing == landmark || len(g.pins) < solidPins || !s.slopeTo(g.kind, anchor.centre, g.peak.centre).valley(slight) {
			join(whole, g)
		}
	}
}

const (
	// slopeScenes is the longest step uphill.
	slopeScenes = 3
	// floorScenes is how far from a peak its background is measured.
	floorScenes = 8
	// faintest is how many times lighter than its peak an atom may be.
	faintest = 12
)

// joinBySlope joins each group to the nearest denser atom that no valley or name
// parts it from, or marks it as that atom's fringe if it is hardly above the
// background.
func (s *sample) joinBySlope(atoms []*atom) {
	var denser [rules.MaxKinds + 1]*grid[*atom]
	floors := map[*atom]int64{}
	for _, a := range atoms {
		kind := a.kind()
		if denser[kind] == nil {
			denser[kind] = newGrid[*atom](slopeScenes * s.sceneM)
		}
		if g := a.group(); g.peak == a {
			if up := s.uphill(a, denser[kind]); up != nil {
				peak := up.group().peak
				if _, known := floors[peak]; !known {
					floors[peak] = max(peak.mass/faintest, s.background(kind, peak.centre, floorScenes*s.sceneM, 2*s.sceneM)/2)
				}
				if a.mass >= floors[peak] && !up.group().fringe {
					join(up.group(), g)
				} else {
					g.fringe = true
				}
			}
		}
		denser[kind].add(a.centre, a)
	}
}

func (s *sample) uphill(a *atom, denser *grid[*atom]) *atom {
	var near []*atom
	denser.near(a.centre, slopeScenes*s.sceneM, func(b *atom, _ int64) { near = append(near, b) })
	sortDown(near, func(b *atom) int64 { return -a.centre.DistanceSquared(b.centre) })
	for _, b := range near[:min(len(near), 3)] {
		if namesDiffer(b.group(), a.group(), fair) {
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

// habitPins is the size of a group that shows which kinds its kind is told with.
const habitPins = 8

// habits counts, for each kind, its sizeable scenes, and those of them at which
// each other kind is reported too.
type habits struct {
	scenes [rules.MaxKinds + 1]int
	with   map[[2]feature.Kind]int
}

// usual reports whether most scenes of kind a are also told as b. That shows
// related kinds that the lexicon does not list, and words that it misreads.
func (h *habits) usual(a, b feature.Kind) bool {
	n := h.with[[2]feature.Kind{a, b}]
	return n >= 3 && 5*n >= 2*h.scenes[a]
}

// joinByScene joins groups, of any kinds, that tell of one scene.
func (s *sample) joinByScene(groups []*group) []*group {
	lighter := newGrid[int](2 * s.sceneM)
	for i, g := range groups {
		lighter.add(g.extent().centre, i)
	}
	beside := make([][]*group, len(groups))
	s.habits.with = map[[2]feature.Kind]int{}
	for i, g := range groups {
		var kinds feature.KindSet
		lighter.near(g.extent().centre, max(s.sceneM, 2*g.extent().spreadM), func(j int, _ int64) {
			if j > i && s.samePlace(g, groups[j]) {
				beside[i], kinds = append(beside[i], groups[j]), kinds|1<<groups[j].kind
			}
		})
		if len(g.pins) >= habitPins && !g.fringe && s.standsOut(g) {
			s.habits.scenes[g.kind]++
			for k := range feature.Kind(rules.MaxKinds + 1) {
				if kinds.Has(k) {
					s.habits.with[[2]feature.Kind{g.kind, k}]++
				}
			}
		}
	}
	for i, g := range groups {
		for _, other := range beside[i] {
			if g.size() > 0 && other.size() > 0 && s.oneScene(g, other, fair) {
				if g.kind == 0 {
					g.kind = other.kind
				}
				g.take(other)
			}
		}
	}
	return remaining(groups)
}

// oneScene reports whether two groups at one place tell of the same thing.
func (s *sample) oneScene(large, small *group, d doubt) bool {
	a, b := large.kind, small.kind
	switch {
	case a == b:
		return a != 0 || !namesDiffer(large, small, d)
	case a == 0:
		return wordless(large, small)
	case b == 0:
		return wordless(small, large)
	case s.akin(a, b) || s.habits.usual(a, b):
		return true
	}
	// Reports that mention both kinds show that they go together here.
	forth, back := mentions(large, b), mentions(small, a)
	return 2*back >= len(small.pins) && (forth > 0 || 4*len(small.pins) <= len(large.pins)) || 3*forth >= len(large.pins) && back > 0
}

func mentions(g *group, kind feature.Kind) int {
	return count(g.pins, func(it *item) bool { return it.Kinds.Has(kind) })
}

// wordless reports whether a group of no known kind tells of its neighbour's
// event in words that the lexicon lacks, and is not chatter.
func wordless(kindless, known *group) bool {
	tagged := count(kindless.pins, func(it *item) bool { return it.Tagged })
	named := count(kindless.pins, func(it *item) bool {
		return count(it.marks, func(n *name) bool { return known.marks[n] > 0 }) > 0
	})
	return 4*named >= len(kindless.pins) || 2*tagged > len(kindless.pins)
}
