package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// noteRecurring marks the names of e that other places go by too. Most of those
// are too light for the catalog, so e would otherwise take all their reports.
func (s *sample) noteRecurring(e *catalog.Event) {
	if len(e.Shape) == 0 {
		return
	}
	e.Names = slices.Clone(e.Names)
	for i, known := range e.Names {
		if n := s.byText[known.Key]; n != nil {
			here, away, together := s.spreadOf(n, e.Shape)
			// In a sample, each light place of the same name has about one pin. So pins that lie apart count too.
			tooMany := away >= solidPins && 3*away >= here && !n.pins[0].certain() && !s.wideShape(e.Shape)
			switch {
			case n.mostlyHearsay():
				e.Names[i].Recurs = false // a pin elsewhere is only its sender's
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
	return s.small() && len(e.Shape) > 0 && !s.wideShape(e.Shape) && s.namesArea(n, e.Shape[0].Centre) && !n.mostlyHearsay() &&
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
		if points := len(piles(same)); points > 1 {
			together += points
		}
	}
	return len(pins) - len(elsewhere), len(elsewhere), together
}
