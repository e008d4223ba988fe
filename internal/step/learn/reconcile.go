package learn

import (
	"slices"

	"crest/internal/ranking"
	"crest/internal/step/catalog"
)

// fewestSampled is the fewest sampled items that found, merge or split an event.
const fewestSampled = 4

// reconcile brings the draft into line with the groups of s.
func (d *draft) reconcile(s *sample) {
	d.notePlaceholders(s.placeholders)
	priors := d.findPriors(s)
	bar := d.newBar(s, priors)
	heirs := filter(priors, func(p *prior) bool { return p.heir != nil })
	inherited := map[*group]bool{}
	for _, rivals := range partition(heirs, func(p *prior) *group { return p.heir }) {
		inherited[rivals[0].heir] = true
		d.settle(s, rivals, bar)
	}
	var fresh []*group
	for i, g := range s.groups {
		if !inherited[g] && d.isNew(s, g, bar, i) {
			fresh = append(fresh, g)
		}
	}
	d.Events, d.Faded = nil, nil
	for _, p := range priors {
		d.carryOver(s, p, bar)
	}
	d.foundAll(s, fresh, bar)
}

// settle decides between the events that one group inherits: the heaviest, or
// one that commanders know, keeps the group, and each other merges into it or keeps its own part.
func (d *draft) settle(s *sample, rivals []*prior, bar *bar) {
	if len(rivals) == 1 {
		return
	}
	sortDown(rivals, func(p *prior) int64 {
		const liveFirst, publishedTimes = 1 << 50, 3
		merit := massOf(p.share)
		if p.Published {
			merit *= publishedTimes
		}
		if p.live {
			merit += liveFirst
		}
		return merit
	})
	winner, g := rivals[0], rivals[0].heir
	main := winner.part(s.kinds)
	merged := []catalog.ID{d.shown(winner.ID)}
	for _, p := range rivals[1:] {
		part := p.part(s.kinds)
		clear := 3*len(p.share) >= 2*len(p.items) && (len(p.share) >= fewestSampled || part.certain())
		p.heir, part.score = nil, part.mass*int64(s.kinds.Of(part.kind).Weight)
		switch {
		case !p.live:
		case d.ruledApart(winner.ID, p.ID):
			winner.fixed, p.fixed = true, true
		case s.apart(main, part, slight) && len(p.share) >= solidPins:
			g.giveUp(part)
			p.heir = part
		case !clear || d.growOnly:
		case !p.Published && !bar.contends(part) && len(d.ordersOn(p.ID)) == 0:
			// Nobody has seen it in a ranking, and it is too light for one.
			p.redundant = true
		default:
			merged = append(merged, d.shown(p.ID))
			d.merge(winner, p)
		}
	}
	// A ruling on one of them may show the whole under another ID than the winner's.
	to := d.shown(winner.ID)
	if others := filter(merged, func(id catalog.ID) bool { return id != to }); len(others) > 0 {
		d.announce(ranking.Change{Type: ranking.Merge}, append([]catalog.ID{to}, others...), []catalog.ID{to})
	}
}

func (d *draft) merge(winner, loser *prior) {
	d.redirect(loser.ID, winner.ID)
	loser.merged, winner.grown = true, true
	winner.Absorb(&loser.Event)
	winner.Names = winner.Names[:min(len(winner.Names), maxNames)]
	winner.Shape = winner.Shape[:min(len(winner.Shape), maxDiscs)]
	winner.Founded, winner.Published = min(winner.Founded, loser.Founded), winner.Published || loser.Published
}

// giveUp moves the members of part out of g.
func (g *group) giveUp(part *group) {
	for _, it := range part.members() {
		it.group = part
	}
	rest := *g
	*g = group{kind: rest.kind, peak: rest.peak, standing: true, score: rest.score}
	for _, it := range filter(rest.pins, func(it *item) bool { return it.group != part }) {
		g.addPin(it)
	}
	for _, it := range filter(rest.others, func(it *item) bool { return it.group != part }) {
		g.addOther(it)
	}
}

