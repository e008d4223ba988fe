package step

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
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
	// regional is true if that is a region's, and so wider than a town's.
	regional bool
	// county is true of a window between those sizes. It is no guard, so its group is at most in doubt.
	county bool
	// localShare, for a kind that covers ground, is the largest share of that kind in the region that it has in one town.
	localShare uint64
}

type leftoverKey struct {
	guard guard.Key
	kind  feature.Kind
}

// withPatches returns the unmatched reports, and those of the patches that learning may have cut from a thin flood or the like:
// open events that are not ranked, and that cover ground or are a few pins with no name. They are in the order of evidence.unmatched.
func (r *run) withPatches() []*learn.Evidence {
	return r.patchedWithout(func(event int, _ catalog.ID) bool {
		return slices.ContainsFunc(r.shown, func(ranked Scored) bool { return ranked.Index == event })
	})
}

func (r *run) patchedWithout(ranked func(event int, id catalog.ID) bool) []*learn.Evidence {
	standing := make([][]*learn.Evidence, len(r.scheme.Events))
	for i, event := range r.evidence.events {
		if item := &r.evidence.matched[i]; event >= 0 && !item.Corrected && !item.Ended {
			standing[event] = append(standing[event], item)
		}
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
		if patch := catalog.CoversGround(e.Shape, r.Rules.Settings.SceneM) || len(items) < crowd && !slices.ContainsFunc(items, named); patch && !ranked(i, e.ID) {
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
}

// leftovers is sift for the whole region's ranking.
func (r *run) leftovers(strays []*learn.Evidence) (heavy []*leftover, doubted uint64) {
	s := sieve{rules: r.Rules, threshold: r.threshold(), least: r.least(), sampled: !r.seenAll(), few: r.top.Unmatched.Reports <= smallLoad}
	if s.sampled {
		s.divided = r.divided
	}
	return s.sift(r.grouped(strays))
}

// sift returns the groups that would be ranked if they were events, heaviest first. A group shares a name or
// a scene, or else a wider window in which it stands out. It also returns the highest score of any that is in doubt.
func (s sieve) sift(all grouping) (heavy []*leftover, doubted uint64) {
	var groups, doubts []*leftover
	for _, g := range all.groups {
		weighed := s.divided != nil && !s.divided[g.guard]
		if weighed || g.score <= s.threshold || !s.wouldRank(g, g.items, g.score) {
			continue
		}
		switch s.standingOf(g, all.weights) {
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
	listed := map[*learn.Evidence]bool{}
	isNews := func(g *leftover) bool {
		news := slices.DeleteFunc(slices.Clone(g.items), func(item *learn.Evidence) bool { return listed[item] })
		return s.wouldRank(g, news, all.weights.of(news))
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

// standing is how a group compares with the households on its ground.
type standing int

const (
	standsOut standing = iota
	// inDoubt is a kind that covers ground, among many other troubles. It has more than its usual share, or
	// there is no town to compare it with. It may be one event, or so many households.
	inDoubt
	households
)

func (s sieve) standingOf(g *leftover, w unmatchedWeights) standing {
	ofAnyKind := w.under[leftoverKey{guard: g.around}]
	switch {
	case g.around == 0:
		return standsOut
	case len(g.items) < crowd:
		return households
	case 3*g.score >= 2*ofAnyKind && !g.county:
		return standsOut
	case !s.rules.Lexicon.Kinds[g.kind-1].Spreads():
		return households
	}
	usual, known := w.usualShare(g)
	switch {
	case g.county && (!known || s.exceeds(g, usual, w, doubtfulDeviations)):
		return inDoubt
	case g.county:
	case known && 2*w.share(g) > 3*usual && s.exceeds(g, usual, w, sureDeviations):
		return standsOut
	case (3*g.score >= ofAnyKind || s.few) && 4*g.localShare >= whole:
		return standsOut
	case known && !g.regional && w.excess(g, usual) > s.threshold, !known && 4*g.localShare >= 3*whole:
		return inDoubt
	}
	return households
}

// whole is a share of one.
const whole = 1 << 10

// usualShare returns the share that g's kind has outside its window, unless too few reports lie there.
func (w unmatchedWeights) usualShare(g *leftover) (share uint64, known bool) {
	inside := w.under[leftoverKey{guard: g.around}]
	outside := w.all - inside
	if 4*outside <= inside {
		return 0, false
	}
	return whole * (w.ofKind[g.kind] - w.under[g.leftoverKey]) / outside, true
}

// share returns g's share of its window.
func (w unmatchedWeights) share(g *leftover) uint64 {
	return whole * w.under[g.leftoverKey] / w.under[leftoverKey{guard: g.around}]
}

// excess returns the part of g's score that the households on its ground do not explain, given their usual share.
func (w unmatchedWeights) excess(g *leftover, usual uint64) uint64 {
	if share := w.share(g); share > usual {
		return g.score * (share - usual) / share * whole / (whole - usual)
	}
	return 0
}

// Chance has many windows to try, so it takes many deviations to rule it out.
const doubtfulDeviations, sureDeviations = 2, 5

// exceeds reports whether g has more than the usual share of its window by some deviations, and would rank by the excess alone.
func (s sieve) exceeds(g *leftover, usual uint64, w unmatchedWeights, deviations int64) bool {
	if w.excess(g, usual) <= s.threshold {
		return false
	}
	// The square root of a count varies by a half.
	seen := uint64(g.reporters()) * whole * whole
	return 2*(geo.Sqrt(int64(seen))-geo.Sqrt(int64(seen*usual/w.share(g)))) >= deviations*whole
}

func (w unmatchedWeights) localShare(g *leftover) uint64 {
	var inRegion, inTown uint64
	towns := map[guard.Key]uint64{}
	for _, item := range g.items {
		windows := guard.Windows(item.Place, g.kind)
		for shift := range guard.Shifts {
			region, town := windows[shift], windows[guard.Shifts+shift]
			towns[town] += item.Weight * w.scale
			inRegion, inTown = max(inRegion, w.under[leftoverKey{region, g.kind}]), max(inTown, towns[town])
		}
	}
	return whole * inTown / inRegion
}

func (g *leftover) reporters() int {
	return len(slices.CompactFunc(slices.Clone(g.items), func(a, b *learn.Evidence) bool { return a.Reporter == b.Reporter }))
}

// unmatchedWeights sums the unmatched reports under each guard, and all those on the map. A wide window's kind 0 stands for any.
type unmatchedWeights struct {
	under  map[leftoverKey]uint64
	ofKind [rules.MaxKinds + 1]uint64
	all    uint64
	// scale is the highest weight of a kind.
	scale uint64
}

func weighUnmatched(r *rules.Rules, strays []*learn.Evidence) unmatchedWeights {
	w := unmatchedWeights{under: make(map[leftoverKey]uint64, 8*len(strays)), scale: r.MaxWeight()}
	eachLeftover(r, strays, func(item *learn.Evidence, g leftover) {
		w.under[g.leftoverKey] += item.Weight * w.scale
		if g.around != 0 && g.kind != 0 {
			w.under[leftoverKey{guard: g.around}] += item.Weight * w.scale
		}
	})
	for _, item := range strays {
		if !item.Corrected && onMap(item) {
			w.ofKind[item.Kind] += item.Weight * w.scale
			w.all += item.Weight * w.scale
		}
	}
	return w
}

func onMap(item *learn.Evidence) bool {
	return item.Source == feature.Pin || item.Source == feature.Gazetteer
}

// eachLeftover gives each stray with each group that it is of, as yet empty.
func eachLeftover(r *rules.Rules, strays []*learn.Evidence, add func(*learn.Evidence, leftover)) {
	facilities := catalog.NewFacilities(r)
	for _, item := range strays {
		if item.Corrected {
			continue
		}
		for _, p := range item.Phrases {
			// A pin says more than a town's name, a road's or a nickname, which many troubles share.
			building := p.Address || facilities.IsLandmark(p) && !facilities.Broad(p.Names[0])
			if building || item.Source != feature.Pin && facilities.NameClass(p) > catalog.Plain {
				add(item, leftover{leftoverKey: leftoverKey{guard.OfName(p.Names[0]), item.Kind}, name: p.Text})
			}
		}
		if !onMap(item) {
			continue
		}
		around := guard.Windows(item.Place, 0)
		for i, key := range slices.Backward(guard.Windows(item.Place, item.Kind)) {
			g := leftover{leftoverKey: leftoverKey{key, item.Kind}, regional: i < guard.Shifts}
			if i < len(around)-guard.Shifts {
				g.around = around[i]
			}
			add(item, g)
		}
		around = counties(item.Place, 0)
		for i, key := range counties(item.Place, item.Kind) {
			add(item, leftover{leftoverKey: leftoverKey{key, item.Kind}, around: around[i], county: true})
		}
	}
}

// counties returns the windows around a point that are four times as wide as a town's.
func counties(p geo.Point, kind feature.Kind) []guard.Key {
	return guard.Windows(geo.Point{Lat: p.Lat / 4, Lon: p.Lon / 4}, kind)[guard.Shifts : 2*guard.Shifts]
}

// wouldRank reports whether some items of a group, with their score, outweigh the last ranked event. A sample must
// hold a crowd of them, and reports of no known kind, which are mostly chatter, must be many.
func (s sieve) wouldRank(g *leftover, items []*learn.Evidence, score uint64) bool {
	switch {
	case s.sampled && len(items) < crowd:
		return false
	case s.sampled, g.kind == 0 && !slices.ContainsFunc(items, func(item *learn.Evidence) bool { return item.Danger }):
		return score > s.least
	}
	return score > s.threshold
}

// of returns the most that items could score as an event. A reporter's must be together, the heaviest first.
func (w unmatchedWeights) of(items []*learn.Evidence) (weight uint64) {
	for i, item := range items {
		if i == 0 || item.Reporter != items[i-1].Reporter {
			weight += item.Weight * w.scale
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

func (g *leftover) unresolved(r *rules.Rules) ranking.Unresolved {
	u := describe(guard.Sum{Key: g.guard, Score: g.score}, g.items)
	if u.Name = cmp.Or(g.name, u.Name); g.around != 0 && g.kind != 0 { // No one household's address stands for a wide window.
		u.Name = r.Lexicon.Kinds[g.kind-1].Label + ", scattered"
	}
	return u
}
