package learn

import (
	"slices"
	"sort"

	"crest/internal/step/catalog"
)

// bar says how heavy a group must be to be in the catalog. A sampled score is
// rough, so the bar stands well below the last ranked score.
type bar struct {
	kinds *catalog.Kinds
	k     int
	// scores are the estimates for the groups that can be ranked, highest first.
	scores []int64
	// last is the estimate for rank k, or zero if there are fewer.
	last int64
	// ranked is the k-th score of the latest ranking, or zero if that had fewer.
	ranked int64
	// tied counts the groups of each score that have been given a place.
	tied map[int64]int
	// fresh is the value of a vote of this epoch, or zero if too little of the epoch
	// follows the learning cut to matter. freshShare is their part of the sample, in 1,024ths.
	fresh      uint64
	freshShare int64
}

const (
	// EnterBelow sets where an event enters: at last/EnterBelow. It leaves at last/leaveBelow. One that
	// shields its reports from a heavier event enters at last/shieldBelow.
	EnterBelow  = 3
	shieldBelow = 8
	leaveBelow  = 10
	// A rising event enters at last/risingBelow.
	risingBelow = 6
	// Where scores are exact, an event enters within enterRanks times k places,
	// and leaves past leaveRanks times k, unless it is nearly tied with rank k.
	enterRanks = 3
	leaveRanks = 4
)

func stands(it *item) bool { return !it.Ended && !it.Corrected }

// place returns how many groups are heavier than score.
func (b *bar) place(score int64) int {
	return sort.Search(len(b.scores), func(i int) bool { return b.scores[i] <= score })
}

// nextPlace is place, but puts each group after the earlier ones that it ties with.
func (b *bar) nextPlace(g *group) int {
	b.tied[g.score]++
	return b.place(g.score) + b.tied[g.score] - 1
}

// admits reports whether g, with place groups before it, is heavy enough to enter.
func (b *bar) admits(g *group, place int) bool {
	reporters, _ := votes(g.members())
	if !g.certain() {
		return reporters >= fewestSampled && (EnterBelow*g.score >= b.last || risingBelow*g.score >= b.last && b.rising(g))
	}
	// Later reports often show whose these are, and an ID that is given must then be merged.
	if showsNoScene := reporters == 1 || reporters <= fewestSampled && len(g.pins) < 2; showsNoScene {
		return place < b.k
	}
	return EnterBelow*g.score >= b.last && (place < enterRanks*b.k || 10*g.score >= 9*b.last)
}

// rising reports whether g has twice the usual share of this epoch's votes. It may
// then be ranked by the cut, and to find it by its guard would take three more rounds.
func (b *bar) rising(g *group) bool {
	return b.freshShare > 0 && b.shareOfFresh(g.members()) >= 2*b.freshShare
}

func (b *bar) shareOfFresh(items []*item) int64 {
	var fresh int64
	for _, it := range items {
		if it.Value == b.fresh {
			fresh += it.mass()
		}
	}
	return 1024 * fresh / max(massOf(items), 1)
}

// shields reports whether g is worth an entry because another event has its reports.
func (b *bar) shields(g *group) bool {
	return len(g.pins) >= fewestSampled && shieldBelow*g.score >= b.last
}

// contends reports whether g may well be ranked.
func (b *bar) contends(g *group) bool { return 4*g.score >= 3*b.last }

// ranks reports whether g would be ranked, unless by a tie.
func (b *bar) ranks(g *group) bool { return b.place(g.score) < b.k }

// light reports whether g is so far from being ranked that a rough entry will do.
// What the entry misses counts under the guards.
func (b *bar) light(g *group) bool { return len(g.pins) > 0 && 2*g.score < b.last }

// keeps reports whether the live event p is heavy enough to stay.
func (b *bar) keeps(p *prior) bool {
	_, mass := votes(p.items)
	score := mass * int64(b.kinds.Of(b.kinds.Number(p.Kind)).Weight)
	if p.heir != nil {
		score = max(score, p.heir.score)
	}
	if score == 0 || leaveBelow*score < b.last {
		return false
	}
	sampled := slices.ContainsFunc(p.items, func(it *item) bool { return !it.certain() })
	return sampled || b.place(score) < leaveRanks*b.k || 4*score >= 3*b.last
}