// isNew reports whether a group that inherits no event is to be founded. If an
// event holds most of it already, that takes a clear split that matters to the
// ranking; without one the group stays with that event.
func (d *draft) isNew(s *sample, g *group, bar *bar, place int) bool {
	heavy := bar.admits(g, place)
	var parent *prior
	for _, same := range partition(g.members(), func(it *item) *prior { return it.was }) {
		if p := same[0].was; p != nil && p.live && 2*massOf(same) >= g.mass {
			parent = p
		}
	}
	switch {
	case parent == nil:
		return heavy
	case parent.heir == nil || parent.fixed:
		return false
	case !s.apart(parent.heir, g, grave):
		if len(g.pins) == 0 || sharesMark(parent.heir, g, plain) || heavy && 2*held(parent.Shape, g.pins) > massOf(g.pins) {
			parent.heir.take(g)
		}
		return false
	case heavy && parent.onlyStrays(g, bar):
		return true
	case heavy && !d.growOnly && (bar.contends(g) || 3*g.mass >= massOf(parent.items)):
		parent.split = append(parent.split, g)
		return true
	}
	return false
}

// carryOver puts p among the live or the faded events, as its heir shows it.
func (d *draft) carryOver(s *sample, p *prior, bar *bar) {
	if p.merged {
		return
	}
	_, ranked := d.in.Ranked[d.shown(p.ID)]
	e := p.Event
	stays := p.live && !p.redundant && (d.growOnly || p.fixed || ranked && len(p.items) > 0 || len(p.split) > 0 || bar.keeps(p))
	returns := !p.live && p.heir != nil && bar.admits(p.heir, bar.place(p.heir.score))
	if !stays && !returns {
		if p.live {
			e.FadedAt = d.in.Epoch
		}
		d.Faded = append(d.Faded, e)
		return
	}
	may := amend
	if len(p.split) > 0 || p.grown {
		may = refit
	} else if d.growOnly {
		may = extend
	}
	if may > extend && !p.fixed && s.hollow(p) {
		may, e.Shape = refit, []catalog.Disc{{Centre: catalog.Outline(e.Shape).Centre, RadiusM: s.sceneM}}
	}
	if p.heir != nil && !p.fixed && (may == refit || !bar.light(p.heir)) {
		e = s.update(e, p.heir, may)
	}
	if may > extend {
		e.CatchmentM = s.catchment(&e, p.heir, bar)
	}
	e.FadedAt = 0
	d.Events = append(d.Events, e)
}

// foundAll gives IDs, heaviest first, to those of groups whose reports would
// really match them, and announces the ones that split from another event.
func (d *draft) foundAll(s *sample, groups []*group, bar *bar) {
	groups = groups[:min(len(groups), max(s.mostEvents()-len(d.Events), s.rules.Settings.K))]
	if len(groups) == 0 {
		return
	}
	first, entries := len(d.Events), slices.Clone(d.Events)
	for _, g := range groups {
		e := s.update(catalog.Event{}, g, refit)
		if bar.light(g) {
			e.Names = e.Names[:min(len(e.Names), 1)]
		}
		if !d.growOnly {
			e.CatchmentM = s.catchment(&e, g, bar)
		}
		entries = append(entries, e)
	}
	match := s.matcher(entries)
	for i, g := range groups {
		members := thin(g.members())
		if 3*count(members, func(it *item) bool { return match(it) == first+i }) < len(members) {
			continue
		}
		e := d.found(entries[first+i])
		d.Events = append(d.Events, e)
		if j := slices.IndexFunc(members, func(it *item) bool { return it.was != nil && slices.Contains(it.was.split, g) }); j >= 0 {
			whole := d.shown(members[j].was.ID)
			d.announce(ranking.Change{Type: ranking.Split}, []catalog.ID{whole}, []catalog.ID{whole, e.ID})
		}
	}
}
