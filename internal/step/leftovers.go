package step

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
)

// Guards prove nothing once they are divided, and are not asked for where the evidence holds every unmatched
// report. There the evidence itself is weighed against the counted threshold, whatever learning made of it.

// withPatches returns the unmatched reports, and those of the patches that learning may have cut from a thin flood or the like:
// open events that are not ranked, and that cover ground or are a few pins with no name. They are in the order of evidence.unmatched.
func (r *run) withPatches() []*learn.Evidence {
	standing := make([][]*learn.Evidence, len(r.scheme.Events))
	for i, event := range r.evidence.events {
		if item := &r.evidence.matched[i]; event >= 0 && !item.Corrected && !item.Ended {
			standing[event] = append(standing[event], item)
		}
	}
	for _, ranked := range r.shown {
		standing[ranked.Index] = nil
	}
	facilities, overlay := catalog.NewFacilities(r.Rules), r.catalog.Overlay()
	named := func(item *learn.Evidence) bool { return !facilities.Nameless(&item.Features) }
	// An estimate could put an event over the threshold that the count has under it.
	sampled := func(item *learn.Evidence) bool { return item.Weight > item.Value }
	all := slices.Clone(r.evidence.unmatched)
	for i, items := range standing {
		e := &r.scheme.Events[i]
		if len(items) == 0 || e.Kind == 0 || !r.Rules.Lexicon.Kinds[e.Kind-1].Spreads() || slices.ContainsFunc(items, sampled) || overlay.Closings(e.ID) != nil {
			continue
		}
		if patch := catalog.CoversGround(e.Shape, r.Rules.Settings.SceneM) || len(items) < crowd && !slices.ContainsFunc(items, named); patch {
			all = append(all, items...)
		}
	}
	if len(all) > len(r.evidence.unmatched) {
		slices.SortStableFunc(all, byReporter)
	}
	return all
}

// sieve is what one ranking holds its leftovers to.
type sieve struct {
	rules *rules.Rules
	// threshold is the score to beat, and least that for a group which the evidence shows less surely.
	threshold, least uint64
	// sampled is true if a group must be a crowd. few is true if the unmatched reports are a small load.
	sampled, few bool
	// divided, unless it is nil, holds the only guards that have not been weighed exactly.
	divided guard.Divided
	// winsTie reports whether a group would go before the last ranked event at the same score.
	winsTie func([]*stray) bool
}

// groupsOf returns those of some strays that may pass the sieve.
func (s sieve) groupsOf(strays []*stray) *grouping {
	return group(s.rules, strays, max(s.threshold, 1)-1)
}

// tieBreak returns sieve.winsTie for a ranking. A tie goes to the older event, and a group may be one that has faded.
func (r *run) tieBreak(ranked []Scored, gone faded) func([]*stray) bool {
	return func(items []*stray) bool {
		if len(ranked) == 0 {
			return false
		}
		last := r.scheme.Events[ranked[len(ranked)-1].Index].ID
		return slices.ContainsFunc(items, func(item *stray) bool { return gone.hasOlder(item, last) })
	}
}

// leftovers is sift for the whole region's ranking.
func (r *run) leftovers(items []*learn.Evidence) (heavy []*leftover, doubted uint64) {
	s := sieve{rules: r.Rules, threshold: r.threshold(), least: r.least(), sampled: !r.seenAll(), few: r.top.Unmatched.Reports <= smallLoad, winsTie: r.tieBreak(r.top.Events, r.faded())}
	if s.sampled {
		s.divided = r.divided
	}
	return s.sift(s.groupsOf(r.straysOf(items)))
}

// sift returns the groups that would be ranked if they were events, heaviest first. A group shares a name or
// a scene, or else a wider window in which it stands out. It also returns the highest score of any that is in doubt.
func (s sieve) sift(all *grouping) (heavy []*leftover, doubted uint64) {
	var groups, doubts []*leftover
	for _, g := range all.groups {
		if g.score < s.threshold || s.wasWeighed(g) || !s.wouldRank(g, g.items, g.score) {
			continue
		}
		switch s.standingOf(g, all) {
		case standsOut:
			groups = append(groups, g)
		case inDoubt:
			doubts = append(doubts, g)
		}
	}
	// Windows overlap, so a group is listed only for reports that no other stands for.
	slices.SortStableFunc(groups, func(a, b *leftover) int {
		return cmp.Or(cmp.Compare(a.precedence(), b.precedence()), cmp.Compare(b.score, a.score))
	})
	listed := map[*stray]bool{}
	isNews := func(g *leftover) bool {
		news := slices.DeleteFunc(slices.Clone(g.items), func(item *stray) bool { return listed[item] })
		return s.wouldRank(g, news, all.scoreOf(news))
	}
	for _, g := range groups {
		if !isNews(g) {
			continue
		}
		heavy = append(heavy, g)
		for _, item := range g.items {
			listed[item] = true
		}
	}
	for _, g := range doubts {
		if g.score > doubted && isNews(g) {
			doubted = g.score
		}
	}
	slices.SortStableFunc(heavy, func(a, b *leftover) int { return cmp.Compare(b.score, a.score) })
	return heavy, doubted
}

