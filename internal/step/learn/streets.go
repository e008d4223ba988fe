package learn

import (
	"cmp"
	"slices"

	"crest/internal/step/catalog"
)

// Every town has an Oak Street. So a report of a flood or the like that names only a street, and has no pin, is of the town that it was sent from.

// keepStreetsAtHome gives such reports to the group that covers the ground at their cloudlet, if one in another town has them.
func (s *sample) keepStreetsAtHome() {
	grounds := filter(s.groups, func(g *group) bool { return s.kinds.Of(g.kind).Spreads() && s.coversGround(g) })
	for _, g := range s.groups {
		if len(grounds) == 0 || len(g.pins) == 0 || !s.kinds.Of(g.kind).Spreads() {
			continue
		}
		g.others = slices.DeleteFunc(g.others, func(it *item) bool {
			sent := cmp.Or(it.asSent, it.Evidence)
			if sent.Site == nil || !s.facilities.OnlyStreets(&sent.Features) || g.isInTownOf(sent) {
				return false
			}
			home := slices.IndexFunc(grounds, func(h *group) bool { return h.kind == g.kind && h.isInTownOf(sent) })
			if home >= 0 {
				it.Evidence, it.asSent, g.mass = sent, nil, g.mass-it.mass()
				grounds[home].addOther(it)
			}
			return home >= 0
		})
	}
}

// isInTownOf reports whether g, which has pins, lies at or near a report's cloudlet.
func (g *group) isInTownOf(e *Evidence) bool {
	return g.extent().centre.Distance(*e.Site) <= g.extent().spreadM+catalog.OwnStreetsM
}
