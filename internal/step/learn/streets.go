package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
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
			if sent.Site == nil || !s.facilities.OnlyStreets(&sent.Features) || g.isInTownAt(*sent.Site) {
				return false
			}
			home := slices.IndexFunc(grounds, func(h *group) bool { return h.kind == g.kind && h.isInTownAt(*sent.Site) })
			if home >= 0 {
				it.Evidence, it.asSent, g.mass = sent, nil, g.mass-it.mass()
				grounds[home].addOther(it)
			}
			return home >= 0
		})
	}
}

// isInTownAt reports whether g, which has whereabouts, lies at or near a cloudlet.
func (g *group) isInTownAt(site geo.Point) bool {
	if len(g.pins) == 0 {
		return g.whereabouts().Distance(site) <= catalog.OwnStreetsM
	}
	return g.extent().centre.Distance(site) <= g.extent().spreadM+catalog.OwnStreetsM
}
