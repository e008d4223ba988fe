package learn

import (
	"slices"

	"crest/internal/step/feature"
)

const (
	// scenePins is the size of a group that shows which kinds its kind is told with.
	scenePins = 8
	maxScenes = 64
)

// joinByScene joins groups, of any kinds, that tell of one scene.
func (s *sample) joinByScene(groups []*group) []*group {
	clear(s.scenes[:])
	lighter := newGrid[int](2 * s.sceneM)
	for i, g := range groups {
		lighter.add(g.extent().centre, i)
	}
	beside := make([][]*group, len(groups))
	for i, g := range groups {
		if len(g.pins) == 1 && !g.certain() {
			continue
		}
		lighter.near(g.extent().centre, s.sceneM+3*g.extent().spreadM, func(j int, _ int64) {
			if j > i && s.samePlace(g, groups[j]) {
				beside[i] = append(beside[i], groups[j])
			}
		})
		sortDown(beside[i], groupMass)
		if len(g.pins) >= scenePins && len(s.scenes[g.kind]) < maxScenes && s.standsOut(g) {
			s.scenes[g.kind] = append(s.scenes[g.kind], g.extent())
		}
	}
	for i, g := range groups {
		for _, other := range beside[i] {
			if g.size() > 0 && other.size() > 0 && s.oneScene(g, other, fair) {
				if g.kind == 0 && 4*other.mass >= g.mass {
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
	case namesDiffer(large, small, d) && s.sideBySide(large, small) || s.toldApart(large, small, d):
		return false
	case a == 0:
		return wordless(large, small, d)
	case b == 0:
		return wordless(small, large, d)
	}
	// Two unrelated events seldom share a wide ground as well as a name.
	if s.wide(large) && s.wide(small) && 3*small.mass <= large.mass && sharesMark(large, small, proper) {
		return true
	}
	minor := 2*small.mass <= large.mass || d == grave
	return s.akin(a, b) || toldTogether(large, small, d) || minor && (s.usuallyWith(large, small, d) || s.usuallyWith(small, large, d))
}

// sideBySide reports whether two groups' pins are measurably off each other's centre.
func (s *sample) sideBySide(a, b *group) bool {
	p, q := a.extent(), b.extent()
	return min(p.spreadM, q.spreadM) > 0 && p.centre.Distance(q.centre) > max(p.spreadM, q.spreadM, s.sceneM*2/3)
}

// toldApart reports whether two groups at one spot are two events, although their
// kinds might be one scene's: each has nicknames that the other's reporters never
// use, few reports mention both kinds, and other scenes have one without the other.
func (s *sample) toldApart(a, b *group, d doubt) bool {
	if !hasOwnNames(a, b, d) || !hasOwnNames(b, a, d) || toldTogether(a, b, fair) {
		return false
	}
	if a.kind == 0 {
		a, b = b, a
	}
	with, without := s.scenesWith(a, b)
	return without > with
}

// hasOwnNames reports whether a fair share of g's pins have marks that other lacks.
// A mark counts only if its users' cloudlets also report other, since one event
// is worded and named differently from place to place.
func hasOwnNames(g, other *group, d doubt) bool {
	if min(g.marked, len(other.pins)) < solidPins {
		return false
	}
	reports := map[int]bool{}
	for _, it := range other.members() {
		reports[it.Producer] = true
	}
	own := count(g.pins, func(it *item) bool {
		return reports[it.Producer] && slices.ContainsFunc(it.marks, func(n *name) bool {
			expected := g.marks[n] * len(other.pins)
			return g.marks[n] > 1 && expected >= 2*len(g.pins) && 8*other.marks[n]*len(g.pins) < expected
		})
	})
	return 8*own >= len(g.pins) && own*len(other.pins) >= int(d)*len(g.pins)
}

// toldTogether reports whether many reports mention the kinds of both groups.
func toldTogether(large, small *group, d doubt) bool {
	mentions := func(g *group, kind feature.Kind) int {
		return count(g.pins, func(it *item) bool { return it.Kinds.Has(kind) })
	}
	forth, back := mentions(large, small.kind), mentions(small, large.kind)
	// A few mentions in a large group are noise.
	if 30*forth < len(large.pins) {
		forth = 0
	}
	return (forth+back)*(2+int(d)/2) >= len(small.pins) && (forth > 0 || 2*len(small.pins) <= len(large.pins))
}

// usuallyWith reports whether other scenes of g's kind have about as much of the
// other group's kind. That shows related kinds that the lexicon does not list,
// and words that it misreads.
func (s *sample) usuallyWith(g, other *group, d doubt) bool {
	with, without := s.scenesWith(g, other)
	if d == grave {
		return with > without
	}
	return with >= 3*without+2
}

// scenesWith counts the other scenes of g's kind that have about as much of the
// other group's kind as g's has, and those that clearly lack it.
func (s *sample) scenesWith(g, other *group) (with, without int) {
	share := 256 * other.mass / max(g.mass, 1)
	pin := other.mass / int64(other.size())
	for _, at := range s.scenes[g.kind] {
		radius := max(s.sceneM, at.spreadM)
		expected, seen := s.massNear(g.kind, at.centre, radius)*share/256, s.massNear(other.kind, at.centre, radius)
		switch {
		case at.centre.Distance(g.extent().centre) <= radius:
		case 5*seen+5*pin >= 2*expected && 2*seen <= 5*expected+5*pin && seen >= 2*pin:
			with++
		case expected >= 3*pin && 5*seen < expected:
			without++
		}
	}
	return with, without
}

// wordless reports whether a group of no known kind tells of its neighbour's
// event in words that the lexicon lacks, and is not chatter.
func wordless(kindless, known *group, d doubt) bool {
	tagged := count(kindless.pins, func(it *item) bool { return it.Tagged })
	named := count(kindless.pins, func(it *item) bool {
		return count(it.marks, func(n *name) bool { return known.marks[n] > 0 }) > 0
	})
	if count(known.pins, (*item).unread)*(4+int(d)) >= len(known.pins) && !kindless.named() {
		return true
	}
	return named*(2+int(d)/2) >= len(kindless.pins) || 2*tagged > len(kindless.pins) && !kindless.named()
}
