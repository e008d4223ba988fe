package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// An event's name comes with one trouble, or from one scene. A town's or a storm's comes with anything.

// findCommonTalk treats as a district's each name, other than a building's, that most of its users give with something else.
func (s *sample) findCommonTalk() {
	for _, n := range s.names {
		if n.district || n.class == plain || len(n.items) < solidPins || s.namesOneScene(n.key) {
			continue
		}
		users := thin(n.items)
		strangers, _ := votes(s.strangersAmong(users))
		// A name that never comes with a kind may be all that a strange trouble has.
		enough := strangers >= solidPins && mainKind(users) != 0 || strangers > 1 && n.isListedTown()
		n.district = enough && 2*strangers >= len(users)
	}
}

// findListedTowns treats as a district's each listed town that often follows another name. In a few reports the
// town may be all that an event is known by, but among many it would take the town's other troubles.
func (s *sample) findListedTowns() {
	for _, n := range s.names {
		if !s.small() && n.isListedTown() && !s.facilities.In(n.key) {
			n.district = n.district || 3*count(n.items, func(it *item) bool { return it.uses[0].name != n }) >= len(n.items)
		}
	}
}

// strangersAmong returns the items that have neither the commonest kind, nor one that is told of the commonest scene.
func (s *sample) strangersAmong(items []*item) []*item {
	var told feature.KindSet
	if main := mainKind(items); main != 0 {
		told = 1<<main | s.kinds.Related(main)
	}
	if scenes := areas(filter(items, isPinned), s.sceneCell); len(scenes) > 0 {
		scene := slices.MaxFunc(scenes, func(a, b []*item) int { return len(a) - len(b) })
		for _, same := range partition(scene, kindOf) {
			if len(scene) > 1 && 3*len(scene) >= count(items, isPinned) && 8*len(same) >= len(scene) {
				told |= 1 << same[0].Kind
			}
		}
	}
	return filter(items, func(it *item) bool { return !told.Has(it.Kind) && told&it.Kinds == 0 })
}

// isListedTown reports whether the gazetteer has n, as a place that may be as large as a town.
func (n *name) isListedTown() bool {
	return slices.ContainsFunc(n.items[0].uses, func(u use) bool { return u.name == n && u.whole && catalog.IsTown(u.phrase) })
}

// namesSurroundings reports whether n says only which town or district e is in.
func (s *sample) namesSurroundings(n *name, e *catalog.Event) bool {
	if e.Kind == catalog.Other || !n.district && !n.town && !n.isListedTown() {
		return false
	}
	there := func(it *item) bool { return it.liesIn(e.Shape) && !s.namesTown(n, it.Place) }
	return n.district || n.town || count(thin(n.pins), there) < solidPins
}
