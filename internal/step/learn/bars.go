package learn

import (
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
)

// bars holds the bar of the whole region's ranking, and that of each district's. An event need only clear one.
type bars struct {
	rules     *rules.Rules
	region    *bar
	districts []*bar
	homes     map[*group]int
	// heard is the draft's.
	heard func([]*item) map[string]int64
}

func (d *draft) newBars(s *sample, priors []*prior) *bars {
	var fresh bar
	if set := s.rules.Settings; set.Lead() >= set.Epoch()/10 {
		fresh.fresh = uint64(set.Window)
		fresh.freshShare = fresh.shareOfFresh(s.items)
	}
	newBar := func(k int) *bar {
		return &bar{kinds: s.kinds, k: k, tied: map[int64]int{}, fresh: fresh.fresh, freshShare: fresh.freshShare}
	}
	all := &bars{rules: s.rules, region: newBar(s.rules.Settings.K), homes: map[*group]int{}, heard: d.heard}
	if s.rules.Districts != nil {
		for range s.rules.Districts.All() {
			all.districts = append(all.districts, newBar(s.rules.DistrictK))
		}
		for i, home := range parallel.Map(s.groups, all.findHome) {
			all.homes[s.groups[i]] = home
		}
	}
	d.fillBars(all, s, priors)
	return all
}

// fillBars gives the bars the scores that the groups would be ranked with. Ended votes and closed
// events add nothing, and groups that are shown as one event have one score.
func (d *draft) fillBars(all *bars, s *sample, priors []*prior) {
	shownAs, closed, overlay := map[*group]catalog.ID{}, map[*group]bool{}, d.Overlay()
	homes := map[catalog.ID]int{}
	for _, p := range priors {
		id := overlay.Shown(p.ID)
		_, ranked := d.in.Ranked[id]
		if _, ruled := overlay.Closing(p.ID); ruled && !ranked {
			closed[p.heir] = true
		}
		if p.live && shownAs[p.heir] == 0 {
			shownAs[p.heir] = id
		}
		homes[p.ID] = catalog.HomeOf(s.rules, p.Shape, p.Witnesses)
	}
	ofEvent := map[catalog.ID]int64{}
	add := func(home int, score int64) {
		for _, b := range all.over(home) {
			b.scores = append(b.scores, score)
		}
	}
	for _, g := range s.groups {
		_, mass := votes(filter(g.voters(), stands))
		score := mass * int64(s.kinds.Of(g.kind).Weight)
		switch id := shownAs[g]; {
		case closed[g]:
		case id != 0:
			ofEvent[id] += score
		default:
			add(all.homeOf(g), score)
		}
	}
	ranked, counted := all.thresholds(d.in.Ranked, homes), all.thresholds(d.in.Counted, homes)
	for id, score := range ofEvent {
		if exact, ranked := d.in.Counted[id]; ranked {
			score = int64(exact)
		} else if d.in.Counted != nil {
			for _, b := range all.over(homes[id]) {
				score = min(score, counted[b])
			}
		}
		add(homes[id], score)
	}
	for _, b := range append([]*bar{all.region}, all.districts...) {
		b.last, b.ranked = b.kth(b.scores), ranked[b]
	}
}

// thresholds returns each bar's k-th of some exact scores.
func (all *bars) thresholds(exact map[catalog.ID]uint64, homes map[catalog.ID]int) map[*bar]int64 {
	scores, last := map[*bar][]int64{}, map[*bar]int64{}
	for id, score := range exact {
		home, known := homes[id]
		if !known {
			home = catalog.NoHome
		}
		for _, b := range all.over(home) {
			scores[b] = append(scores[b], int64(score))
		}
	}
	for b, scores := range scores {
		last[b] = b.kth(scores)
	}
	return last
}

// kth puts the highest of some scores first, and returns the k-th, or zero if there are fewer.
func (b *bar) kth(scores []int64) int64 {
	if sortDown(scores, func(score int64) int64 { return score }); len(scores) < b.k {
		return 0
	}
	return scores[b.k-1]
}

// over returns the bars of the rankings that an event with a home may be in.
func (all *bars) over(home int) []*bar {
	if home == catalog.NoHome {
		return []*bar{all.region}
	}
	return []*bar{all.region, all.districts[home]}
}

func (all *bars) lowest(home int) *bar {
	if home != catalog.NoHome && all.districts[home].last <= all.region.last {
		return all.districts[home]
	}
	return all.region
}

// of returns the bar that g must clear, and ofEvent the one for p.
func (all *bars) of(g *group) *bar { return all.lowest(all.homeOf(g)) }

// toLeave returns the bar that g must clear to be split from p. The mere fringe of one of the region's leaders clears most districts'.
func (all *bars) toLeave(p *prior, g *group) *bar {
	if p.heir != nil && all.region.contends(p.heir) {
		return all.region
	}
	return all.of(g)
}

// noteLocal marks the next entries that only a district could rank. A mark changes only on clear evidence.
func (d *draft) noteLocal(next []*prior, all *bars) {
	for _, p := range next {
		if all.districts == nil || p.heir == nil || p.fixed || p.live && !d.mayLose(p) || d.holdsClosed(p.ID) {
			continue
		}
		e := *p.next
		e.Reach.Local = EnterBelow*p.heir.score < all.region.last || p.Reach.Local && !all.region.contends(p.heir)
		p.next = &e
	}
}

func (all *bars) ofEvent(p *prior) *bar {
	return all.lowest(catalog.HomeOf(all.rules, p.Shape, p.Witnesses))
}

func (all *bars) homeOf(g *group) int {
	if all.districts == nil {
		return catalog.NoHome
	}
	if home, known := all.homes[g]; known {
		return home
	}
	return all.findHome(g)
}

// findHome returns the district that g would have as an event.
func (all *bars) findHome(g *group) int {
	if at := g.position(); at != nil {
		if home := catalog.HomeAt(all.rules, *at); home != catalog.NoHome {
			return home
		}
	}
	return catalog.HomeOf(all.rules, nil, all.heard(g.members()))
}

// whereabouts returns g's position, or else the middle of its cloudlets, or nil. Those show its town, though not its district.
func (g *group) whereabouts() *geo.Point {
	if at := g.position(); at != nil {
		return at
	}
	return middleSite(g.others)
}

// position returns the middle of g's pins, or else its listed place, or nil.
func (g *group) position() *geo.Point {
	if len(g.pins) > 0 {
		return new(g.extent().centre)
	}
	if it := listedPlace(g); it != nil {
		return &it.Place
	}
	return nil
}
