package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// One report does not show whether its pin or its cloudlet is at its scene. A region's reports together show how often they are not.

// judgeCrowd tells each neighbourhood of a region how often its people pin wrongly, and whether they are a noisy crowd.
func judgeCrowd(region []*sample) {
	// So many troubles show it by their wrong pins, and twice as many by being told of from afar.
	const fewest = 5
	wrongPins, events := measureWrongPins(region)
	items, sited, told := 0, 0, map[string]bool{}
	for _, s := range region {
		for _, it := range s.items {
			if items++; it.Site != nil {
				sited++
			}
			if len(told) < 2*fewest && s.givesFarTown(it) {
				told[it.Phrases[0].Names[0]] = true
			}
		}
	}
	isEvacuated := isEvacuated(region)
	for _, s := range region {
		s.wrongPins, s.isNoisy = wrongPins, 2*sited > items && (2*events+len(told) >= 2*fewest || isEvacuated)
	}
}

// isEvacuated reports whether several scenes of a region are mostly told of in neighbourhoods where nobody pins their names.
func isEvacuated(region []*sample) bool {
	unpinned := map[string]int{}
	for _, s := range region {
		for _, n := range s.names {
			if s.isBuilding(n) && len(n.pins) == 0 {
				unpinned[n.key] += len(n.items)
			}
		}
	}
	scenes := map[string]bool{}
	for _, s := range region {
		for _, n := range s.names {
			if len(n.pins) > 0 && unpinned[n.key] > max(len(n.items), sureItems) {
				scenes[n.key] = true
			}
		}
	}
	return len(scenes) > 1
}

// givesFarTown reports whether it names a place, and then a listed town that is nowhere near its cloudlet.
func (s *sample) givesFarTown(it *item) bool {
	return it.Site != nil && it.Kind != 0 && len(it.Phrases) > 1 && s.isTown(it.Phrases[1]) && !it.Phrases[0].Address &&
		!slices.ContainsFunc(catalog.Listed(it.Phrases[1]), func(town *feature.Phrase) bool { return town.At.Distance(*it.Site) <= regionM })
}

// measureWrongPins returns the odds that a pin in some neighbourhoods lies away from the scene that its report names,
// and the number of events that have such pins.
func measureWrongPins(region []*sample) (_ odds, events int) {
	wrong, all := 0, 0
	for _, s := range region {
		for _, g := range filter(s.groups, func(g *group) bool {
			return len(g.pins) > 1 && g.top != nil && !g.top.namesakes && !s.kinds.Of(g.kind).Person()
		}) {
			stray := func(it *item) bool {
				return s.akin(g.kind, it.Kind) && (it.drawn || it.loose() || it.group != g && (len(it.group.pins) == 1 || s.wide(it.group)))
			}
			away := count(thin(g.top.pins), stray) + count(thin(g.top.items), func(it *item) bool { return wasHeard(it) || it.Source == feature.Site })
			wrong, all, events = wrong+away, all+away+min(g.localNames[g.top], mostThinned)+1, events+min(away, 1)
		}
	}
	if events < 2 { // One event's may be its namesakes'.
		return unheardOf, events
	}
	return lnRatio(wrong, all), events
}
