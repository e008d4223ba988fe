package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// prior is an event of the previous catalog, with the items that match it, or
// else a new one, which has no ID yet.
type prior struct {
	catalog.Event
	// live is true if it was, and returns if it had faded and shares a group with another event.
	live, returns bool
	items         []*item
	// foreign are the names that it had only by an alias that is gone. Their reports do not carry its ID away.
	foreign []catalog.Name
	// counted are the items that rankings have counted for it, wherever they are now.
	counted []*item
	// heir is the group that holds most of items, and share is those items.
	heir  *group
	share []*item
	// next is its entry among the next live events, or nil.
	next *catalog.Event
	// unheard is true if much of its evidence is missing. Like any event in Grow, it may then only be extended.
	unheard bool
	// fixed is true if reshaping it would take the reports of an event that it must not.
	fixed bool
	// merged is true if it merged into another event, and grown if another
	// merged into it or it found its reports again after a change of the rules.
	merged, grown bool
	// splits is true if a group parts from it, and parting if one stands apart.
	splits, parting bool
	// isNamesake is true if it has an entry only to keep its reports from an event in another town.
	isNamesake bool
}

// mayLose reports whether p may merge, split, move or fade.
func (d *draft) mayLose(p *prior) bool { return !d.growOnly && !p.unheard }

// findPriors matches every item against the live events, and the rest against
// the faded ones. It returns both, the live ones first.
func (d *draft) findPriors(s *sample) []*prior {
	var priors []*prior
	overlay := d.Overlay()
	s.ruled = overlay
	for _, own := range s.neighbourhoods {
		own.ruled = overlay
	}
	for round, events := range [][]catalog.Event{d.Events, d.Faded} {
		first, entries := len(priors), slices.Clone(events)
		for i, e := range events {
			// The last review's ranking came after its catalog was made.
			_, ranked := d.in.Ranked[overlay.Shown(e.ID)]
			e.Published = e.Published || ranked
			if d.in.Reread || d.fromRegister[e.ID] {
				d.reread(s, &e)
			}
			e = s.readings.inEveryReading(e)
			priors = append(priors, &prior{Event: e, foreign: d.foreignNames(s, &e), live: round == 0, unheard: round == 0 && (d.unheard(&e) || d.waitsToPart(&e))})
			entries[i] = d.Aliased(e)
		}
		for i, items := range s.match(entries, filter(s.items, func(it *item) bool { return it.was == nil })) {
			priors[first+i].adopt(items)
		}
		d.refuseStrangers(s, priors[first:])
	}
	if slices.ContainsFunc(priors, func(p *prior) bool { return p.Stale && len(p.Anchors) > 0 }) {
		d.followAnchors(s, priors)
	}
	d.regroup(s, priors)
	d.followCorrections(s, priors)
	matched := map[*prior]int{}
	for _, p := range priors {
		matched[p] = len(p.items)
	}
	d.findCounted(s, priors)
	for _, p := range priors {
		p.release(filter(p.items[matched[p]:], func(it *item) bool { return s.calls(it, p.foreign) }))
		p.findHeir(s)
	}
	return priors
}

func (p *prior) adopt(items []*item) {
	for _, it := range items {
		it.was = p
	}
	p.items = append(p.items, items...)
}

// release takes some of its items from p, which may be nil.
func (p *prior) release(items []*item) {
	for _, it := range items {
		it.was = nil
	}
	if p != nil {
		p.items = filter(p.items, func(it *item) bool { return it.was == p })
	}
}

func (p *prior) findHeir(s *sample) {
	class := filter(p.items, func(it *item) bool { return !it.loose() })
	var most int64
	stays := false
	// An ID stays with the reports that place it, however many bare ones it has had.
	isPlaced := count(class, func(it *item) bool { return it.group.atSite() == nil && !s.isBare(it) && it.liesIn(p.Shape) }) >= solidPins
	shares := partition(class, groupOf)
	for _, share := range shares {
		g, mass := share[0].group, massOf(share)
		if s.isStranger(p, g) || isPlaced && g.atSite() != nil || s.isSecondTrouble(p, g, shares) {
			continue
		}
		// A few strays of a new event next door do not carry the ID there.
		atHome := len(g.pins) > 0 && slices.ContainsFunc(p.Shape, func(d catalog.Disc) bool { return d.Holds(g.extent().centre, 0) })
		enough := !p.unheard && (len(share) >= solidPins || (s.around(g).small() || len(p.Shape) == 0 || s.takesIn(g, share)) && share[0].certain())
		// Nor does a namesake, while the reports that it was ranked with are still at its place.
		keeps := atHome && share[0].certain() && 2*count(p.counted, func(it *item) bool { return it.group == g }) > len(p.counted)
		if keeps || !stays && mass > most && (atHome || 5*mass >= g.mass || 2*len(share) > len(p.items) && enough) {
			p.heir, p.share, most, stays = g, share, mass, keeps
		}
	}
}

func massOf(items []*item) (mass int64) {
	for _, it := range items {
		mass += it.mass()
	}
	return mass
}

// part returns p's share of its heir as a group of its own, without moving the items.
func (p *prior) part(kinds *catalog.Kinds) *group {
	g := &group{kind: kinds.Number(p.Kind), candidate: true}
	for _, it := range p.share {
		home := it.group
		if it.pinned && !it.drawn {
			g.addPin(it)
		} else {
			g.addOther(it)
		}
		it.group = home
	}
	return g
}

// ruledApart reports whether a ruling forbids the evidence to merge a and b. It
// does so too where a merge would change what the ruling covers, or prevent its undoing.
func (d *draft) ruledApart(a, b catalog.ID) bool {
	v := d.Overlay()
	a, b = v.Shown(a), v.Shown(b)
	return a == b || v.Closed(a) || v.Closed(b) || d.holdsClosed(a) || d.holdsClosed(b) || slices.ContainsFunc(v.Borders(), func(border catalog.Border) bool {
		x, y := v.Shown(border.Sides[0].Event), v.Shown(border.Sides[1].Event)
		return x == a && y == b || x == b && y == a
	})
}

// hollow reports whether p's shape now gathers only a crowd: its reports neither
// form a group nor use its names.
func (s *sample) hollow(p *prior) bool {
	if count(p.items, isPinned) < cutPins || 3*len(p.share) > len(p.items) {
		return false
	}
	named := count(thin(p.items), func(it *item) bool { return s.calls(it, p.Names) })
	return 10*named < len(thin(p.items))
}

// calls reports whether it uses one of names.
func (s *sample) calls(it *item, names []catalog.Name) bool {
	return slices.ContainsFunc(names, func(n catalog.Name) bool { return it.has(it.nameOf(n.Key)) })
}
