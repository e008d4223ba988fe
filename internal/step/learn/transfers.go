package learn

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// One in fairPart of an event's reports is too many to change hands unannounced.
const fairPart = 4

// transfer is reports that rankings have counted for one event, and that another's next entry takes.
type transfer struct {
	from, to *prior
	items    []*item
}

// commit makes the priors' next entries the live events, and the rest the faded ones.
// Whatever led to those entries, the reports that they would move between events are
// found by matching, and each such move is announced or else prevented.
func (d *draft) commit(s *sample, priors []*prior, bars *bars) {
	taken, transfers := d.audit(s, priors, bars)
	for _, p := range priors {
		if p.next != nil && p.ID == 0 {
			p.Event = d.foundAgain(*p.next, filter(transfers, func(t transfer) bool { return t.to == p }))
			p.next = &p.Event
		}
	}
	// The rest wait for a review that has the evidence, or for the ranking that would show them.
	for _, t := range filter(transfers, func(t transfer) bool { return d.mayLose(t.from) }) {
		d.announceTransfer(t, len(taken[t.from]))
	}
	var live, faded []catalog.Event
	for _, p := range priors {
		switch e := p.Event; {
		case p.merged || p.ID == 0:
		case p.next != nil:
			e, taken[p] = *p.next, filter(taken[p], sampled)
			if d.growOnly {
				// The next review must still see what it has gained from others.
				taken[p] = filter(taken[p], func(it *item) bool { return d.counted[it] == nil || d.Heir(d.counted[it].ID) == p.ID })
			}
			e.FadedAt, e.LingersUntil, e.Published, e.Witnesses = 0, 0, p.Published, d.witnesses(p, taken[p])
			e.Anchors, e.LastHeard = d.anchorsOf(p, taken[p]), nil
			if words := s.kinds.Of(s.kinds.Number(e.Kind)).Words; len(words) > 0 {
				e.Topic = words[0]
			}
			notePlacers(&e, taken[p])
			e.Height = s.heightOf(p, &e, taken[p])
			if d.mayLose(p) {
				e.Parting = p.parting && !p.splits
			}
			e.Unreported = len(taken[p]) == 0 && (p.Unreported || d.mayLose(p) && d.pinned(p.ID))
			if d.mayLose(p) && !d.in.Reread {
				e.Stale = false
			}
			if !d.growOnly || !p.live {
				e.Aliases = s.readings.aliasesOf(&e)
			}
			live = append(live, e)
		case d.fromRegister[p.ID] && (d.growOnly || len(p.items) == 0):
		case p.live:
			e.FadedAt = d.in.Epoch
			if e.ForgetWitnesses(); d.hasHomeByPosition(&e) {
				e.LastHeard = nil
			}
			fallthrough
		default:
			if e.LingersUntil = d.lingersUntil(p); e.LingersUntil == 0 {
				e.Anchors = nil
			}
			faded = append(faded, e)
		}
	}
	d.Events, d.Faded = live, faded
}

func (d *draft) hasHomeByPosition(e *catalog.Event) bool {
	return len(e.Shape) > 0 && (d.in.Rules.Districts == nil || catalog.HomeOf(d.in.Rules, e.Shape, nil) != catalog.NoHome)
}

// lingersUntil returns the LingersUntil of an event that is not to be live. Only ranked ones linger. A
// sample may miss the last reports of a light event, so one that has just faded is taken to have some.
func (d *draft) lingersUntil(p *prior) int64 {
	window := int64(d.in.Rules.Settings.Window)
	switch {
	case d.growOnly:
		return p.LingersUntil
	case !p.Published:
		return 0
	case p.live || len(p.items) > 0:
		return d.in.Epoch + window
	case window != rules.WindowAll && p.LingersUntil <= d.in.Epoch:
		return 0
	}
	return p.LingersUntil
}

