package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// fewestSampled is the fewest sampled items that found, merge or split an event.
const fewestSampled = 4

// reconcile brings the draft into line with the groups of s.
func (d *draft) reconcile(s *sample) {
	d.notePlaceholders(s.placeholders)
	d.keepRuled()
	d.recall(s)
	d.liftAliases(s)
	priors := d.findPriors(s)
	d.layAliases(s, priors)
	d.partHazards(s, priors)
	d.partUsurpers(s, priors)
	d.partFarCasualties(s, priors)
	bars := d.newBars(s, priors)
	rivalsFor := map[*group][]*prior{}
	for _, rivals := range partition(filter(priors, func(p *prior) bool { return p.heir != nil }), func(p *prior) *group { return p.heir }) {
		sortDown(rivals, (*prior).claim)
		if rivalsFor[rivals[0].heir] = rivals; rivals[0].live {
			d.settle(s.around(rivals[0].heir), rivals, bars)
		}
	}
	var newcomers []*prior
	room := max(s.mostEvents()-len(d.Events), s.rules.Settings.K)
	for _, g := range s.groups {
		place := bars.of(g).nextPlace(g)
		switch rivals := rivalsFor[g]; {
		case len(newcomers) == room || rivals != nil && rivals[0].live || !d.isNew(s.around(g), g, bars, place):
		case rivals == nil:
			newcomers = append(newcomers, &prior{heir: g})
		default:
			d.settle(s.around(rivals[0].heir), rivals, bars)
			newcomers = append(newcomers, rivals[0])
		}
	}
	d.knowAgain(s, priors, newcomers)
	staying := filter(priors, func(p *prior) bool { return (p.live || p.returns) && !p.merged && d.stays(s, p, bars) })
	revise := func(own *sample, p *prior) { p.next = new(d.revised(own, p, bars)) }
	d.inEachNeighbourhood(s, slices.Concat(staying, filter(newcomers, func(p *prior) bool { return !p.returns || !slices.Contains(staying, p) })), revise)
	priors = append(priors, filter(newcomers, func(p *prior) bool { return p.ID == 0 })...)
	next := filter(priors, func(p *prior) bool { return p.next != nil })
	if d.noteLocal(next, bars); !d.growOnly {
		taken := s.match(d.entriesOf(next), s.items)
		if needed := d.keepFromNamesakes(s, priors, next, taken); len(needed) > 0 {
			d.inEachNeighbourhood(s, needed, revise)
			d.noteLocal(needed, bars)
			priors, next = append(priors, filter(needed, func(p *prior) bool { return p.ID == 0 })...), append(next, needed...)
			taken = withOwnItems(taken, needed)
		}
		d.addRareNames(s, next, taken, bars)
		d.addNearby(s, next, taken)
	}
	d.noteShared(s, next)
	for _, p := range priors {
		if d.in.Mixed && p.next != nil && !p.fixed {
			p.next = new(d.readyForAnyReader(s, s.readings.inEveryReading(*p.next)))
		}
	}
	d.commit(s, priors, bars)
}

// inEachNeighbourhood does some work on priors, with the samples of their heirs. It may change what is of that
// neighbourhood, and only read the draft.
func (d *draft) inEachNeighbourhood(s *sample, priors []*prior, work func(*sample, *prior)) {
	// These are made when they are first asked for, and a group may have items of two neighbourhoods.
	d.Overlay()
	for _, it := range s.items {
		if it.group != nil && len(it.group.pins) > 0 {
			it.group.extent()
		}
	}
	parts := fullestFirst(priors, func(p *prior) *sample { return s.around(p.heir) })
	parallel.Each(len(parts), func(i int) {
		for _, p := range parts[i] {
			work(s.around(p.heir), p)
		}
	})
}

// claim ranks the events that one group inherits: a live one first, then the heaviest,
// or one that commanders know.
func (p *prior) claim() int64 {
	const liveFirst, publishedTimes = 1 << 50, 3
	merit := massOf(p.share)
	if p.Stale {
		// Under new words the same reports may match each rival, so their shares say little.
		merit = massOf(filter(p.counted, func(it *item) bool { return it.group == p.heir }))
	}
	if p.Published {
		merit *= publishedTimes
	}
	if p.live {
		merit += liveFirst
	}
	return merit
}

