package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"

	"crest/internal/model/rules"
)

// Order is a ruling on events, as it was carried out. Orders lie over Events, and
// learning never changes one, so an undo and its undo need no evidence.
type Order struct {
	Seq    uint64       `json:"seq"`
	Action rules.Action `json:"action"`
	// Events are those ruled on. A merge's survivor is first, and so is the part of
	// a split that kept the ID. A closing order has every part of its event.
	Events []ID   `json:"events"`
	Title  string `json:"title,omitempty"`
	Names  []Name `json:"names,omitempty"`
	// Epoch is the one in which it was carried out, and LastID the highest ID given by then.
	// Earlier releases left them out, as they did the fields below.
	Epoch  int64 `json:"epoch,omitempty"`
	LastID ID    `json:"last_id,omitempty"`

	// Kinds are the main kinds of a closed event.
	Kinds []string `json:"kinds,omitempty"`
	// Scope is that of a closing.
	Scope ScopeID `json:"scope,omitzero"`
	// Returned holds the parts of a closed event that have been ranked again. Lapsed is true once all have.
	Returned []ID `json:"returned,omitempty"`
	Lapsed   bool `json:"lapsed,omitempty"`
	// Bar is how many reporters a false event had, while the window has a report of theirs.
	Bar uint64 `json:"bar,omitempty"`
	// ReportedIn is the epoch of their newest.
	ReportedIn int64 `json:"reported_in,omitempty"`
	// Border is that of a split or a keep-apart, and Parts are a split's entries as it made them.
	// A closing has Parts if it took back a merge that its author had not seen.
	Border *Border `json:"border,omitempty"`
	Parts  []Event `json:"parts,omitempty"`
	// Rejoined is true of a split that is undone, but whose parts keep their entries since
	// a ruling closed the reports of only one. They are shown as one, as after a merge.
	Rejoined bool `json:"rejoined,omitempty"`
}

// Closes reports whether o closes the reports that its event had.
func (o Order) Closes() bool { return o.Action.Closes() }

// Joins reports whether o shows its events as one.
func (o Order) Joins() bool { return o.Action == rules.Merge || o.Rejoined }

// BySeq compares orders by when they were ruled.
func BySeq(a, b Order) int { return cmp.Compare(a.Seq, b.Seq) }

// Overlay is what a catalog's orders make of its events, for many questions at once.
type Overlay struct {
	catalog *Catalog
	// into gives each event that an order merged the one that took it in.
	into map[ID]ID
	// closings gives those of each entry, oldest first.
	closings map[ID][]Order
	// parted gives the parts that splits took from each entry.
	parted map[ID][]ID
	// binding gives the places of the orders that bind each entry, and about of those whose first event goes by each ID.
	binding, about map[ID][]int
	// taken gives the events that orders have merged into each ID, rising.
	taken map[ID][]ID
}

// kept is the overlay of a catalog that no longer changes. A copy of that catalog has no right to it.
type kept struct {
	of      *Catalog
	overlay func() Overlay
}

// ForReading returns a copy of c that must never be changed, and so makes its Overlay only once.
func (c *Catalog) ForReading() *Catalog {
	fixed := new(*c)
	fixed.kept = &kept{fixed, sync.OnceValue(fixed.newOverlay)}
	return fixed
}

// Overlay applies the orders as they are now. That takes time for each order, unless the catalog is from ForReading.
func (c *Catalog) Overlay() Overlay {
	if c.kept != nil && c.kept.of == c {
		return c.kept.overlay()
	}
	return c.newOverlay()
}

func (c *Catalog) newOverlay() Overlay {
	v := Overlay{c, map[ID]ID{}, map[ID][]Order{}, map[ID][]ID{}, map[ID][]int{}, map[ID][]int{}, map[ID][]ID{}}
	for _, o := range c.Orders {
		if o.Action == rules.Split {
			v.parted[o.Events[0]] = append(v.parted[o.Events[0]], o.Events[1])
		}
		if !o.Joins() {
			continue
		}
		to := v.Shown(o.Events[0])
		for _, part := range o.Events {
			if part = v.Shown(part); part != to {
				v.into[part] = to
			}
		}
	}
	for _, part := range slices.Sorted(maps.Keys(v.into)) {
		v.taken[v.Shown(part)] = append(v.taken[v.Shown(part)], part)
	}
	for i := range c.Orders {
		v.index(i)
	}
	return v
}

// index enters the order at a place, after all before it.
func (v Overlay) index(place int) {
	o := v.catalog.Orders[place]
	shown := v.Shown(o.Events[0])
	v.about[shown] = append(v.about[shown], place)
	for _, id := range o.Events {
		if id = v.catalog.Heir(id); !slices.Contains(v.binding[id], place) {
			v.binding[id] = append(v.binding[id], place)
		}
	}
	if o.Closes() {
		for _, id := range v.ClosedBy(o) {
			v.closings[id] = append(v.closings[id], o)
		}
	}
}

