package step

import (
	"slices"
	"sync"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
)

// Sorting the strays into groups was most of a ranking's computing after the last push. It needs nothing from
// the count but a bar, so it is done while the count is on its way. journal/after-the-last-push.md has the figures.

// grouping is the groups of some strays that weigh more than a bar, names and finer windows first.
type grouping struct {
	weights unmatchedWeights
	groups  []*leftover
}

// groupingAhead is a grouping that may still be in the making.
type groupingAhead struct {
	strays []*learn.Evidence
	bar    uint64
	get    func() grouping
}

// waitingSource is a Source whose answers take time. Meanwhile runs work that asks it nothing, and may return before that is done.
type waitingSource interface {
	Meanwhile(work func())
}

// groupAhead begins the grouping that the next count will most likely call for.
func (r *run) groupAhead() {
	source, waits := r.source.(waitingSource)
	if !waits {
		return
	}
	rules, strays := r.Rules, r.patchedWithout(func(_ int, id catalog.ID) bool { return r.State.Ranked[id] > 0 })
	bar := r.forecast().Threshold / 2
	r.grouping = groupingAhead{strays, bar, sync.OnceValue(func() grouping { return group(rules, strays, bar) })}
	get := r.grouping.get
	source.Meanwhile(func() { get() })
}

// grouped returns a grouping of some strays whose bar is at most the threshold.
func (r *run) grouped(strays []*learn.Evidence) grouping {
	if ahead := r.grouping; ahead.get != nil && ahead.bar <= r.threshold() && slices.Equal(ahead.strays, strays) {
		return ahead.get()
	}
	return group(r.Rules, strays, r.threshold())
}

func group(r *rules.Rules, strays []*learn.Evidence, bar uint64) grouping {
	all := grouping{weights: weighUnmatched(r, strays)}
	index := map[leftoverKey]*leftover{}
	eachLeftover(r, strays, func(item *learn.Evidence, g leftover) {
		if chatter := g.around != 0 && g.kind == 0; chatter || all.weights.under[g.leftoverKey] <= bar {
			return
		}
		known := index[g.leftoverKey]
		if known == nil {
			known = new(g)
			index[g.leftoverKey], all.groups = known, append(all.groups, known)
		}
		known.items = append(known.items, item)
	})
	for _, g := range all.groups {
		if g.score = all.weights.of(g.items); g.around != 0 && r.Lexicon.Kinds[g.kind-1].Spreads() {
			g.localShare = all.weights.localShare(g)
		}
	}
	return all
}