// settle decides between the events that one group inherits: the first keeps the
// group, and each other merges into it or keeps its own part.
func (d *draft) settle(s *sample, rivals []*prior, bars *bars) {
	if len(rivals) == 1 {
		return
	}
	winner, g := rivals[0], rivals[0].heir
	main := winner.part(s.kinds)
	merged, apart := []catalog.ID{d.shown(winner.ID)}, []*prior{winner}
	for _, p := range rivals[1:] {
		part := p.part(s.kinds)
		clear := 3*len(p.share) >= 2*len(p.items) && (len(p.share) >= fewestSampled || part.certain() && (s.small() || s.takesIn(g, p.share) || len(p.share) >= solidPins || len(p.Shape) == 0 || 2*len(p.share) >= len(winner.share)))
		p.heir, part.score = nil, part.mass*int64(s.kinds.Of(part.kind).Weight)
		// Linking takes a few reports of another kind for misread. That is no reason to end an event that they have made.
		isOtherTrouble := s.isNoisy && !p.Stale && s.isOfUnrelatedKind(part, &winner.Event)
		two := s.areTwo(winner, p) || len(p.share) >= solidPins && s.isEstablished(&winner.Event) && !winner.Height.Guessed && s.isUnrelatedTo(&p.Event, s.kinds.Number(winner.Kind), part)
		// An old closing takes nothing from an open event that has spread over its ground.
		// Nor does an event that has its reports only by an alias.
		if !p.live && (two || clear || len(p.share) >= solidPins) {
			p.returns = !s.ruled.Closed(p.ID) && !d.onlyNamesDiffer(s, &winner.Event, &p.Event)
		}
		switch {
		case !p.live && !p.returns:
		case d.ruledApart(winner.ID, p.ID):
			apart = append(apart, p)
		case s.apart(main, part, slight) && len(p.share) >= solidPins, two, isOtherTrouble && len(p.share) >= cutPins:
			g.giveUp(part)
			p.heir = part
		case !clear || isOtherTrouble || areOnOtherGround(winner, p) || !d.mayLose(p) || !d.mayLose(winner):
		case p.live && d.in.Ranked[d.shown(p.ID)] == 0 && !bars.of(part).ranks(part) && (4*part.mass < main.mass || part.size() < solidPins):
			// A merge would change little on the board. The part may fade first.
		default:
			merged = append(merged, d.shown(p.ID))
			d.merge(winner, p)
		}
	}
	if d.announceMerge(merged, winner.ID); len(apart) > 1 {
		d.shareOut(s, apart)
	}
}

// areOnOtherGround reports whether witnesses have placed two events, on ground that does not connect. Only a ruling merges those.
func areOnOtherGround(a, b *prior) bool {
	return a.isPlaced() && b.isPlaced() && liesAfar(&a.Event, *b.Height.Ground)
}

// isOfUnrelatedKind reports whether most of g's reports surely tell of its kind, and that has nothing to do with e's.
func (s *sample) isOfUnrelatedKind(g *group, e *catalog.Event) bool {
	kind := s.kinds.Number(e.Kind)
	return kind != 0 && g.kind != 0 && !s.akin(kind, g.kind) && !slices.Contains(e.Main, s.kinds.Of(g.kind).Name) && s.surelyLacks(g, kind)
}

// takesIn reports whether g has grown over some of its items, so that however few they are, they are no event of their own.
func (s *sample) takesIn(g *group, items []*item) bool {
	return items[0].certain() && (g.pieced || s.wide(g) && s.akin(g.kind, mainKind(items)))
}

func (d *draft) merge(winner, loser *prior) {
	d.redirect(loser.ID, winner.ID)
	d.noteTaken(&winner.Event, &loser.Event)
	loser.merged, winner.grown = true, true
	winner.adopt(loser.items)
	winner.share = append(winner.share, loser.share...)
	loser.items, loser.next = nil, nil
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
	*g = group{kind: rest.kind, candidate: true, score: rest.score, bare: filter(rest.bare, func(it *item) bool { return it.group != part })}
	for _, it := range filter(rest.pins, func(it *item) bool { return it.group != part }) {
		g.addPin(it)
	}
	for _, it := range filter(rest.others, func(it *item) bool { return it.group != part }) {
		g.addOther(it)
	}
}

// isNew reports whether a group that inherits no live event is to enter the catalog.
// If an event holds most of it already, that takes clear evidence; without it the
// group stays with that event.
func (d *draft) isNew(s *sample, g *group, bars *bars, place int) bool {
	heavy := bars.of(g).admits(g, place)
	var holder *prior
	for _, same := range partition(g.members(), func(it *item) *prior { return it.was }) {
		if p := same[0].was; p != nil && p.live && 2*massOf(same) >= g.mass {
			holder = p
		}
	}
	switch {
	case holder == nil:
		return heavy
	case holder.heir == nil && !holder.fixed && s.isStranger(holder, g) && !d.holdsClosed(holder.ID):
		return heavy
	case holder.heir == nil || holder.fixed || 2*held(d.in.Lent, g.pins) > massOf(g.pins):
		return false
	case d.in.Mixed && s.readOtherwise(holder.heir, g), s.ruled.Closed(holder.ID) && 2*held(holder.Shape, g.pins) >= massOf(g.pins):
		holder.heir.take(g)
		return false
	case !s.apart(holder.heir, g, grave):
		if len(g.pins) == 0 || sharesLocalName(holder.heir, g, plain) || heavy && 2*held(holder.Shape, g.pins) > massOf(g.pins) {
			holder.heir.take(g)
		}
		return false
	}
	bar := bars.toLeave(holder, g)
	if bar != bars.of(g) {
		heavy = bar.admits(g, bar.place(g.score))
	}
	parts := heavy && d.maySplit(s, holder, g, bars) || (heavy || bar.shields(g)) && len(d.transfersTo(&prior{}, g.members(), nil)) == 0
	holder.splits = holder.splits || parts
	return parts
}

