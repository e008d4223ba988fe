package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// noCause is for changes that a later catalog has announced.
var noCause ranking.Change

// completed returns an order with all that it must remember of its events as they are now.
func (d *draft) completed(o catalog.Order, r rules.Ruling) catalog.Order {
	o.Epoch, o.LastID = cmp.Or(o.Epoch, d.in.Epoch), d.LastID
	var entries []catalog.Event
	for _, id := range o.Events {
		if e := d.Find(d.Heir(id)); e != nil {
			entries = append(entries, d.Aliased(*e))
		}
	}
	switch {
	case o.Closes():
		o.Events = d.withRejoinedParts(o.Events)
		for _, e := range entries {
			o.Kinds = append(append(o.Kinds, e.Kind), e.Main...)
		}
		o.Kinds = slices.Compact(slices.Sorted(slices.Values(o.Kinds)))
	case (o.Action == rules.Split || o.Action == rules.KeepApart) && len(entries) == 2:
		if o.Border = d.borderOf(r, &entries[0], &entries[1]); o.Action == rules.Split {
			o.Events, o.Parts = []catalog.ID{entries[0].ID, entries[1].ID}, entries
		}
	}
	return o
}

// withRejoinedParts returns some entries, and the parts of undone splits that are in them, which may part again.
func (d *draft) withRejoinedParts(ids []catalog.ID) (all []catalog.ID) {
	for _, id := range ids {
		all = append(all, d.Heir(id))
	}
	for _, o := range d.Undone {
		if o.Action == rules.Split && slices.Contains(all, d.Heir(o.Events[1])) && !slices.Contains(all, o.Events[1]) {
			all = append(all, o.Events[1])
		}
	}
	return all
}

// completeOrders brings the orders of an earlier release up to date.
func (d *draft) completeOrders() {
	d.setOrders(d.Orders)
	for i, o := range d.Orders {
		if rulings := d.in.Rules.Rulings; o.LastID == 0 && o.Seq-1 < uint64(len(rulings)) {
			d.Orders[i] = d.completed(o, rulings[o.Seq-1])
			d.setOrders(d.Orders)
		}
		d.seal(d.Orders[i], Seen{})
		d.endRun()
	}
}

// seal has the step fix the scope of a closing that has none.
func (d *draft) seal(o catalog.Order, seen Seen) {
	if o.Closes() && o.Scope.Digest == 0 && d.in.Sealer != nil {
		d.in.Sealer.Seal(o, d.Overlay(), seen)
	}
}

func (d *draft) endRun() {
	if d.in.Sealer != nil {
		d.in.Sealer.EndRun()
	}
}

// enact puts an order in force. Orders apply in the order of their rulings, whenever each was carried out.
func (d *draft) enact(o catalog.Order) {
	d.seal(o, Seen{})
	d.addOrder(o)
}

// addOrder keeps the overlay where it can, since making that anew for each of many rulings takes quadratic time.
func (d *draft) addOrder(o catalog.Order) {
	isNewest := len(d.Orders) == 0 || d.Orders[len(d.Orders)-1].Seq <= o.Seq
	if d.overlay != nil && isNewest && !o.Joins() && o.Action != rules.Split {
		d.overlay.Append(o)
		return
	}
	d.setOrders(append(d.Orders, o))
}

func (d *draft) hasOrders(seq uint64) bool { return len(d.OrdersOf(seq)) > 0 }

// announceJoin announces a merge that is about to be enacted.
func (d *draft) announceJoin(o catalog.Order, cause ranking.Change) {
	joined := d.Catalog
	joined.Orders = slices.SortedStableFunc(slices.Values(append(slices.Clip(d.Orders), o)), catalog.BySeq)
	d.announceRegrouping(o.Events, d.Overlay(), joined.Overlay(), cause)
}

// announceRegrouping announces how the orders have come to merge some events otherwise. They apply in the order of
// their rulings, so one that is undone or restored can change what later ones merge into what.
func (d *draft) announceRegrouping(events []catalog.ID, before, after catalog.Overlay, cause ranking.Change) {
	var all []catalog.ID
	for _, id := range events {
		all = append(all, before.Shown(id), after.Shown(id))
	}
	for _, id := range events {
		all = append(all, before.Parts(id)...)
	}
	seen := map[catalog.ID]bool{}
	all = filter(all, func(id catalog.ID) (isFirst bool) { isFirst, seen[id] = !seen[id], true; return isFirst })
	// An ID is split off if it goes elsewhere, and so is each that must be in use to take it in.
	loose := map[catalog.ID]bool{}
	for _, id := range all {
		for up := id; up != 0 && before.Into(id) != after.Into(id); up = after.Into(up) {
			loose[up] = true
		}
	}
	for _, whole := range all {
		if parts := filter(all, func(id catalog.ID) bool { return loose[id] && id != whole && before.Shown(id) == whole }); len(parts) > 0 {
			d.announce(as(ranking.Split, cause), []catalog.ID{whole}, append([]catalog.ID{whole}, parts...))
		}
	}
	var gather func(catalog.ID)
	gather = func(survivor catalog.ID) {
		parts := filter(all, func(id catalog.ID) bool { return loose[id] && after.Into(id) == survivor })
		for _, part := range parts {
			gather(part)
		}
		if len(parts) > 0 {
			d.announce(as(ranking.Merge, cause), append([]catalog.ID{survivor}, parts...), []catalog.ID{survivor})
		}
	}
	for _, id := range all {
		if after.Into(id) == 0 {
			gather(id)
		}
	}
}