// audit takes back changes until every transfer that is left may be announced. It
// returns those, and the items that each next entry takes.
func (d *draft) audit(s *sample, priors []*prior, bars *bars) (map[*prior][]*item, []transfer) {
	all := slices.Concat(s.items, d.recalled)
	for {
		next := filter(priors, func(p *prior) bool { return p.next != nil })
		var transfers []transfer
		taken, settled := map[*prior][]*item{}, true
		for i, items := range s.match(d.entriesOf(next), all) {
			taken[next[i]] = items
		}
		for _, p := range next {
			items := taken[p]
			if !p.live && !p.returns && !p.fixed && !takesItsOwn(p.heir, items) {
				p.next, settled = nil, false // its reports would not match it
				continue
			}
			for _, t := range d.transfersTo(p, items, taken) {
				if d.prevent(s, t, count(items, sampled), bars) {
					settled = false
					break
				}
				transfers = append(transfers, t)
			}
		}
		if settled {
			return taken, transfers
		}
	}
}

// entriesOf returns the next entries of priors that have one, as matching will see them.
func (d *draft) entriesOf(next []*prior) []catalog.Event {
	entries := make([]catalog.Event, len(next))
	for i, p := range next {
		entries[i] = d.Aliased(*p.next)
	}
	return entries
}

// transfersTo returns the transfers among the items that p would have. A transfer is most of another event's
// reports, or more than that keeps of taken. Of those that are on the board, it is a fair part of the
// other's or of a new event's. Fewer are a border that shifts.
func (d *draft) transfersTo(p *prior, items []*item, taken map[*prior][]*item) (transfers []transfer) {
	countedFor := func(it *item) *prior { return d.counted[it] }
	for _, same := range partition(filter(items, func(it *item) bool { return countedFor(it) != nil && countedFor(it) != p }), countedFor) {
		from, n := countedFor(same[0]), len(same)
		if p.ID != 0 && d.shown(p.ID) == d.shown(from.ID) {
			continue
		}
		enough := n >= solidPins || n > 1 && !p.live || p.live && n == len(from.counted) && (n > 1 || same[0].certain())
		// A ranking that lacks an event's main cloudlets shows only the rest of it, so their reports dilute nothing.
		keeps := func(it *item) bool { return countedFor(it) == from && (!from.unheard || sampled(it)) }
		most := taken != nil && !from.merged && n >= solidPins && n > count(taken[from], keeps)
		shown := count(same, func(it *item) bool { return d.onBoard[it] })
		if most || enough && max(2*n, fairPart*shown) >= len(from.counted) || !p.live && fairPart*shown >= len(items) {
			transfers = append(transfers, transfer{from, p, same})
		}
	}
	return transfers
}

// prevent takes back one change that leads to t, unless t is to be announced. It reports
// whether it did. The event that gains would have so many items.
func (d *draft) prevent(s *sample, t transfer, items int, bars *bars) bool {
	from, to := t.from, t.to
	if from.next == nil && !from.merged && from.live {
		from.next, from.fixed = &from.Event, true // it stays for as long as another would take its reports
		return true
	}
	// Taking back a change that the groups clearly bear out would keep a mistake for ever.
	borneOut := count(t.items, func(it *item) bool { return it.group == to.heir })
	if to.live && to.heir != nil && borneOut >= cutPins && fairPart*borneOut >= to.heir.size() && d.mayLose(from) && !d.ruledApart(from.ID, to.ID) {
		return false
	}
	if to.live && !d.in.Reread && from.next != nil && returnNames(t) {
		return true
	}
	// A change of a live event is worth an announcement if it brings a tenth more than the reports that move.
	matters := to.live && (to.fixed || to.grown || 10*(items-count(t.items, sampled)) > 11*len(to.items))
	matters = matters || to.live && from.splits || d.in.Reread || !to.live && (to.heir == nil || to.isNamesake || d.maySplit(s.around(to.heir), from, to.heir, bars))
	switch {
	case d.mayLose(from) && matters && (to.ID == 0 || !d.ruledApart(from.ID, to.ID)):
		return false
	case to.ID != 0 && !to.fixed:
		to.next, to.fixed = &to.Event, true
	case !to.live:
		to.next, to.returns = nil, false
	case from.next != nil && !from.fixed:
		from.next, from.fixed = &from.Event, true
	default:
		return false
	}
	return true
}