// maySplit reports whether parting g from p matters enough to the ranking to be announced. Most parts that
// one sample shows are gone from the next, so it takes two reviews running, unless g would be among the leaders.
func (d *draft) maySplit(s *sample, p *prior, g *group, bars *bars) bool {
	const leaders = 5
	bar := bars.toLeave(p, g)
	last, fewest := max(bar.last, bar.ranked), fewestSampled // Events count more reports than their groups hold.
	if bar.last > 0 && !s.small() {
		fewest *= 2
	}
	if p.heir != nil && s.inTwoTowns(p.heir, g) {
		return d.mayLose(p)
	}
	own := filter(g.members(), func(it *item) bool { return it.was == p })
	tooFew := g.size() < fewest && (p.heir == nil || !s.areNamesakes(p.heir, g))
	if !d.mayLose(p) || tooFew || g.score < last && 3*massOf(own) < massOf(p.items) {
		return false
	}
	p.parting = true
	return p.Parting || !d.known(&p.Event) || bar.place(g.score) < leaders
}

// stays reports whether p is to be live. Only a full catalog lets an unheard event fade.
func (d *draft) stays(s *sample, p *prior, bars *bars) bool {
	_, ranked := d.in.Ranked[d.shown(p.ID)]
	if d.mayHoldSpared(p.ID) {
		return true
	}
	waits := p.unheard && (len(d.Events) < s.mostEvents() || d.known(&p.Event))
	if p.isDeserted() {
		return d.growOnly || waits || p.fixed || len(d.ordersOn(p.ID)) > 0
	}
	return d.growOnly || waits || p.fixed || p.splits || ranked && len(p.items) > 0 || d.pinned(p.ID) || bars.ofEvent(p).keeps(p)
}

// isDeserted reports whether p has no group, and linking has found most of its reports to be of others, or to be strays.
func (p *prior) isDeserted() bool {
	isAnothers := func(it *item) bool { return it.isStray || !it.loose() && it.in.isNoisy }
	return p.heir == nil && 2*count(p.items, isAnothers) > len(p.items)
}

// revised returns p's entry as its heir shows it.
func (d *draft) revised(s *sample, p *prior, bars *bars) catalog.Event {
	e := p.Event
	switch {
	case p.fixed:
		return e
	case p.ID == 0:
		if e = s.update(e, p.heir, refit); bars.of(p.heir).light(p.heir) {
			e.Names = e.Names[:min(len(e.Names), 1)]
		}
		return e
	}
	may := amend
	switch {
	case p.live && !d.mayLose(p), d.holdsClosed(p.ID), p.parting && !p.splits && !p.grown:
		may = extend
	case p.live && !p.Stale && len(e.Shape) > 0 && s.hollow(p):
		may, e.Shape = refit, []catalog.Disc{{Centre: catalog.Outline(e.Shape).Centre, RadiusM: s.sceneM}}
	case (p.splits || p.grown) && !d.growOnly:
		may = refit
	}
	if p.heir == nil {
		return e
	}
	// The pins or the listed name that gave an event its place may all be of a part that leaves it.
	placed := func(it *item) bool { return it.pinned || p.Stale && it.Source == feature.Gazetteer }
	leftUnplaced := may == refit && held(e.Shape, filter(p.counted, func(it *item) bool { return placed(it) && !it.loose() && it.group != p.heir })) > 0
	if len(p.heir.pins) == 0 && (leftUnplaced || slices.Contains(d.misplaced, e.ID)) {
		fresh := s.outline(p.heir)
		e.Shape, e.Reach, e.Height.Ground = fresh.Shape, fresh.Reach, nil
	}
	if may == refit || p.Stale || d.missed(p) || !p.live || !bars.of(p.heir).light(p.heir) {
		return s.update(e, p.heir, may)
	}
	e.LogScore = s.updateLogScore(e.LogScore, p.heir, may)
	return e
}
