package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// A call centre that is given only a town looks up the town's point, and each map has another. The reports on such
// a point look like a scene, but may be from anywhere in the town.

// joinTownPoints marks the groups that lie on a town's point, and joins those of one town and trouble.
func (s *sample) joinTownPoints() {
	var found []*group
	for _, g := range remaining(s.groups) {
		town := s.townPointOf(g, solidPins)
		if town == nil {
			continue
		}
		// A point has many troubles, and which of them leads is partly chance.
		i := slices.IndexFunc(found, func(h *group) bool {
			return h.onPointOf.name == town.name && (s.akin(h.kind, g.kind) || s.shownKind(h) == s.shownKind(g))
		})
		if i >= 0 {
			found[i].take(g)
			found[i].area = &area{}
		} else if g.onPointOf = s.townPointOf(g, fewestSampled); g.onPointOf != nil {
			found = append(found, g)
		}
	}
}

// townPointOf returns a use of the listed town that g's pins stand for, or nil. So many senders must give that town,
// with different troubles, on one exact point in it. The trapped and the hurt keep their own scene.
func (s *sample) townPointOf(g *group, fewest int) *use {
	townWide := (s.befallsMany(g.kind) || s.kinds.Of(g.kind).Household()) && !s.ofPeople(g.kind)
	if len(g.pins) < fewest || s.wide(g) || !townWide {
		return nil
	}
	pins := thin(g.pins)
	pile := slices.MaxFunc(piles(pins), func(a, b []*item) int { return len(a) - len(b) })
	isTown := func(u use) bool {
		return u.whole && catalog.IsTown(u.phrase) && u.phrase.At.Distance(pile[0].Place) <= 2*int64(u.phrase.ExtentM)
	}
	for _, t := range tallyNames(pile) {
		first := t.users[0]
		i := slices.IndexFunc(first.uses, func(u use) bool { return u.name == t.name && isTown(u) })
		senders, _ := votes(t.users)
		differ := slices.ContainsFunc(t.users, func(it *item) bool { return it.Kinds != first.Kinds })
		if i >= 0 && senders >= fewest && differ && !atOwnPlace(pins) {
			return &first.uses[i]
		}
	}
	return nil
}

// atOwnPlace reports whether a third of some pins give one proper name that is no town's.
func atOwnPlace(pins []*item) bool {
	return slices.ContainsFunc(tallyNames(pins), func(t *tally) bool {
		isOwn := func(u use) bool { return u.name == t.name && !catalog.IsTown(u.phrase) }
		return t.whole > 1 && 3*t.whole > len(pins) && t.name.class > plain && !t.name.district && slices.ContainsFunc(t.users[0].uses, isOwn)
	})
}
