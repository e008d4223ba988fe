package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// A scene that is too light for the catalog still has reports, and those would go to a far namesake that is in it.

// keepFromNamesakes returns the priors that need an entry so that no event takes the witnesses of a scene in
// another town, however light that is. taken has the items that each of next takes.
func (d *draft) keepFromNamesakes(s *sample, priors, next []*prior, taken [][]*item) (needed []*prior) {
	hasEntry, heirOf := map[*group]bool{}, map[*group]*prior{}
	for _, p := range priors {
		hasEntry[p.heir] = hasEntry[p.heir] || p.next != nil
		if old := heirOf[p.heir]; !p.merged && (old == nil || p.claim() > old.claim()) {
			heirOf[p.heir] = p
		}
	}
	for i, p := range next {
		if p.next.Home() == nil || p.live && !d.mayLose(p) || d.holdsClosed(p.ID) {
			continue
		}
		ground := catalog.Disc{Centre: *p.next.Home()}
		if len(p.next.Shape) > 0 {
			ground = catalog.Outline(p.next.Shape)
		}
		isElsewhere := func(it *item) bool {
			return !it.loose() && !hasEntry[it.group] && len(it.group.pins) > 1 && !ground.Holds(*it.group.position(), catalog.AfarM)
		}
		for _, items := range partition(filter(taken[i], isElsewhere), groupOf) {
			g := items[0].group
			if len(items) < 2 || !slices.ContainsFunc(g.pins, isWitnessed) || len(d.Events)+len(needed) >= s.mostEvents() {
				continue
			}
			own := heirOf[g]
			if own == nil {
				own = &prior{heir: g}
			}
			hasEntry[g], own.isNamesake, needed = true, true, append(needed, own)
		}
	}
	return needed
}

// withOwnItems extends taken by some more entries, each of which takes its own group.
func withOwnItems(taken [][]*item, more []*prior) [][]*item {
	isTheirs := map[*group]bool{}
	for _, p := range more {
		isTheirs[p.heir] = true
	}
	for i := range taken {
		taken[i] = slices.DeleteFunc(taken[i], func(it *item) bool { return isTheirs[it.group] })
	}
	for _, p := range more {
		taken = append(taken, p.heir.members())
	}
	return taken
}
