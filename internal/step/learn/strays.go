package learn

import "slices"

// Some reports of any event have a wrong pin, a new nickname or a misread kind. Each would get a row beside its event's.

// dropStrays dissolves the slight groups that are likelier such reports of a far heavier event in their town than troubles
// of their own. It does so only in a crowd that is seen to pin wrongly, and never for a house or a sender in danger.
func (s *sample) dropStrays() {
	const heavier = 5
	if s.wrongPins == unheardOf {
		return
	}
	groups := remaining(s.groups)
	for _, g := range slices.Backward(groups) {
		senders, _ := votes(g.members())
		if senders > solidPins || !s.mayBeStrays(g) {
			continue
		}
		if slices.ContainsFunc(groups, func(h *group) bool { return h.size() >= heavier*senders && h != g && s.explains(h, g) }) {
			g.dissolve()
		}
	}
	s.groups = remaining(s.groups)
}

// mayBeStrays reports whether nothing shows g to have a scene of its own.
func (s *sample) mayBeStrays(g *group) bool {
	atOwnHouse := func(it *item) bool {
		return it.SenderAtStake() && it.pinned || slices.ContainsFunc(it.uses, func(u use) bool { return u.whole && u.phrase.Address && !isCorner(u.phrase) })
	}
	return len(g.pins) < solidPins && !slices.ContainsFunc(g.members(), atOwnHouse) && (len(g.pins) == 0 || s.mayBeWrong(g.pins, g))
}

// explains reports whether h is in g's town, and has either g's name or, unless g names another building, its trouble.
func (s *sample) explains(h, g *group) bool {
	here, there := g.whereabouts(), h.whereabouts()
	if here == nil || there == nil || here.Distance(*there) > townM {
		return false
	}
	usedByH := func(n *name) bool { return slices.ContainsFunc(n.items, func(it *item) bool { return it.group == h }) }
	named := slices.ContainsFunc(g.members(), func(it *item) bool { return slices.ContainsFunc(s.placeNames(it, g.kind), usedByH) })
	akin := s.akin(g.kind, h.kind) || h.kinds.Has(g.kind)
	if named {
		return akin || !s.surelyLacks(g, h.kind)
	}
	return akin && !slices.ContainsFunc(g.members(), func(it *item) bool { return slices.ContainsFunc(it.uses, s.isOwnPlace) })
}
