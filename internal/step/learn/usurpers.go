package learn

import (
	"cmp"
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// A scene's reports may be of several troubles, and the commonest names its row. But an ID has an owner, who was sent for one of
// them. So once enough reports have shown an event's kind, an unrelated one gets its own ID, and never takes over the event's.

// isUnrelatedTo reports whether e, whose reports are in g, has shown its kind, and another kind is no part of that trouble.
// Casualties are a part of any hazard. A kind that the reader only guesses shows nothing.
func (s *sample) isUnrelatedTo(e *catalog.Event, other feature.Kind, g *group) bool {
	kind := s.kinds.Number(e.Kind)
	if e.Stale || !s.isEstablished(e) || e.Height.Guessed || kind == 0 || other == 0 || s.akin(kind, other) {
		return false
	}
	areCasualties := s.ofPeople(kind) && !s.isLack(other) || s.ofPeople(other) && !s.isLack(kind)
	return !areCasualties && s.kinds.Related(kind)&s.kinds.Related(other) == 0 && !s.areOfOneBlow(g, kind, other)
}

// surelyTell reports whether an eighth of some items surely tell of a kind, and no fewer than are guessed to.
func surelyTell(items []*item, kind feature.Kind) bool {
	items = thin(items)
	told := filter(items, func(it *item) bool { return it.Kind == kind })
	sure := len(told) - count(told, isGuessed)
	return 8*sure >= len(items) && 2*sure >= len(told)
}

// isUsurpedIn reports whether g is of a trouble that is unrelated to e, and none of its reports is of e's own.
func (s *sample) isUsurpedIn(e *catalog.Event, g *group) bool {
	kind := s.kinds.Number(e.Kind)
	return s.isUnrelatedTo(e, g.kind, g) && s.isUnrelatedTo(e, s.shownKind(g), g) && surelyTell(g.members(), g.kind) &&
		!slices.ContainsFunc(g.members(), func(it *item) bool { return s.akin(kind, it.Kind) })
}

// partUsurpers takes out of each live event's group the unrelated trouble that would give it another kind.
func (d *draft) partUsurpers(s *sample, priors []*prior) {
	for _, p := range priors {
		if !p.live || p.heir == nil || !d.mayLose(p) {
			continue
		}
		g, own := p.heir, s.around(p.heir)
		kind, shown := s.kinds.Number(p.Kind), own.shownKind(g)
		if !own.isUnrelatedTo(&p.Event, shown, g) || !own.displaces(shown, kind, g) || !surelyTell(g.members(), shown) {
			continue
		}
		usurpers := filter(g.members(), func(it *item) bool { return s.akin(shown, it.Kind) && !s.akin(kind, it.Kind) })
		if len(usurpers) > 0 && len(usurpers) < g.size() {
			s.partFrom(g, usurpers, priors).isUsurper = true
		}
	}
}

// partFarCasualties gives each live event of casualties that no witnesses have placed its own reports back, if they have gone to a hazard
// that they do not mention, and that witnesses pin in another town, at other cloudlets. That may be at a namesake, and its row would hide theirs.
// A bridge or a dam hardly has one so near.
func (d *draft) partFarCasualties(s *sample, priors []*prior) {
	const nextTownM = 5000
	for _, p := range priors {
		g := p.heir
		if !p.live || g == nil || p.Height.Ground != nil || p.Home() == nil || p.Stale || !s.ofPeople(s.kinds.Number(p.Kind)) {
			continue
		}
		around := catalog.Disc{Centre: *p.Home()}
		if len(p.Shape) > 0 {
			around = catalog.Outline(p.Shape)
		}
		witnesses := filter(thin(g.pins), isWitnessed)
		hazard := mainKind(witnesses)
		if len(witnesses) < 2 || hazard == 0 || s.ofPeople(hazard) || s.kinds.Of(hazard).Public() || around.Holds(*g.position(), nextTownM) {
			continue
		}
		own := filter(p.share, func(it *item) bool { return s.isCasualty(it) && !it.Kinds.Has(hazard) && !it.witnessed })
		isHeardThere := func(it *item) bool {
			return slices.ContainsFunc(thin(own), func(told *item) bool { return told.Producer == it.Producer })
		}
		if len(own) >= solidPins && 2*len(own) > len(p.share) && fairPart*count(witnesses, isHeardThere) < len(witnesses) {
			s.partFrom(g, own, priors)
		}
	}
}

// partFrom makes a group of some of g's members, and finds the heirs of g's events again. One of those may have had another or none,
// since the whole was of another trouble.
func (s *sample) partFrom(g *group, items []*item, priors []*prior) *group {
	part := gatherGroup(items)
	g.giveUp(part)
	part.candidate, part.top, g.kind = true, cmp.Or(part.top, s.leadName(items[0])), mainKind(g.members())
	s.groups = append(s.groups, part)
	s.score(g)
	s.score(part)
	sortDown(s.groups, func(g *group) int64 { return g.score })
	for _, p := range priors {
		if p.heir == g || slices.ContainsFunc(p.items, func(it *item) bool { return it.group == part }) {
			p.heir, p.share = nil, nil
			p.findHeir(s)
		}
	}
	return part
}
