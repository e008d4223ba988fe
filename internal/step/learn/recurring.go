package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// noteRecurring marks the names of e that other places go by too. Most of those
// are too light for the catalog, so e would otherwise take all their reports.
func (s *sample) noteRecurring(e *catalog.Event) {
	e.Names = slices.Clone(e.Names)
	for i, known := range e.Names {
		if n := s.byText[known.Key]; n != nil {
			here, away, together := s.spreadOf(n, e.Shape)
			// In a sample, each light place of the same name has about one pin. So pins that lie apart count too.
			tooMany := away >= solidPins && 3*away >= here && !n.pins[0].certain() && !s.wideShape(e.Shape)
			switch {
			case s.toldFromHome(n):
				e.Names[i].Recurs = false // a pin elsewhere is only its sender's
			case len(e.Shape) == 0:
			case together > 1 && 2*together >= away || tooMany, here > 0 && s.holdsMore(n, e):
				e.Names[i].Recurs = true
			case here >= sureItems && together == 0 && 8*away < here:
				e.Names[i].Recurs = false
			}
		}
	}
}

// holdsMore reports whether n is of a town or a road in which e is only one scene. A large sample shows that by its pins.
func (s *sample) holdsMore(n *name, e *catalog.Event) bool {
	return s.small() && len(e.Shape) > 0 && !s.wideShape(e.Shape) && s.namesArea(n, e.Shape[0].Centre) && !s.toldFromHome(n) &&
		!s.oneInArea(n, s.kinds.Number(e.Kind))
}

// spreadOf counts the pins with the name n at a shape, those away from it, and
// those of the latter that lie together. Wrong pins scatter, or fall on one point.
func (s *sample) spreadOf(n *name, shape []catalog.Disc) (here, away, together int) {
	pins := thin(n.pins)
	elsewhere := filter(pins, func(it *item) bool {
		return !slices.ContainsFunc(shape, func(d catalog.Disc) bool { return d.Holds(it.Place, 2*s.sceneM) })
	})
	for _, same := range areas(elsewhere, s.sceneCell) {
		adopted := !slices.ContainsFunc(same, func(it *item) bool { return !it.certain() || !it.drawn || held(shape, it.group.pins) == 0 })
		if points := len(piles(same)); points > 1 && !adopted {
			together += points
		}
	}
	return len(pins) - len(elsewhere), len(elsewhere), together
}

// mayBeNamesake reports whether all of a group's reports are known, and several people pin them at a building of their own.
// Those who tell so of one address, or of a public trouble, are likelier a family at home.
func (s *sample) mayBeNamesake(g *group) bool {
	if len(g.pins) < 2 || !g.certain() || !s.atLandmark(g.pins[0]) || g.kind == 0 || s.kinds.Of(g.kind).Public() {
		return false
	}
	centre, pins := g.extent().centre, thin(g.pins)
	together := filter(pins, func(it *item) bool { return centre.Distance(it.Place) <= s.knotM() })
	senders, _ := votes(together)
	return senders > 1 && 2*len(together) > len(pins) && len(piles(together)) > 1 && !s.sheltered(g) && !s.namesTown(g.pins[0].lead, centre)
}

// areNamesakes reports whether two such groups lie too far apart to be neighbours.
func (s *sample) areNamesakes(a, b *group) bool {
	return s.mayBeNamesake(a) && s.mayBeNamesake(b) && a.extent().centre.Distance(b.extent().centre) > areaScenes*s.sceneM
}

// findNamesakes marks each name that two such groups go by. It does not if more of the name's pins lie
// outside them than in all but the largest: people then tell of it from home, and a pair is a couple.
func (s *sample) findNamesakes(groups []*group) {
	for _, same := range partition(filter(groups, s.mayBeNamesake), func(g *group) *name { return g.pins[0].lead }) {
		lead, inGroups, largest := same[0].pins[0].lead, 0, 0
		for _, g := range same {
			inGroups, largest = inGroups+len(g.pins), max(largest, len(g.pins))
		}
		fewTellers := len(lead.pins)-inGroups <= inGroups-largest
		lead.namesakes = fewTellers && slices.ContainsFunc(same, func(g *group) bool { return s.areNamesakes(same[0], g) })
	}
}
