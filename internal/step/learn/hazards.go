package learn

import (
	"slices"

	"crest/internal/step/feature"
)

// Needs at a building may be one incident with a hazard there. The hazard is then what the
// event is called, and it is no part of needs that were there before it, unless it is their cause.

// ofPeople reports whether a need is one that any hazard brings with it.
func (s *sample) ofPeople(need feature.Kind) bool {
	return slices.Contains([]string{"medical", "death", "missing", "evacuation", "rescue"}, s.kinds.Of(need).Name)
}

// hazardBeside reports whether it surely tells of a hazard that is unrelated to a need.
func (s *sample) hazardBeside(need feature.Kind, it *item) bool {
	return it.Kind != 0 && !it.Guessed && !s.isNeed(it.Kind) && !s.akin(need, it.Kind)
}

// isNuisance reports whether a hazard only lies in the way.
func (s *sample) isNuisance(hazard feature.Kind) bool {
	return slices.Contains([]string{"road", "tree", "debris", "sewage", "animal"}, s.kinds.Of(hazard).Name)
}

// mayBringNeed reports whether one of two kinds is a need that may come with the other. A row
// for a blocked road must not hide the sick who are at the same corner.
func (s *sample) mayBringNeed(a, b feature.Kind) bool {
	return (s.isNeed(a) || s.isNeed(b)) && !s.isNuisance(a) && !s.isNuisance(b)
}

// outranks reports whether an event of a need is called by a hazard that fewer tell of. What
// only lies in the way says less than the need does, and no event may lose weight by its name.
func (s *sample) outranks(hazard, need feature.Kind) bool {
	return s.isNeed(need) && !s.isNeed(hazard) && !s.akin(need, hazard) && !s.isNuisance(hazard) && s.kinds.Of(hazard).Weight >= s.kinds.Of(need).Weight
}

// shownKind returns g's kind, or the hazard at its scene that outranks it.
func (s *sample) shownKind(g *group) feature.Kind {
	if !s.isNeed(g.kind) || s.wide(g) {
		return g.kind
	}
	members := thin(g.members())
	hazards := filter(members, func(it *item) bool { return stands(it) && s.hazardBeside(g.kind, it) && s.outranks(it.Kind, g.kind) })
	hazard := mainKind(hazards)
	if n := count(hazards, func(it *item) bool { return it.Kind == hazard }); n >= solidPins && 8*n >= len(members) {
		return hazard
	}
	return g.kind
}

// learnsItsCause reports whether p, with no ruling on it, is to be called by the hazard that brought it about.
// Medical needs are taken so only if they are injuries, since any shelter has the others without a hazard.
func (d *draft) learnsItsCause(s *sample, p *prior) bool {
	need := s.kinds.Number(p.Kind)
	own := filter(p.share, func(it *item) bool { return it.Kind == need })
	hasCause := s.ofPeople(need) && (p.Kind != "medical" || 2*count(own, (*item).TellsOfInjury) > len(own))
	return hasCause && s.outranks(s.shownKind(p.heir), need) && len(d.ordersOn(p.ID)) == 0 && d.mayLose(p)
}

// partHazards takes a hazard out of the group of each live event of needs that has never counted it.
func (d *draft) partHazards(s *sample, priors []*prior) {
	for _, p := range priors {
		need := s.kinds.Number(p.Kind)
		if !p.live || p.heir == nil || !s.isNeed(need) || s.around(p.heir).wide(p.heir) || d.learnsItsCause(s.around(p.heir), p) {
			continue
		}
		g := p.heir
		hazards := filter(g.members(), func(it *item) bool {
			readOtherwise := p.Stale && d.mayBeCounted(it)
			return it.was != p && !readOtherwise && s.hazardBeside(need, it) && !it.Kinds.Has(need)
		})
		if len(hazards) == 0 || len(hazards) < fewestSampled && !hazards[0].certain() {
			continue
		}
		s.partFrom(g, hazards, priors)
	}
}

// isLoneLack reports whether w tells of a lack, of water or the like, at a hazard where nobody tells of another need.
func (s *sample) isLoneLack(home, w *wording) bool {
	otherNeed := func(it *item) bool { return s.isNeed(it.Kind) && !s.akin(it.Kind, w.kind) }
	return s.isLack(w.kind) && home.kind != 0 && !s.isNeed(home.kind) && !slices.ContainsFunc(thin(home.members()), otherNeed)
}

// isLack reports whether a kind is a lack, of water or the like.
func (s *sample) isLack(kind feature.Kind) bool { return s.isNeed(kind) && !s.ofPeople(kind) }

// isCasualty reports whether it surely tells of people who are hurt, trapped or dead.
func (s *sample) isCasualty(it *item) bool {
	name := s.kinds.Of(it.Kind).Name
	return !it.Guessed && (name == "death" || name == "rescue" || name == "medical" && it.TellsOfInjury())
}

// wouldHideCasualties reports whether g tells of casualties, and home of a lack, with no hazard behind either.
// A row for the lack would send the wrong help.
func (s *sample) wouldHideCasualties(home, g *group) bool {
	if !s.isLack(home.kind) || !s.ofPeople(g.kind) || s.shownKind(home) != home.kind || s.shownKind(g) != g.kind {
		return false
	}
	members := thin(g.members())
	return 2*count(members, func(it *item) bool { return s.isCasualty(it) && !it.Kinds.Has(home.kind) }) > len(members)
}
