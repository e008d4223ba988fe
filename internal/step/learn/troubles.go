package learn

import (
	"slices"

	"crest/internal/step/feature"
)

// One who is flooded often has no power either, and says so. That makes the flood no part of the outage: each needs its own
// help. So two heavy troubles of unrelated kinds are never one group, whatever the odds have said.

// heavyPart is how many times fewer reports than the other a heavy trouble may have. Some of any event's are misread.
const heavyPart = 6

// coversGround is wide, but does not go by the usual event's spread: in a flooded town, that is wide too.
func (s *sample) coversGround(g *group) bool {
	return len(g.pins) > 0 && (g.area != nil || g.extent().spreadM > 2*s.sceneM)
}

// areUnrelated reports whether two known kinds cannot be one incident. At one scene, any hazard brings needs with it, and two
// kinds may both be of a third: a collapse and a blocked road are a bridge that is down.
func (s *sample) areUnrelated(a, b feature.Kind, isWide bool) bool {
	mayShareAScene := s.isNeed(a) || s.isNeed(b) || s.kinds.Related(a)&s.kinds.Related(b) != 0
	return a != 0 && b != 0 && !s.akin(a, b) && (isWide || !mayShareAScene)
}

// A crash or a blast is one incident with the fire, the leak and the blocked road that it brings.
var (
	blows      = []string{"crash", "explosion"}
	aftermaths = []string{"crash", "explosion", "fire", "gas", "chemical", "road", "bridge", "building", "collapse", "debris"}
)

// areOfOneBlow reports whether a crash or a blast has brought both of two kinds to g's scene. A twelfth of the pins there, and
// several, must surely tell of it. Those of each kind must lie on the same spot, and most must mention it or go by its name.
func (s *sample) areOfOneBlow(g *group, a, b feature.Kind) bool {
	if len(g.pins) == 0 || !slices.Contains(aftermaths, s.kinds.Of(a).Name) || !slices.Contains(aftermaths, s.kinds.Of(b).Name) || s.coversGround(g) {
		return false
	}
	tellsOfBlow := func(it *item) bool {
		return !it.Guessed && slices.ContainsFunc(blows, func(blow string) bool { return it.Kinds.Has(s.kinds.Number(blow)) })
	}
	pins := g.pins[0].in.sceneAt(g.extent()).pins
	struck := filter(pins, tellsOfBlow)
	if len(struck) < solidPins || 12*len(struck) < len(pins) {
		return false
	}
	at, names := measure(struck).centre, filter(tallyNames(struck), func(t *tally) bool { return t.name.class > plain && 3*t.whole >= len(struck) })
	isOfIt := func(it *item) bool {
		return tellsOfBlow(it) || !it.hasAddress() && slices.ContainsFunc(names, func(t *tally) bool { return it.has(t.name) })
	}
	follows := func(kind feature.Kind) bool {
		own := filter(pins, func(it *item) bool { return it.Kind == kind })
		return 2*count(own, isOfIt) > len(own) && 3*measure(own).centre.Distance(at) <= s.sceneM
	}
	return follows(a) && follows(b)
}

// tellingOnly counts the items that surely tell of one kind, and not of another.
func tellingOnly(items []*item, kind, other feature.Kind) int {
	return count(items, func(it *item) bool { return it.Kind == kind && !it.Guessed && !it.Kinds.Has(other) })
}

// areBothHeavy reports whether so many reports of each of two troubles are too many to be the other's, misread.
func areBothHeavy(a, b int) bool { return min(a, b) >= cutPins && heavyPart*min(a, b) >= max(a, b) }

// areTwoTroubles reports whether two groups are of unrelated troubles that are both wide, or both heavy.
func (s *sample) areTwoTroubles(a, b *group) bool {
	isWide := s.coversGround(a) || s.coversGround(b)
	if !s.areUnrelated(a.kind, b.kind, isWide) || !isWide && s.areOfOneBlow(a, a.kind, b.kind) {
		return false
	}
	x, y := tellingOnly(a.members(), a.kind, b.kind), tellingOnly(b.members(), b.kind, a.kind)
	return areBothHeavy(x, y) || s.coversGround(a) && s.coversGround(b) && min(x, y) >= solidPins
}

// isSecondTrouble reports whether p holds both g and a group of its own kind, which are two troubles. Its ID stays with its kind.
func (s *sample) isSecondTrouble(p *prior, g *group, shares [][]*item) bool {
	kind := s.kinds.Number(p.Kind)
	return g.kind != kind && !p.Stale && slices.ContainsFunc(shares, func(share []*item) bool {
		return share[0].group.kind == kind && len(share) >= cutPins && s.areTwoTroubles(share[0].group, g)
	})
}

// partTroubles takes out of each group the heavy troubles that are unrelated to its own.
func (s *sample) partTroubles() {
	for _, g := range slices.Clone(s.groups) {
		if g.size() < 2*cutPins {
			continue
		}
		members, kind, isWide := g.members(), g.kind, s.coversGround(g)
		for _, same := range partition(members, kindOf) {
			other := same[0].Kind
			areHeavy := areBothHeavy(tellingOnly(members, kind, other), tellingOnly(same, other, kind))
			if areHeavy && s.areUnrelated(kind, other, isWide) && !s.areOfOneBlow(g, kind, other) {
				s.groups = append(s.groups, g.cede(same))
			}
		}
	}
}

// cede makes a group of some of g's members. Each that placed g places it, and it covers ground if g does.
func (g *group) cede(items []*item) *group {
	part, top := &group{candidate: true}, g.top
	part.refill(items, g.area)
	g.shed()
	for _, h := range []*group{g, part} {
		if h.top == nil {
			h.top = top
		}
	}
	return part
}

// dropStrayKinds leaves with no kind each large group that only some guesses give one. Its trouble is one that the lexicon lacks.
func (s *sample) dropStrayKinds() {
	for _, g := range s.groups {
		members := thin(g.members())
		sure := count(members, func(it *item) bool { return it.Kind != 0 && !it.Guessed })
		if len(members) >= sureItems && 12*sure < len(members) && 3*count(members, func(it *item) bool { return it.Kind == g.kind }) < len(members) {
			g.kind = 0
		}
	}
}
