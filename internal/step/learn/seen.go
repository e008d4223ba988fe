package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// A Learn merges and splits events some time before a ranking announces that, and a commander reads the ranking later
// still. A resolve or mark-false means its event as its author saw it, so it looks past the changes that were news to them.

// Reshaping is a merge or a split that the evidence has brought, with its events as rankings had shown them.
type Reshaping struct {
	// Change is the Seq of its announcement, and Told that one's epoch. They are zero until a ranking has made it.
	// Epoch is that of the step that changed the catalog.
	Told   int64  `json:"told,omitempty"`
	Change uint64 `json:"change,omitempty"`
	Epoch  int64  `json:"epoch"`
	// From and To are as in the announcement.
	From []catalog.ID `json:"from"`
	To   []catalog.ID `json:"to"`
	// Former are the entries that were live under those IDs.
	Former []catalog.Event `json:"former"`
}

func (c Reshaping) events() []catalog.ID {
	ids := slices.Concat(c.From, c.To)
	for _, e := range c.Former {
		ids = append(ids, e.ID)
	}
	return ids
}

// Seen is the event of a closing as its author saw it. It has no Former if the event has not been reshaped since.
type Seen struct {
	// Since is the epoch of the first reshaping that its author missed.
	Since int64
	// Former are the entries of the event, and of those that it has traded reports with, from before that.
	Former []catalog.Event
	// Offshoots are the events that have been split from those. own is the closed event, and then its offshoots.
	Offshoots, own []catalog.ID
}

// seenBy returns what the author of a closing saw. Rulings may have joined several events to its own.
func (d *draft) seenBy(r rules.Ruling) (seen Seen) {
	missed := filter(d.in.Reshaped, func(c Reshaping) bool { return c.Change == 0 || c.Change > r.LastChange })
	named, _ := catalog.ParseID(r.Events[0]) // One that is no ID has no reshapings.
	if seen = d.seenBefore(missed, named); d.Heir(seen.own[0]) != seen.own[0] {
		return seen // The parts are those of the event that took it in.
	}
	for _, id := range d.Overlay().Parts(seen.own[0]) {
		if part := d.seenBefore(missed, id); part.Former != nil && id != seen.own[0] {
			seen.Since = min(cmp.Or(seen.Since, part.Since), part.Since)
			seen.Former = append(seen.Former, filter(part.Former, func(e catalog.Event) bool { return !seen.has(e.ID) })...)
			seen.Offshoots, seen.own = append(seen.Offshoots, part.Offshoots...), append(seen.own, part.own...)
		}
	}
	return seen
}

// seenBefore returns an event as it was before some reshapings.
func (d *draft) seenBefore(missed []Reshaping, named catalog.ID) (seen Seen) {
	for d.Merged[named] != 0 && len(linkedTo(named, missed)) == 0 {
		named = d.Merged[named]
	}
	own := []catalog.ID{named}
	for _, c := range linkedTo(named, missed) {
		if seen.Since == 0 {
			seen.Since = c.Epoch
		}
		seen.Former = append(seen.Former, filter(c.Former, func(e catalog.Event) bool { return !seen.has(e.ID) })...)
		offshoots := filter(c.To, func(id catalog.ID) bool { return !seen.has(id) })
		if seen.Offshoots = append(seen.Offshoots, offshoots...); slices.Contains(own, c.From[0]) {
			own = append(own, offshoots...)
		}
	}
	// Whoever names an event that a change has made knows of that change.
	if !hasEntry(seen.Former, named) {
		return Seen{own: own[:1]}
	}
	seen.own = own
	return seen
}

func (s Seen) has(id catalog.ID) bool {
	return hasEntry(s.Former, id) || slices.Contains(s.Offshoots, id)
}

func hasEntry(entries []catalog.Event, id catalog.ID) bool {
	return slices.ContainsFunc(entries, func(e catalog.Event) bool { return e.ID == id })
}

// linkedTo returns, in their order, the reshapings that name an event, or name one that those name.
func linkedTo(id catalog.ID, all []Reshaping) (linked []Reshaping) {
	reached := map[catalog.ID]bool{id: true}
	isLinked := func(c Reshaping) bool {
		return slices.ContainsFunc(c.events(), func(id catalog.ID) bool { return reached[id] })
	}
	for before := -1; before < len(linked); {
		before, linked = len(linked), filter(all, isLinked)
		for _, c := range linked {
			for _, id := range c.events() {
				reached[id] = true
			}
		}
	}
	return linked
}

