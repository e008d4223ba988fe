package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// fewestSampled is the fewest sampled items that found, merge or split an event.
const fewestSampled = 4

// reconcile brings the draft into line with the groups of s.
func (d *draft) reconcile(s *sample) {
	d.notePlaceholders(s.placeholders)
	priors := d.findPriors(s)
	bar := d.newBar(s, priors)
	inherited, returning := map[*group]bool{}, map[*group]*prior{}
	for _, rivals := range partition(filter(priors, func(p *prior) bool { return p.heir != nil }), func(p *prior) *group { return p.heir }) {
		g := rivals[0].heir
		if d.settle(s, rivals, bar); rivals[0].live {
			inherited[g] = true
		} else {
			returning[g] = rivals[0]
		}
	}
	var newcomers []newcomer
	for i, g := range s.groups {
		if !inherited[g] && d.isNew(s, g, bar, i) {
			newcomers = append(newcomers, newcomer{g, returning[g]})
		}
	}
	d.Events, d.Faded = nil, nil
	for _, p := range filter(priors, func(p *prior) bool { return p.live && !p.merged }) {
		d.carryOver(s, p, bar)
	}
	d.foundAll(s, newcomers, bar)
	for _, p := range filter(priors, func(p *prior) bool { return !p.live && !p.revived }) {
		d.Faded = append(d.Faded, p.Event)
	}
	if !d.growOnly {
		d.noteAliases()
	}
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
		clear := 3*len(p.share) >= 2*len(p.items) && (len(p.share) >= fewestSampled || part.certain() && (len(p.share) >= solidPins || len(p.Shape) == 0 || 2*len(p.share) >= len(winner.share)))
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
	d.announceMerge(merged, winner.ID)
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
	*g = group{kind: rest.kind, standing: true, score: rest.score}
	for _, it := range filter(rest.pins, func(it *item) bool { return it.group != part }) {
		g.addPin(it)
	}
	for _, it := range filter(rest.others, func(it *item) bool { return it.group != part }) {
		g.addOther(it)
	}
}

// carryOver puts the live event p among the live or the faded ones, as its heir shows it.
func (d *draft) carryOver(s *sample, p *prior, bar *bar) {
	_, ranked := d.in.Ranked[d.shown(p.ID)]
	e := p.Event
	if stays := d.growOnly || p.fixed || ranked && len(p.items) > 0 || p.splits || d.holdsClosed(p) || bar.keeps(p); p.redundant || !stays {
		e.FadedAt = d.in.Epoch
		d.Faded = append(d.Faded, e)
		return
	}
	may := amend
	if d.growOnly {
		may = extend
	} else if p.splits || p.grown {
		may = refit
	}
	if may > extend && !p.fixed && len(e.Shape) > 0 && s.hollow(p) {
		may, e.Shape = refit, []catalog.Disc{{Centre: catalog.Outline(e.Shape).Centre, RadiusM: s.sceneM}}
	}
	if p.heir != nil && len(p.heir.pins) == 0 && slices.Contains(d.misplaced, e.ID) {
		fresh := s.outline(p.heir)
		e.Shape, e.Reach = fresh.Shape, fresh.Reach
	}
	if p.heir != nil && !p.fixed && (may == refit || !bar.light(p.heir)) {
		s.reclaim(p)
		e = s.update(e, p.heir, may)
	}
	d.Events = append(d.Events, e)
}