// retract takes a ruling's orders out of force, if it has any, and announces what that changes.
func (d *draft) retract(seq uint64, cause ranking.Change) {
	d.Waiting = filter(d.Waiting, func(waits uint64) bool { return waits != seq })
	inForce := func(o catalog.Order) bool { return o.Seq == seq && !o.Rejoined }
	for i := slices.IndexFunc(d.Orders, inForce); i >= 0; i = slices.IndexFunc(d.Orders, inForce) {
		o, before := d.Orders[i], d.Overlay()
		if o.Action == rules.Split && len(d.shownAll(o.Events)) > 1 && d.closedApart(o) {
			d.Orders[i].Rejoined = true
			d.setOrders(d.Orders)
			d.announceRegrouping(o.Events, before, d.Overlay(), cause)
			continue
		}
		d.setOrders(slices.Delete(d.Orders, i, i+1))
		d.Undone = append(d.Undone, o)
		switch after := d.shownAll(o.Events); {
		case o.Action == rules.Merge:
			d.announceRegrouping(o.Events, before, d.Overlay(), cause)
		case o.Action == rules.AddAlias:
			// The event may have learnt the alias from the reports that it brought in.
			if e := d.Find(d.Heir(o.Events[0])); e != nil {
				e.Names = filter(e.Names, func(n catalog.Name) bool { return !hasKey(o.Names, n.Key) })
			}
		case o.Action == rules.Split && len(after) > 1:
			d.rejoin(o)
			d.announce(as(ranking.Merge, cause), after, d.shownAll(after[:1]))
		}
	}
}

// closedApart reports whether a ruling, even an undone one, has closed one part of a split and not the other.
func (d *draft) closedApart(split catalog.Order) bool {
	a, b := d.Heir(split.Events[0]), d.Heir(split.Events[1])
	return slices.ContainsFunc(slices.Concat(d.Orders, d.Undone), func(o catalog.Order) bool {
		return o.Closes() && o.LastID >= split.Events[1] && slices.Contains(o.Events, a) != slices.Contains(o.Events, b)
	})
}

// restore puts a ruling's undone orders back in force as they were, and reports whether it had any.
func (d *draft) restore(seq uint64, cause ranking.Change) (restored bool) {
	ruled := func(o catalog.Order) bool { return o.Seq == seq && (o.Action != rules.Split || o.Parts != nil) }
	rejoined := func(o catalog.Order) bool { return o.Seq == seq && o.Rejoined }
	orders := slices.Concat(filter(d.Undone, ruled), filter(d.OrdersOf(seq), rejoined))
	d.Undone = slices.DeleteFunc(d.Undone, ruled)
	for _, o := range orders {
		asOne := d.Overlay()
		d.setOrders(slices.DeleteFunc(d.Orders, rejoined))
		d.announceRegrouping(o.Events, asOne, d.Overlay(), cause)
		before := d.shownAll(o.Events)
		o.Rejoined = false
		switch o.Action {
		case rules.Merge:
			d.announceJoin(o, cause)
		case rules.Resolve, rules.MarkFalse:
			d.takeBack(Seen{Former: o.Parts}, cause)
		case rules.Split:
			d.partAgain(o)
			if after := d.shownAll(o.Events); len(after) > len(before) {
				d.announce(as(ranking.Split, cause), before, d.shownAll(slices.Concat(before, after)))
			}
		}
		d.enact(o)
	}
	return len(orders) > 0
}

// holdsClosed reports whether the window may still have reports of the event shown as id that a ruling closed.
// One that is undone counts too, since it may be restored, unless it has the Parts to take a merge back again.
func (d *draft) holdsClosed(id catalog.ID) bool {
	overlay, window := d.Overlay(), int64(d.in.Rules.Settings.Window)
	undone := filter(d.Undone, func(o catalog.Order) bool { return o.Closes() && o.Parts == nil && slices.Contains(o.Events, id) })
	return slices.ContainsFunc(slices.Concat(overlay.Closings(id), undone), func(o catalog.Order) bool {
		return window == rules.WindowAll || d.in.Epoch < o.Epoch+window
	})
}

// pinned reports whether a ruling needs id to stay live. Once it faded, another
// event could take the reports that the ruling closed, joined or parted.
func (d *draft) pinned(id catalog.ID) bool {
	return slices.ContainsFunc(d.ordersOn(id), func(o catalog.Order) bool {
		return o.Action == rules.Merge || o.Action == rules.Split || o.Action == rules.KeepApart || o.Closes() && d.holdsClosed(id)
	})
}

// keepRuled revives the faded events that rulings need.
func (d *draft) keepRuled() {
	d.Faded = filter(d.Faded, func(e catalog.Event) bool {
		if !d.pinned(e.ID) {
			return true
		}
		e.FadedAt = 0
		d.Events = append(d.Events, e)
		return false
	})
	slices.SortFunc(d.Events, byID)
}
