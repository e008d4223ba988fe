package catalog

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/geo"
)

// A past epoch is ranked under the catalog that it had, but its IDs come from the
// one counter, and an event that later epochs know keeps its ID there.

// Shown returns c without what no count needs: the register, the anchors, the undone orders, and the faded events
// that no order binds. Those that still have reports stay, since a ranking on demand may show them.
func (c *Catalog) Shown() *Catalog {
	shown, overlay := *c, c.Overlay()
	shown.Events, shown.Faded, shown.Undone, shown.Retired, shown.Register = slices.Clone(c.Events), nil, nil, nil, nil
	for _, e := range c.Faded {
		if e.LingersUntil != 0 || len(overlay.binding[e.ID]) > 0 {
			shown.Faded = append(shown.Faded, e)
		}
	}
	for _, events := range [][]Event{shown.Events, shown.Faded} {
		for i := range events {
			events[i].Anchors = nil
		}
	}
	return &shown
}

// Rewind returns an earlier catalog of c's. The events that c has and it lacks are among its faded ones.
func (c *Catalog) Rewind(then *Catalog) *Catalog {
	past := *then
	past.LastID, past.Register, past.Faded = c.LastID, c.Register, slices.Clone(then.Faded)
	for _, e := range slices.Concat(c.Events, c.Faded) {
		if then.Find(e.ID) == nil {
			past.Faded = append(past.Faded, e)
		}
	}
	slices.SortFunc(past.Faded, compareIDs)
	return &past
}

// WithHindsight returns a rewound catalog whose events, live or faded, also go by the names and kinds that they have
// in a later one. Else reports that use those, or are read by later words, would found the events anew.
// A name that another event had then stays that event's.
func (c *Catalog) WithHindsight(later *Catalog) *Catalog {
	taken := map[string]bool{}
	for _, e := range c.Events {
		for _, n := range e.Names {
			taken[n.Key] = true
		}
	}
	past := *c
	past.Events, past.Faded = slices.Clone(c.Events), slices.Clone(c.Faded)
	for _, events := range [][]Event{past.Events, past.Faded} {
		for i, e := range events {
			if now := later.Find(e.ID); now != nil {
				events[i] = e.alsoAs(now, taken)
			}
		}
	}
	return &past
}

// alsoAs returns e with the kind of a later entry, and those of its names that are not taken.
func (e Event) alsoAs(now *Event, taken map[string]bool) Event {
	for _, n := range now.Names {
		if !taken[n.Key] {
			e.Names = withNames(e.Names, []Name{{Key: n.Key, Recurs: n.Recurs}})
		}
	}
	if e.Aliases = union(e.Aliases, now.Aliases); now.Kind != e.Kind && now.Kind != Other {
		e.Also = union(e.Also, []string{now.Kind})
	}
	return e
}

// WithLaterGround returns a rewound catalog whose events also have those of their discs in a later one that hold
// any of some pins. Else reports that have only a pin there would found the events anew. It returns those discs too.
func (c *Catalog) WithLaterGround(later *Catalog, pins []geo.Point) (_ *Catalog, lent []Disc) {
	past := *c
	past.Events, past.Faded = slices.Clone(c.Events), slices.Clone(c.Faded)
	for _, events := range [][]Event{past.Events, past.Faded} {
		for i := range events {
			e, now := &events[i], later.Find(events[i].ID)
			if now == nil {
				continue
			}
			gained := slices.DeleteFunc(slices.Clone(now.Shape), func(d Disc) bool {
				return slices.Contains(e.Shape, d) || c.HasAnotherOn(d, e) || !slices.ContainsFunc(pins, func(p geo.Point) bool { return d.Holds(p, 0) })
			})
			if len(gained) == 0 {
				continue
			}
			if len(e.Shape) == 0 && e.Reach.From != nil && e.Reach.Km > 0 {
				e.Reach = Reach{Km: e.Reach.Km + 1 + e.Reach.From.Distance(gained[0].Centre)/1000} // it is now measured from there
			}
			e.Shape, lent = slices.Concat(e.Shape, gained), append(lent, gained...)
		}
	}
	if lent == nil {
		return c, nil
	}
	return &past, lent
}

// HasAnotherOn reports whether a live event of e's kind, other than e, lies on a disc.
func (c *Catalog) HasAnotherOn(d Disc, e *Event) bool {
	return slices.ContainsFunc(c.Events, func(other Event) bool {
		return other.ID != e.ID && other.Kind == e.Kind && slices.ContainsFunc(other.Shape, func(its Disc) bool { return d.Holds(its.Centre, 0) })
	})
}

// Adopt returns c with what the ranking of a past epoch has added to a rewound
// catalog: its ranked events are published, and those that c lacks count as having
// faded in the given epoch. It returns c itself if there is nothing to add.
func (c *Catalog) Adopt(past *Catalog, ranked func(ID) bool, epoch int64) *Catalog {
	next := *c.Publish(ranked)
	changed := len(c.Events) > 0 && &next.Events[0] != &c.Events[0]
	next.Faded = slices.Clone(c.Faded)
	for i, e := range c.Faded {
		if ranked(e.ID) && (!e.Published || e.FadedAt < epoch) {
			next.Faded[i].Published, next.Faded[i].FadedAt, changed = true, epoch, true
			if revived := past.Find(e.ID); revived != nil && revived.Witnesses != nil {
				next.Faded[i].Witnesses, next.Faded[i].LastHeard = nil, revived.Witnesses
			}
		}
	}
	for _, e := range past.Events {
		if e.ID > c.LastID || ranked(e.ID) && c.Find(c.Heir(e.ID)) == nil && c.Heir(e.ID) == e.ID {
			e.Published, e.FadedAt = ranked(e.ID), epoch
			next.Faded, changed = append(next.Faded, e), true
		}
	}
	if !changed && past.LastID == c.LastID {
		return c
	}
	next.LastID = past.LastID
	slices.SortFunc(next.Faded, compareIDs)
	return &next
}

func compareIDs(a, b Event) int { return cmp.Compare(a.ID, b.ID) }

// MergeFaded returns c with a faded event merged into another. It returns nil if that
// event is live, or if an order binds it, which the merge would change.
func (c *Catalog) MergeFaded(from, to ID) *Catalog {
	if e := c.Find(from); e == nil || e.FadedAt == 0 || slices.ContainsFunc(c.Orders, func(o Order) bool { return c.Binds(o, from) }) {
		return nil
	}
	next := *c
	next.Faded = slices.DeleteFunc(slices.Clone(c.Faded), func(e Event) bool { return e.ID == from })
	next.Merged = map[ID]ID{from: to}
	maps.Copy(next.Merged, c.Merged)
	return &next
}
