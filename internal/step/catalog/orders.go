package catalog

import (
	"slices"

	"crest/internal/model/rules"
)

// Order is a ruling on events, as it was carried out. Orders lie over Events and
// do not rewrite them, so that removing one undoes it.
type Order struct {
	Seq    uint64       `json:"seq"`
	Action rules.Action `json:"action"`
	// Events are those ruled on. A merge's survivor is first, and so is the part of
	// a split that kept the ID. A closing order has every part of its event.
	Events []ID   `json:"events"`
	Title  string `json:"title,omitempty"`
	Names  []Name `json:"names,omitempty"`
	// Epoch is the one in which it was carried out. The first releases left it out.
	Epoch int64 `json:"epoch,omitempty"`
}

// Closes reports whether o closes the reports that its event had.
func (o Order) Closes() bool { return o.Action == rules.Resolve || o.Action == rules.MarkFalse }

// Overlay is what a catalog's orders make of its events, for many questions at once.
type Overlay struct {
	catalog *Catalog
	// into gives each event that an order merged the one that took it in.
	into    map[ID]ID
	closing map[ID]Order
}

// Overlay applies the orders as they are now.
func (c *Catalog) Overlay() Overlay {
	v := Overlay{c, map[ID]ID{}, map[ID]Order{}}
	for _, o := range c.Orders {
		to := v.Shown(o.Events[0])
		for _, part := range o.Events {
			switch part = v.Shown(part); {
			case o.Closes():
				v.closing[part] = o
			case o.Action == rules.Merge && part != to:
				if v.into[part] = to; v.closing[part].Seq < v.closing[to].Seq {
					v.closing[to] = v.closing[part]
				}
			}
		}
	}
	return v
}

// Shown returns the ID that id goes by, after every merge.
func (v Overlay) Shown(id ID) ID {
	for id = v.catalog.Heir(id); v.into[id] != 0; {
		id = v.into[id]
	}
	return id
}

// Closing returns the resolve or mark-false in force on the event that id goes by.
// Of several it is the newest. A later merge closes nothing that was open, so it
// leaves the oldest of its parts' closings, or none if a part had none.
func (v Overlay) Closing(id ID) (Order, bool) {
	o := v.closing[v.Shown(id)]
	return o, o.Closes()
}

// Parts returns the events that are shown as one with id, the survivor first.
func (v Overlay) Parts(id ID) []ID {
	parts := []ID{v.Shown(id)}
	for part := range v.into {
		if v.Shown(part) == parts[0] {
			parts = append(parts, part)
		}
	}
	slices.Sort(parts[1:])
	return parts
}

// ruled returns the event id as commanders see it: with the events that rulings
// merged into it, and the aliases that they gave it. It also returns their title for it, if any.
func (v Overlay) ruled(id ID) (e Event, title string) {
	e = Event{ID: id, Kind: Other}
	for _, part := range v.Parts(id) {
		if found := v.catalog.Find(part); part == id && found != nil {
			e = *found
		} else if found != nil {
			e.Absorb(found)
		}
	}
	for _, o := range v.catalog.Orders {
		if v.Shown(o.Events[0]) != id {
			continue
		}
		if e.Names = withNames(e.Names, o.Names); o.Action == rules.Rename {
			title = o.Title
		}
	}
	return e, title
}

// Aliased returns e with the names that rulings gave it.
func (c *Catalog) Aliased(e Event) Event {
	for _, o := range c.Orders {
		if len(o.Names) > 0 && c.Binds(o, e.ID) {
			e.Names = withNames(e.Names, o.Names)
		}
	}
	return e
}

// Resolve returns the ID that id goes by now, after every merge. It reports
// false for an ID that was never given.
func (c *Catalog) Resolve(id ID) (ID, bool) {
	if id == 0 || id > c.LastID {
		return 0, false
	}
	return c.Overlay().Shown(id), true
}

// Closing is Overlay.Closing.
func (c *Catalog) Closing(id ID) (Order, bool) { return c.Overlay().Closing(id) }

// Heir is like Resolve, but leaves out merges that a ruling in force holds together.
func (c *Catalog) Heir(id ID) ID {
	for c.Merged[id] != 0 {
		id = c.Merged[id]
	}
	return id
}

// Binds reports whether o rules on id, or on an event that id took in.
func (c *Catalog) Binds(o Order, id ID) bool {
	return slices.ContainsFunc(o.Events, func(e ID) bool { return c.Heir(e) == id })
}