// In returns a catalog in which the event and its neighbours match reports as they did.
func (s Seen) In(c *catalog.Catalog) *catalog.Catalog {
	then := *c
	then.Events = filter(c.Events, func(e catalog.Event) bool { return !s.has(e.ID) })
	then.Events = append(then.Events, filter(s.Former, func(e catalog.Event) bool { return c.Heir(e.ID) == e.ID })...)
	slices.SortFunc(then.Events, byID)
	return &then
}

// takeBack parts again what was merged unseen.
func (d *draft) takeBack(seen Seen, cause ranking.Change) {
	merged := filter(seen.Former, func(e catalog.Event) bool { return d.Heir(e.ID) != e.ID })
	if len(merged) == 0 {
		return
	}
	for _, parts := range partition(merged, func(e catalog.Event) catalog.ID { return d.shown(e.ID) }) {
		whole := d.shown(parts[0].ID)
		ids := []catalog.ID{whole, d.Heir(parts[0].ID)}
		for _, part := range parts {
			ids, d.takenBack = append(ids, part.ID), append(d.takenBack, part.ID)
		}
		if d.putBack(parts); len(d.shownAll(ids)) > 1 {
			d.announce(as(ranking.Split, cause), []catalog.ID{whole}, d.shownAll(ids))
		}
	}
	d.putBack(seen.Former)
}

// prepareFor goes before a ruling whose event is closed later in the same step. What the closing's author had not
// seen, neither had the earlier one's. Its order would otherwise stay with an event that the closing then parts.
func (d *draft) prepareFor(r rules.Ruling, later []rules.Ruling, cause ranking.Change) {
	if r.Action.ClearsLate() || len(r.Events) == 0 || len(d.in.Reshaped) == 0 {
		return
	}
	closing := d.closingOf(r.Events, later)
	if closing == nil {
		return
	}
	for _, event := range r.Events {
		d.takeBack(d.seenBy(rules.Ruling{Events: []string{event}, LastChange: closing.LastChange}), cause)
	}
}

// closingOf returns the first of some rulings that closes one of the events, or one that a merge among them has joined to those.
func (d *draft) closingOf(events []string, rulings []rules.Ruling) *rules.Ruling {
	shown := func(event string) catalog.ID {
		id, _ := catalog.ParseID(event) // Its ruling is not carried out.
		return d.shown(id)
	}
	isAmong := func(event string) bool {
		return slices.ContainsFunc(events, func(other string) bool { return shown(other) == shown(event) })
	}
	for _, r := range rulings {
		switch {
		case !slices.ContainsFunc(r.Events, isAmong):
		case r.Action.Closes():
			return &r
		case r.Action == rules.Merge:
			events = slices.Concat(events, r.Events)
		}
	}
	return nil
}

// close carries out a resolve or mark-false.
func (d *draft) close(r rules.Ruling, cause ranking.Change) {
	seen, o := d.seenBy(r), catalog.Order{Seq: r.Seq, Action: r.Action}
	if d.takeBack(seen, cause); slices.ContainsFunc(d.takenBack, seen.has) {
		o.Parts = seen.Former
	}
	offshoots := filter(seen.own[1:], func(id catalog.ID) bool { return d.Heir(id) == id && d.Find(id) != nil })
	o.Events = d.Overlay().Parts(seen.own[0])
	o.Events = append(o.Events, filter(offshoots, func(id catalog.ID) bool { return !slices.Contains(o.Events, id) })...)
	o = d.completed(o, r)
	d.seal(o, seen)
	d.addOrder(o)
}

// mayHoldSpared reports whether an event may count reports that a closing spared, although the evidence gives them to the closed event.
// They would have nowhere to go if it faded. The latest ranking tells, unless that was before the event was put back.
func (d *draft) mayHoldSpared(id catalog.ID) bool {
	if d.in.Misjudged == nil || !d.in.Misjudged() {
		return false
	}
	isPutBack := func(o catalog.Order) bool { return o.Closes() && o.Epoch == d.in.Epoch && hasEntry(o.Parts, id) }
	return d.in.Ranked[d.shown(id)] > 0 || slices.ContainsFunc(d.Orders, isPutBack)
}

// putBack gives some events their former entries, and their IDs if they were merged away.
func (d *draft) putBack(former []catalog.Event) {
	d.endRun()
	for _, e := range former {
		d.undirect(e.ID)
		d.remove(e.ID)
		d.Events = append(d.Events, e)
	}
	slices.SortFunc(d.Events, byID)
}
