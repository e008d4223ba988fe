package step

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
)

// Guards prove nothing once they are divided, and are not asked for where the evidence holds every unmatched
// report. There the evidence itself is weighed against the counted threshold, whatever learning made of it.

// leftover is the unmatched reports of one kind under one guard.
type leftover struct {
	leftoverKey
	items []*learn.Evidence
	score uint64
	// name is how the first writes it, if the guard is a name's.
	name string
	// around is the window for any kind, if the guard is a window that is wider than a scene.
	around guard.Key
}

type leftoverKey struct {
	guard guard.Key
	kind  feature.Kind
}

// leftovers returns the groups of unmatched reports that would be ranked if they were events, heaviest first. A
// group shares a name or a scene, or else a wider window in which its kind has two thirds of the unmatched weight.
func (r *run) leftovers() (heavy []*leftover) {
	groups, ofAnyKind := r.gatherLeftovers()
	groups = slices.DeleteFunc(groups, func(g *leftover) bool {
		g.score = r.weightOf(g.items)
		inCrowd := g.around != 0 && (3*g.score < 2*ofAnyKind[g.around] || len(g.items) < crowd)
		return inCrowd || !r.wouldRank(g, g.items)
	})
	// Windows overlap, so a group is listed only for reports that no other stands for.
	slices.SortStableFunc(groups, func(a, b *leftover) int {
		return cmp.Or(cmp.Compare(a.precedence(), b.precedence()), cmp.Compare(b.score, a.score))
	})
	listed := map[*learn.Evidence]bool{}
	for _, g := range groups {
		if !r.wouldRank(g, slices.DeleteFunc(slices.Clone(g.items), func(item *learn.Evidence) bool { return listed[item] })) {
			continue
		}
		heavy = append(heavy, g)
		for _, item := range g.items {
			listed[item] = true
		}
	}
	slices.SortStableFunc(heavy, func(a, b *leftover) int { return cmp.Compare(b.score, a.score) })
	return heavy
}

// gatherLeftovers returns every group, names and finer windows first, and the weight in each window for any kind.
func (r *run) gatherLeftovers() (groups []*leftover, ofAnyKind map[guard.Key]uint64) {
	facilities, index := catalog.NewFacilities(r.Rules), map[leftoverKey]*leftover{}
	ofAnyKind = map[guard.Key]uint64{}
	add := func(item *learn.Evidence, key guard.Key, name string, around guard.Key) {
		// A guard that is not divided has been weighed exactly.
		if !r.seenAll() && !r.divided[key] {
			return
		}
		at := leftoverKey{key, item.Kind}
		if index[at] == nil {
			index[at] = &leftover{leftoverKey: at, name: name, around: around}
			groups = append(groups, index[at])
		}
		index[at].items = append(index[at].items, item)
	}
	for _, item := range r.evidence.unmatched {
		if item.Corrected {
			continue
		}
		for _, p := range item.Phrases {
			// A pin says more than a town's name, a road's or a nickname, which many troubles share.
			building := p.Address || facilities.IsLandmark(p) && !facilities.Broad(p.Names[0])
			if building || item.Source != feature.Pin && facilities.NameClass(p) > catalog.Plain {
				add(item, guard.OfName(p.Names[0]), p.Text, 0)
			}
		}
		if item.Source != feature.Pin && item.Source != feature.Gazetteer {
			continue
		}
		around := guard.Windows(item.Place, 0)
		for i, key := range slices.Backward(guard.Windows(item.Place, item.Kind)) {
			ofAnyKind[around[i]] += item.Weight * r.Rules.MaxWeight()
			if i >= len(around)-guard.Shifts {
				add(item, key, "", 0)
			} else if item.Kind != 0 {
				add(item, key, "", around[i])
			}
		}
	}
	return groups, ofAnyKind
}

// wouldRank reports whether some items of a group outweigh the last ranked event. A sample must
// hold a crowd of them, and reports of no known kind, which are mostly chatter, must be many.
func (r *run) wouldRank(g *leftover, items []*learn.Evidence) bool {
	score := r.weightOf(items)
	switch {
	case !r.seenAll() && len(items) < crowd:
		return false
	case !r.seenAll(), g.kind == 0 && !slices.ContainsFunc(items, func(item *learn.Evidence) bool { return item.Danger }):
		return score > r.least()
	}
	return score > r.threshold()
}

// weightOf returns the most that items could score as an event. A reporter's must be together, the heaviest first.
func (r *run) weightOf(items []*learn.Evidence) (weight uint64) {
	for i, item := range items {
		if i == 0 || item.Reporter != items[i-1].Reporter {
			weight += item.Weight * r.Rules.MaxWeight()
		}
	}
	return weight
}

// precedence puts first the groups that say most: a crowd under a name or at a scene, then one on wider ground, and then a few reports.
func (g *leftover) precedence() int {
	switch {
	case len(g.items) < crowd:
		return 2
	case g.around != 0:
		return 1
	}
	return 0
}

func (g *leftover) unresolved() ranking.Unresolved {
	u := describe(guard.Sum{Key: g.guard, Score: g.score}, g.items)
	u.Name = cmp.Or(g.name, u.Name)
	return u
}
