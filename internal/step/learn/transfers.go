package learn

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// One in fairPart of an event's reports is too many to change hands unannounced.
const fairPart = 4

// transfer is reports that rankings have counted for one event, and that another's next entry takes.
type transfer struct {
	from, to *prior
	items    int
}

// commit makes the priors' next entries the live events, and the rest the faded ones.
// Whatever led to those entries, the reports that they would move between events are
// found by matching, and each such move is announced or else prevented.
func (d *draft) commit(s *sample, priors []*prior, bar *bar) {
	taken, transfers := d.audit(s, priors, bar)
	for _, p := range priors {
		if p.next != nil && p.ID == 0 {
			p.Event = d.found(*p.next)
			p.next = &p.Event
		}
	}
	for _, t := range transfers {
		d.announceTransfer(t, len(taken[t.from]))
	}
	d.Events, d.Faded = nil, nil
	gazetteer := catalog.GazetteerOf(d.words)
	for _, p := range priors {
		switch e := p.Event; {
		case p.merged || p.ID == 0:
		case p.next != nil:
			e = *p.next
			if d.growOnly {
				// The next review must still see what it has gained from others.
				taken[p] = filter(taken[p], func(it *item) bool { return it.countedFor() == nil || it.countedFor() == p })
			}
			e.FadedAt, e.Published, e.Witnesses = 0, p.Published, d.witnesses(p.Witnesses, taken[p])
			if d.mayLose(p) && !d.in.Reread {
				e.Stale, e.Dropped = false, nil
			}
			if !d.growOnly || !p.live {
				e.Aliases = aliasesOf(&e, gazetteer)
			}
			d.Events = append(d.Events, e)
		case p.live:
			e.FadedAt, e.Witnesses = d.in.Epoch, nil
			fallthrough
		default:
			d.Faded = append(d.Faded, e)
		}
	}
}

// audit takes back changes until every transfer that is left may be announced. It
// returns those, and the items that each next entry takes.
func (d *draft) audit(s *sample, priors []*prior, bar *bar) (map[*prior][]*item, []transfer) {
	for {
		next := filter(priors, func(p *prior) bool { return p.next != nil })
		var transfers []transfer
		taken, settled := map[*prior][]*item{}, true
		for i, items := range s.match(d.entriesOf(next), s.items) {
			p := next[i]
			taken[p] = items
			if !p.live && !p.returns && !p.fixed && 3*count(items, func(it *item) bool { return it.group == p.heir }) < p.heir.size() {
				p.next, settled = nil, false // its reports would not match it
				continue
			}
			for _, t := range d.transfersTo(p, items) {
				if d.prevent(t, bar) {
					settled = false
					break
				}
				transfers = append(transfers, t)
			}
		}
		if settled && !d.keepShed(s, next, taken) {
			return taken, transfers
		}
	}
}

// keepShed gives a known event back its names, if without them a third of its reports would be left to
// no event although they form a group. A later step could found that without knowing whose they were.
func (d *draft) keepShed(s *sample, next []*prior, taken map[*prior][]*item) (kept bool) {
	matched := map[*item]bool{}
	for _, items := range taken {
		for _, it := range items {
			matched[it] = true
		}
	}
	for _, p := range next {
		dropped := filter(p.Names, func(n catalog.Name) bool { return !hasKey(p.next.Names, n.Key) })
		shed := count(p.items, func(it *item) bool { return !matched[it] && !it.loose() && s.calls(it, dropped) })
		if p.live && !p.Stale && shed >= solidPins && 3*shed >= len(p.items) && d.known(&p.Event) {
			e := *p.next
			e.Names = slices.Concat(e.Names, dropped)
			p.next, kept = &e, true
		}
	}
	return kept
}

// entriesOf returns the next entries of priors that have one, as matching will see them.
func (d *draft) entriesOf(next []*prior) []catalog.Event {
	entries := make([]catalog.Event, len(next))
	for i, p := range next {
		entries[i] = d.Aliased(*p.next)
	}
	return entries
}

// transfersTo returns the transfers among the items that p would have. A transfer is a fair part
// of another event's reports, or of a new one's. Fewer are a border that shifts.
func (d *draft) transfersTo(p *prior, items []*item) (transfers []transfer) {
	window := uint64(d.in.Rules.Settings.Window)
	counted := filter(items, func(it *item) bool {
		unseen := window != rules.WindowAll && window > 1 && it.Value == window && !d.in.Revised
		return it.countedFor() != nil && it.countedFor() != p && !unseen
	})
	for _, same := range partition(counted, (*item).countedFor) {
		from, n := same[0].countedFor(), len(same)
		fair := (n > 1 || same[0].certain() && p.live) && fairPart*n >= len(from.items)
		if p.live && !d.known(&from.Event) || from.redundant || p.ID != 0 && d.shown(p.ID) == d.shown(from.ID) {
			continue
		}
		if fair || !p.live && fairPart*n >= len(items) {
			transfers = append(transfers, transfer{from, p, n})
		}
	}
	return transfers
}

// countedFor returns the event whose report it has been, or nil.
func (it *item) countedFor() *prior {
	if it.was != nil && (it.was.live || it.was.returns) {
		return it.was
	}
	return it.lostBy
}

// prevent takes back one change that leads to t, unless t is to be announced. It reports whether it did.
func (d *draft) prevent(t transfer, bar *bar) bool {
	from, to := t.from, t.to
	if from.next == nil && !from.merged && from.live && d.known(&from.Event) {
		from.next, from.fixed = &from.Event, true // it stays for as long as another would take its reports
		return true
	}
	matters := to.live || to.heir == nil || from.splits || d.in.Reread || d.maySplit(from, to.heir, bar)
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

// announceTransfer announces t, whose first event keeps so many items: as a merge if
// an event that was there already takes nearly all, and otherwise as a split.
func (d *draft) announceTransfer(t transfer, kept int) {
	from, to := d.shown(t.from.ID), d.shown(t.to.ID)
	switch {
	case from == to || !d.mayLose(t.from):
	case t.to.live && !t.to.merged && !t.from.merged && 3*kept < t.items && 3*t.items >= 2*len(t.from.items) && !d.ruledApart(from, to):
		d.redirect(t.from.ID, t.to.ID)
		t.from.merged, t.to.Published = true, true
		d.announceMerge([]catalog.ID{to, from}, t.to.ID)
	default:
		if !t.to.live {
			d.inheritClosing(from, to)
		}
		d.announce(ranking.Change{Type: ranking.Split}, []catalog.ID{from}, []catalog.ID{from, to})
	}
}