// returnNames takes back the changes of names that lead to t, and reports whether there were any.
func returnNames(t transfer) bool {
	used := func(n catalog.Name) bool {
		return slices.ContainsFunc(t.items, func(it *item) bool {
			return it.has(it.nameOf(n.Key)) || slices.ContainsFunc(it.Phrases, func(p *feature.Phrase) bool { return slices.Contains(p.Names, n.Key) })
		})
	}
	from, to := *t.from.next, *t.to.next
	lost := filter(t.from.Names, func(n catalog.Name) bool { return !hasKey(from.Names, n.Key) && used(n) })
	kept := filter(to.Names, func(n catalog.Name) bool { return hasKey(t.to.Names, n.Key) || !used(n) })
	if len(lost) == 0 && len(kept) == len(to.Names) {
		return false
	}
	from.Names, to.Names = slices.Concat(from.Names, lost), kept
	t.from.next, t.to.next = &from, &to
	return true
}

// announceTransfer announces t, whose first event keeps so many items: as a merge if
// an event that was there already takes nearly all, and otherwise as a split. One to other ground is only a move, which hands down no owner.
func (d *draft) announceTransfer(t transfer, kept int) {
	from, to := d.shown(t.from.ID), d.shown(t.to.ID)
	// Reports that an event had only by an alias were never all there is to it.
	own := count(t.items, func(it *item) bool { return !it.goesBy(t.from.foreign) })
	takesAll := 3*kept < own && 3*own >= 2*len(t.from.counted)
	isToSite := t.to.heir != nil && t.to.heir.atSite() != nil && t.to.heir.atSite().isOffGround(&t.from.Event)
	isAfar := isToSite || t.from.isPlaced() && liesAfar(t.to.next, *t.from.Height.Ground)
	switch {
	case from == to, d.ruledApart(from, to) && d.isTold(t), isAfar && !t.to.live && d.isTold(t):
	case isToSite, isAfar && (!takesAll || !t.to.live || t.to.isPlaced()):
		t.to.Published = t.to.Published || d.known(&t.from.Event)
		d.announce(ranking.Change{Type: ranking.Split, Note: MovedNote}, []catalog.ID{from}, []catalog.ID{from, to})
	case t.to.live && !t.to.merged && !t.from.merged && takesAll && !d.ruledApart(from, to):
		d.redirect(t.from.ID, t.to.ID)
		d.noteTaken(t.to.next, &t.from.Event)
		t.from.merged, t.to.Published = true, true
		d.announceMerge([]catalog.ID{to, from}, t.to.ID)
	default:
		if t.to.Published = t.to.Published || d.known(&t.from.Event); t.to.live || !d.isTold(t) {
			d.announceSplit(from, to)
		}
	}
}

// MovedNote is the note of a split that only tells of a move.
const MovedNote = "some of its reports now count for the other event"

// isPlaced reports whether witnesses have placed p. They have not if they prove to be a family that told of it from home.
func (p *prior) isPlaced() bool {
	return p.Height.Ground != nil && !p.Stale && !slices.ContainsFunc(p.items, wasHeard) && !slices.ContainsFunc(p.counted, wasHeard)
}

// liesAfar reports whether an event's shape, or else its cloudlets, lie well off some ground.
func liesAfar(other *catalog.Event, ground catalog.Disc) bool {
	switch {
	case other.Home() == nil:
		return false
	case len(other.Shape) == 0 || other.ErrorM > 0:
		return !ground.Holds(*other.Home(), catalog.AfarM)
	}
	return !slices.ContainsFunc(other.Shape, func(d catalog.Disc) bool { return ground.Holds(d.Centre, d.RadiusM+townM/4) })
}

// takesItsOwn reports whether some items hold a third of g, or most of its witnesses. Those from afar may be unable to say which place they mean.
func takesItsOwn(g *group, items []*item) bool {
	own := filter(items, func(it *item) bool { return it.group == g })
	witnesses := count(own, isWitnessed)
	return 3*len(own) >= g.size() || witnesses > 1 && 2*witnesses > len(g.pins)
}
