package learn

import (
	"slices"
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