// Append adds to the catalog and the overlay an order that neither joins nor splits, and is the newest.
func (v Overlay) Append(o Order) {
	v.catalog.Orders = append(v.catalog.Orders, o)
	v.index(len(v.catalog.Orders) - 1)
}

// withLaterParts returns some events of an order, and the parts that splits have taken from them since.
func (v Overlay) withLaterParts(o Order, ids ...ID) []ID {
	ids = slices.Clip(ids)
	for i := 0; i < len(ids) && o.LastID != 0; i++ {
		for _, part := range v.parted[ids[i]] {
			if part > o.LastID && !slices.Contains(ids, part) {
				ids = append(ids, part)
			}
		}
	}
	return ids
}

// Catalog returns the one whose orders these are.
func (v Overlay) Catalog() *Catalog { return v.catalog }

// Shown returns the ID that id goes by, after every merge.
func (v Overlay) Shown(id ID) ID {
	for id = v.catalog.Heir(id); v.into[id] != 0; {
		id = v.into[id]
	}
	return id
}

// Into returns the event that an order has merged id into, or zero.
func (v Overlay) Into(id ID) ID { return v.into[id] }

// Parts returns the events that are shown as one with id, the survivor first.
func (v Overlay) Parts(id ID) []ID {
	id = v.Shown(id)
	return append([]ID{id}, v.taken[id]...)
}

// OrdersOn returns the orders that bind id.
func (v Overlay) OrdersOn(id ID) []Order { return v.ordersAt(v.binding[id]) }

func (v Overlay) ordersAt(places []int) (orders []Order) {
	for _, i := range places {
		orders = append(orders, v.catalog.Orders[i])
	}
	return orders
}

// ruled returns the event id as commanders see it: with the events that rulings
// merged into it, and the aliases that they gave it. It also returns their title for it, if any.
func (v Overlay) ruled(id ID) (e Event, title string) {
	e = Event{ID: id, Kind: Other}
	for _, part := range v.Parts(id) {
		if found := v.catalog.Lookup(part); part == id && found != nil {
			e = *found
		} else if found != nil {
			e.Absorb(found)
		}
	}
	// A part's title is the whole's if it was given after the last merge, or if the whole has none.
	var partsTitle, earlierTitle string
	for _, o := range v.ordersAt(v.about[id]) {
		e.Names = withNames(e.Names, o.Names)
		switch {
		case o.Joins():
			partsTitle, earlierTitle = "", cmp.Or(partsTitle, earlierTitle)
		case o.Action != rules.Rename:
		case v.catalog.Heir(o.Events[0]) == id:
			title, partsTitle = o.Title, ""
		default:
			partsTitle = o.Title
		}
	}
	return e, cmp.Or(partsTitle, title, earlierTitle)
}

// Aliased returns e with the names that rulings gave it.
func (c *Catalog) Aliased(e Event) Event { return c.aliasedBy(c.Orders, e) }

func (c *Catalog) aliasedBy(orders []Order, e Event) Event {
	for i := range orders {
		o := &orders[i]
		if len(o.Names) > 0 && c.Binds(*o, e.ID) {
			e.Names = withNames(e.Names, o.Names)
		}
		if b := o.Border; b != nil && b.By == ByName && c.Heir(b.Sides[0].Event) == e.ID {
			for _, key := range b.Sides[0].Names {
				e.Names = withNames(e.Names, []Name{{Key: key}})
			}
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

// Fruitless reports whether a ruling on events that is in force has been heard, and has no effect:
// it could not be carried out, or a later ruling has joined what it held apart.
func (v Overlay) Fruitless(r rules.Ruling) bool {
	c := v.catalog
	_, isHeard := slices.BinarySearch(c.Heard, r.Seq)
	if len(r.Events) == 0 || r.Action == rules.Dismiss || !isHeard || slices.Contains(c.Waiting, r.Seq) {
		return false
	}
	return !slices.ContainsFunc(c.OrdersOf(r.Seq), func(o Order) bool {
		holdsApart := o.Action == rules.Split || o.Action == rules.KeepApart
		return !holdsApart || v.Shown(o.Events[0]) != v.Shown(o.Events[1])
	})
}

// OrdersOf returns the orders in force of one ruling.
func (c *Catalog) OrdersOf(seq uint64) []Order {
	from := func(seq uint64) int {
		return sort.Search(len(c.Orders), func(i int) bool { return c.Orders[i].Seq >= seq })
	}
	return c.Orders[from(seq):from(seq+1)]
}

// Binds reports whether o rules on id, or on an event that id took in.
func (c *Catalog) Binds(o Order, id ID) bool {
	return slices.ContainsFunc(o.Events, func(e ID) bool { return c.Heir(e) == id })
}