func (s sieve) wasWeighed(g *leftover) bool {
	return s.divided != nil && g.layout.size != countySize && !s.divided[g.guard()]
}

// standing is how a group compares with the households on its ground.
type standing int

const (
	standsOut standing = iota
	// inDoubt is a kind that covers ground, among many other troubles. It has more than its usual share, or
	// there is no town to compare it with. It may be one event, or so many households.
	inDoubt
	households
)

func (s sieve) standingOf(g *leftover, all *grouping) standing {
	isCounty := g.layout.size == countySize // It has no guard to be listed under.
	switch {
	case !g.isWide(), 3*g.score >= 2*g.ofAnyKind && !isCounty:
		return standsOut
	case !s.rules.Lexicon.Kinds[g.kind-1].Spreads():
		return households
	case isCounty && s.sampled: // At such a load, nearly every county would be in doubt.
		return households
	}
	usual, known := all.usualShare(g)
	mayHideInChance := s.few // a small load neither proves an excess nor rules one out
	switch {
	case isCounty && (!known || s.exceeds(g, usual, doubtfulDeviations) || mayHideInChance):
		return inDoubt
	case isCounty:
	case known && 2*g.share() > 3*usual && s.exceeds(g, usual, sureDeviations):
		return standsOut
	case (3*g.score >= g.ofAnyKind || s.few) && 4*all.localShare(g) >= whole:
		return standsOut
	case known && g.layout.size != regionSize && g.excess(usual) > s.threshold, !known && 4*all.localShare(g) >= 3*whole:
		return inDoubt
	}
	return households
}

// whole is a share of one.
const whole = 1 << 10

// usualShare returns the share that g's kind has outside its window, unless too few reports lie there.
func (all *grouping) usualShare(g *leftover) (share uint64, known bool) {
	outside := all.all - g.ofAnyKind
	if 4*outside <= g.ofAnyKind {
		return 0, false
	}
	return whole * (all.ofKind[g.kind] - g.weight) / outside, true
}

// share returns g's share of its window.
func (g *leftover) share() uint64 { return whole * g.weight / g.ofAnyKind }

// excess returns the part of g's score that the households on its ground do not explain, given their usual share.
func (g *leftover) excess(usual uint64) uint64 {
	if share := g.share(); share > usual {
		return g.score * (share - usual) / share * whole / (whole - usual)
	}
	return 0
}

// Chance has many windows to try, so it takes many deviations to rule it out.
const doubtfulDeviations, sureDeviations = 2, 5

// exceeds reports whether g has more than the usual share of its window by some deviations, and would rank by the excess alone.
func (s sieve) exceeds(g *leftover, usual uint64, deviations int64) bool {
	if g.excess(usual) <= s.threshold {
		return false
	}
	// The square root of a count varies by a half.
	seen := uint64(g.reporters()) * whole * whole
	return 2*(geo.Sqrt(int64(seen))-geo.Sqrt(int64(seen*usual/g.share()))) >= deviations*whole
}

// localShare returns the largest share of its kind in the region that g has in one town.
func (all *grouping) localShare(g *leftover) uint64 {
	var inRegion, inTown uint64
	for shift := range guard.Shifts {
		towns, regions := map[uint64]uint64{}, []uint64{}
		for _, item := range g.items {
			towns[guard.Window(item.Place, townSize, shift)] += item.Weight * all.scale
			if region := guard.Window(item.Place, regionSize, shift); !slices.Contains(regions, region) {
				regions = append(regions, region)
			}
		}
		for _, weight := range towns {
			inTown = max(inTown, weight)
		}
		for _, r := range all.regions {
			if r.kind == g.kind && r.layout.shift == shift && slices.Contains(regions, r.layout.windowAt(r.items[0].Place)) {
				inRegion = max(inRegion, r.weight)
			}
		}
	}
	return whole * inTown / inRegion
}

func (g *leftover) reporters() int {
	return len(slices.CompactFunc(slices.Clone(g.items), func(a, b *stray) bool { return a.Reporter == b.Reporter }))
}

// wouldRank reports whether some items of a group, with their score, outweigh the last ranked event. A sample must
// hold a crowd of them, and reports of no known kind, which are mostly chatter, must be many.
func (s sieve) wouldRank(g *leftover, items []*stray, score uint64) bool {
	switch {
	case s.sampled && len(items) < crowd:
		return false
	case s.sampled, g.kind == 0 && !slices.ContainsFunc(items, func(item *stray) bool { return item.Danger }):
		return score > s.least
	}
	return score > s.threshold || score == s.threshold && s.winsTie(items)
}

// precedence puts first the groups that say most: a crowd under a name or at a scene, then one on wider ground, and then a few reports.
func (g *leftover) precedence() int {
	switch {
	case len(g.items) < crowd:
		return 2
	case g.isWide():
		return 1
	}
	return 0
}

func (g *leftover) unresolved(r *rules.Rules) ranking.Unresolved {
	u := describe(guard.Sum{Key: g.guard(), Score: g.score}, evidenceOf(g.items))
	if g.phrase != nil {
		u.Name = g.phrase.Text
	} else if g.isWide() { // No one household's address stands for a wide window.
		u.Name = r.Lexicon.Kinds[g.kind-1].Label + ", scattered"
	}
	return u
}
