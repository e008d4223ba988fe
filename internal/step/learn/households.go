package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Strangers' pleas share many words that look like names, such as a clinic's or a chain store's. Each plea's own pin
// says more than those do.

func (s *sample) pleadsAtPin(it *item) bool {
	return it.pinned && s.facilities.PleadsAtPin(&it.Features, s.sceneM)
}

// partHouseholds divides into its scenes each group of pinned pleas that lie apart, unless a building or an address holds them together.
func (s *sample) partHouseholds() {
	for _, g := range slices.Clone(s.groups) {
		if g.size() < 2 || !s.ofPeople(g.kind) || s.kinds.Of(g.kind).Person() || g.area != nil || g.top != nil && s.namesOneScene(g.top.key) {
			continue
		}
		members := g.members()
		pleas := filter(members, func(it *item) bool { return it.Danger && it.pinned && it.spot != nil && it.certain() })
		scenes := areas(pleas, func(it *item) cell { return cellOf(it.Place, s.sceneM) })
		if len(scenes) < 2 || 2*len(scenes) <= len(members) {
			continue
		}
		g.dissolve()
		for _, scene := range scenes {
			part := gatherGroup(scene)
			part.candidate, s.groups = true, append(s.groups, part)
		}
	}
	s.groups = remaining(s.groups)
}

// partStrayPleas gives its own group to each pinned plea that a scene elsewhere has drawn in. No entry of that scene would match it.
func (s *sample) partStrayPleas() {
	for _, g := range slices.Clone(s.groups) {
		if len(g.pins) == 0 || s.coversGround(g) {
			continue
		}
		at := g.extent()
		strays := filter(g.members(), func(it *item) bool {
			return s.pleadsAtPin(it) && it.spot != nil && it.certain() && it.Place.Distance(at.centre) > 3*max(s.sceneM, at.spreadM)
		})
		for _, scene := range areas(strays, s.sceneCell) {
			for _, it := range scene {
				it.drawn = false
			}
			s.groups = append(s.groups, g.cede(scene))
		}
	}
}

// gatherTellers makes one group of four or more who tell of one passer-by at one name, each from another place in one town. Their pins
// are only where they stand. They join the one scene of that name, if it has one and they are at least as many as its witnesses.
// If other towns use the name much, it would not bring the group its reports, and each keeps their own.
func (s *sample) gatherTellers() {
	tellsOfPasserBy := func(it *item) bool { return it.Wording == feature.OfAPasserBy && s.leadName(it) != nil }
	told := remaining(filter(s.groups, func(g *group) bool { return len(g.pins) > 0 && 2*count(g.pins, tellsOfPasserBy) > len(g.pins) }))
	subject := func(g *group) *name { return s.leadName(filter(g.pins, tellsOfPasserBy)[0]) }
	for _, same := range partition(told, subject) {
		lead := subject(same[0])
		if len(same) < 2 || len(lead.pins) == 0 || s.facilities.Broad(lead.key) {
			continue
		}
		middle := measure(lead.pins).centre
		town := filter(same, func(g *group) bool {
			return g.kind == same[0].kind && g.extent().centre.Distance(middle) <= catalog.PasserByM/2
		})
		if 4*count(lead.pins, func(it *item) bool { return slices.Contains(town, it.group) }) >= 3*len(lead.pins) {
			s.gatherInTown(town, lead)
		}
	}
	s.groups = remaining(s.groups)
}

// mostShared returns what the most of some groups speak of in all their pins, and those groups. It returns
// none if they are under three quarters, or tell of both a man and a woman.
func mostShared(groups []*group) (circumstance feature.Term, sharing []*group) {
	for _, first := range evenly(groups, mostJudged) {
		for _, t := range first.pins[0].Circumstances() {
			lacks := func(it *item) bool { return !slices.Contains(it.Circumstances(), t) }
			if own := filter(groups, func(g *group) bool { return !slices.ContainsFunc(g.pins, lacks) }); len(own) > len(sharing) {
				circumstance, sharing = t, own
			}
		}
	}
	var people feature.People
	for _, g := range sharing {
		for _, it := range g.pins {
			people |= it.People
		}
	}
	if 4*len(sharing) < 3*len(groups) || people.AreOfBothSexes() {
		return 0, nil
	}
	return circumstance, sharing
}

func (s *sample) gatherInTown(all []*group, lead *name) {
	circumstance, town := mostShared(all)
	if len(town) == 0 {
		return
	}
	isScene := func(g *group) bool { return len(g.pins) >= solidPins && g.extent().spreadM <= s.knotM() }
	scenes, lone := filter(town, isScene), slices.DeleteFunc(slices.Clone(town), isScene)
	var tellers []*item
	for _, g := range lone {
		tellers = append(tellers, g.members()...)
	}
	home, at := &group{kind: town[0].kind, top: lead, candidate: true}, middleSite(tellers)
	if len(scenes) > 0 {
		home, at = scenes[0], scenes[0].position()
	}
	isFar := func(it *item) bool { return it.pinned && it.Place.Distance(*at) > catalog.PasserByM }
	if senders, _ := votes(tellers); senders < max(fewestSampled, len(home.pins)) || len(scenes) > 1 || at == nil || slices.ContainsFunc(tellers, isFar) {
		return
	}
	for _, g := range lone {
		*g = group{}
	}
	for _, it := range tellers {
		if it.pinned {
			it.takeAsHearsay()
		}
		home.addOther(it)
	}
	s.forgetUnpinned()
	home.tellers = circumstance
	if len(scenes) == 0 {
		s.groups = append(s.groups, home)
	}
}
