package learn

import (
	"maps"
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

func (d *draft) newBar(s *sample, priors []*prior) *bar {
	b := &bar{kinds: s.kinds, k: s.rules.Settings.K, scores: d.likelyScores(s, priors)}
	if len(b.scores) >= b.k {
		b.last = b.scores[b.k-1]
	}
	if set := s.rules.Settings; set.Lead() >= set.Epoch()/10 {
		b.fresh = uint64(set.Window)
		b.freshShare = b.shareOfFresh(s.items)
	}
	return b
}

// likelyScores returns the scores that the groups would be ranked with, highest first. Ended votes and closed
// events add nothing, and groups that are shown as one event have one score.
func (d *draft) likelyScores(s *sample, priors []*prior) (scores []int64) {
	shownAs, closed, overlay := map[*group]catalog.ID{}, map[*group]bool{}, d.Overlay()
	for _, p := range priors {
		id := overlay.Shown(p.ID)
		_, ranked := d.in.Ranked[id]
		if _, ruled := overlay.Closing(p.ID); ruled && !ranked {
			closed[p.heir] = true
		}
		if p.live && shownAs[p.heir] == 0 {
			shownAs[p.heir] = id
		}
	}
	threshold, ofEvent := d.countedThreshold(s.rules.Settings.K), map[catalog.ID]int64{}
	for _, g := range s.groups {
		_, mass := votes(filter(g.members(), stands))
		score := mass * int64(s.kinds.Of(g.kind).Weight)
		switch id := shownAs[g]; {
		case closed[g]:
		case id != 0:
			ofEvent[id] += score
		default:
			scores = append(scores, score)
		}
	}
	for id, score := range ofEvent {
		if exact, ranked := d.in.Counted[id]; ranked {
			score = int64(exact)
		} else if d.in.Counted != nil {
			score = min(score, threshold)
		}
		scores = append(scores, score)
	}
	sortDown(scores, func(score int64) int64 { return score })
	return scores
}

// countedThreshold returns the last of k counted scores, or zero if there are fewer.
func (d *draft) countedThreshold(k int) int64 {
	if len(d.in.Counted) < k {
		return 0
	}
	return int64(slices.Min(slices.Collect(maps.Values(d.in.Counted))))
}

func stands(it *item) bool { return !it.Ended && !it.Corrected }

// place returns how many groups are heavier than score.
func (b *bar) place(score int64) int {
	return sort.Search(len(b.scores), func(i int) bool { return b.scores[i] <= score })
}

// admits reports whether g, with place groups before it, is heavy enough to enter.
func (b *bar) admits(g *group, place int) bool {
	reporters, _ := votes(g.members())
	if !g.certain() {
		return reporters >= fewestSampled && (EnterBelow*g.score >= b.last || risingBelow*g.score >= b.last && b.rising(g))
	}
	return EnterBelow*g.score >= b.last && (place < enterRanks*b.k || reporters > 1 && 10*g.score >= 9*b.last)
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
