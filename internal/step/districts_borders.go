package step

import (
	"maps"
	"slices"

	"crest/internal/step/catalog"
)

// A group can be light in each district and heavy in all of them together. So the strays of the whole region
// are grouped first, and a district that could be a group's home weighs the whole group.

// acrossBorders gives strays the districts, beside their homes, in which a group of theirs might rank.
func (r *run) acrossBorders(strays []*stray, gaps []gap) map[*stray][]int {
	bars, guestOf := make([]uint64, len(gaps)), map[*stray][]int{}
	for d, g := range gaps {
		bars[d] = g.bar(r.thresholdIn(d))
	}
	for _, g := range group(r.Rules, strays, slices.Min(bars)).groups {
		if !g.mayBeOneEvent(r) || !g.crossesBorders() {
			continue
		}
		for _, d := range g.likelyHomes() {
			for _, item := range g.items {
				isNamesake := g.phrase != nil && item.onMap() // If it is at the scene, a window brings it.
				if isNew := d != item.home && !slices.Contains(guestOf[item], d); isNew && !isNamesake && g.score > bars[d] {
					guestOf[item] = append(guestOf[item], d)
				}
			}
		}
	}
	return guestOf
}

func (g *leftover) crossesBorders() bool {
	return slices.ContainsFunc(g.items, func(item *stray) bool { return item.home != g.items[0].home })
}

// mayBeOneEvent reports whether g has a name or a scene, or is most of what is reported on the ground that its kind may cover.
func (g *leftover) mayBeOneEvent(r *run) bool {
	if !g.isWide() {
		return true
	}
	fits := g.layout.size > townSize || g.layout.size == townSize && r.Rules.Lexicon.Kinds[g.kind-1].Spreads()
	return fits && 3*g.score >= 2*g.ofAnyKind
}

// likelyHomes returns the districts that have a fair share of g's pins or, if it has none, of its reports.
// An event's middle, or the district that hears most of it, may be in any of those.
func (g *leftover) likelyHomes() []int {
	const fairShare = 3
	isPlaced, shares := slices.ContainsFunc(g.items, (*stray).onMap), map[int]uint64{}
	var most uint64
	for _, item := range g.items {
		if d := item.home; d != catalog.NoHome && item.onMap() == isPlaced {
			shares[d] += item.Weight
			most = max(most, shares[d])
		}
	}
	maps.DeleteFunc(shares, func(_ int, share uint64) bool { return fairShare*share < most })
	return slices.Sorted(maps.Keys(shares))
}
