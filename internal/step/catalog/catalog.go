// Package catalog holds the events that Step knows, and decides which of them
// a report belongs to.
package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// ID names an event for ever. A lower ID is an older event.
type ID uint64

func (id ID) String() string { return "E-" + strconv.FormatUint(uint64(id), 10) }

// ParseID reads what ID.String wrote.
func ParseID(s string) (ID, error) {
	n, err := strconv.ParseUint(strings.TrimPrefix(s, "E-"), 10, 64)
	if err != nil || n == 0 || ID(n).String() != s {
		return 0, fmt.Errorf("%q is not an event ID: write it as the ranking does, such as E-142", s)
	}
	return ID(n), nil
}

// Catalog is the state that one step hands to the next. Its zero value is the
// empty catalog, and it survives a round trip through JSON unchanged.
type Catalog struct {
	// Events are the live events, by rising ID.
	Events []Event `json:"events,omitempty"`
	// Faded are events that get their ID back if they return, by rising ID.
	Faded []Event `json:"faded,omitempty"`
	// Placeholders are exact points that many unrelated reports give, such as a
	// form's default. A pin on one says nothing.
	Placeholders []geo.Point `json:"placeholders,omitempty"`
	// LastID is the highest ID ever given.
	LastID ID `json:"last_id"`
	// Merged gives, for each event that was merged away, the one that took it in.
	Merged map[ID]ID `json:"merged,omitempty"`
	// Heard holds the Seq of every ruling that has been announced, rising.
	Heard []uint64 `json:"heard,omitempty"`
	// Orders are the rulings on events that are in force, in the order applied.
	Orders []Order `json:"orders,omitempty"`
}

// Event is what the evidence says of one event. Its slices are shared between
// catalogs, so they are replaced and never changed.
type Event struct {
	ID ID `json:"id"`
	// Kind is the main kind's name, or Other. Kinds are kept by name so that
	// they outlast a change of lexicon.
	Kind string `json:"kind"`
	// Also holds the other kinds that people report at the scene. Other among
	// them admits pinned reports that have neither a kind nor a name.
	Also []string `json:"also,omitempty"`
	// Shape is where the event's pins fall. It is empty for an event that is
	// known only by name.
	Shape []Disc `json:"shape,omitempty"`
	Names []Name `json:"names,omitempty"`
	Reach Reach  `json:"reach,omitzero"`
	// Heft is roughly the logarithm to base 2 of its score, from 0 to MaxHeft. Of
	// two events that fit a report, the heavier is the likelier.
	Heft int64 `json:"heft,omitempty"`

	// Aliases are those that the gazetteer gave its names at the last review. Reports
	// that use one are read as using the name, until the gazetteer drops it.
	Aliases []string `json:"aliases,omitempty"`

	// Called is the name that the title uses, as people write it.
	Called string `json:"called,omitempty"`
	// Topic is the word that people use for an event of no known kind.
	Topic string `json:"topic,omitempty"`
	// Founded is the epoch that gave the ID.
	Founded int64 `json:"founded"`
	// FadedAt is the epoch in which a faded event left the live ones.
	FadedAt int64 `json:"faded_at,omitempty"`
	// Published is true once the event has been in a ranking.
	Published bool `json:"published,omitempty"`
}

// Disc is a part of an event's shape.
type Disc struct {
	Centre  geo.Point `json:"centre"`
	RadiusM int64     `json:"radius_m"`
}

// Holds reports whether p is in d, or at most marginM outside.
func (d Disc) Holds(p geo.Point, marginM int64) bool {
	r := d.RadiusM + marginM
	return d.Centre.DistanceSquared(p) <= r*r
}

// Name is a name that an event goes by.
type Name struct {
	// Key is the normalised name, as in feature.Phrase.Names.
	Key string `json:"key"`
	// Text is how people write it, or empty if it is not worth showing.
	Text string `json:"text,omitempty"`
	// Recurs is true if other places go by the name too, so that a precise pin
	// elsewhere is likelier to be one of those than to be wrong.
	Recurs bool `json:"recurs,omitempty"`
}

// Reach says which cloudlets mean this event by its names, so that one name can
// serve in two towns.
type Reach struct {
	// Km is how far away they stand. Zero is any distance.
	Km int64 `json:"km,omitempty"`
	// From is where they stand, for an event without a shape.
	From *geo.Point `json:"from,omitempty"`
}

// Order is a ruling on events, as it was carried out. Orders lie over Events and
// do not rewrite them, so that removing one undoes it.
type Order struct {
	Seq    uint64       `json:"seq"`
	Action rules.Action `json:"action"`
	// Events are those ruled on. A merge's survivor is first, and so is the
	// part of a split that kept the ID. A closing order gains those split from its event.
	Events []ID   `json:"events"`
	Title  string `json:"title,omitempty"`
	Names  []Name `json:"names,omitempty"`
	// Epoch is the one in which it was carried out. The first releases left it out.
	Epoch int64 `json:"epoch,omitempty"`
}

// Resolve returns the ID that id goes by now, after every merge. It reports
// false for an ID that was never given.
func (c *Catalog) Resolve(id ID) (ID, bool) {
	if id == 0 || id > c.LastID {
		return 0, false
	}
	return c.shownUnder(c.Orders, id), true
}

// shownUnder returns the ID that id would go by if only these orders were in force.
func (c *Catalog) shownUnder(orders []Order, id ID) ID {
	id = c.Heir(id)
	for _, o := range orders {
		if o.Action == rules.Merge && c.Binds(o, id) {
			id = c.Heir(o.Events[0])
		}
	}
	return id
}

// Closes reports whether o closes the reports that its event had.
func (o Order) Closes() bool { return o.Action == rules.Resolve || o.Action == rules.MarkFalse }

// Closing returns the resolve or mark-false in force on the event that id goes by.
// Of several it is the newest. A later merge closes nothing that was open, so it
// leaves the oldest of its parts' closings, or none if a part had none.
func (c *Catalog) Closing(id ID) (Order, bool) {
	o := c.closingUnder(c.Orders, id)
	return o, o.Closes()
}

func (c *Catalog) closingUnder(orders []Order, id ID) Order {
	id = c.shownUnder(orders, id)
	for i, o := range slices.Backward(orders) {
		if o.Closes() && slices.ContainsFunc(o.Events, func(e ID) bool { return c.shownUnder(orders[:i], e) == id }) {
			return o
		}
		if o.Action == rules.Merge && c.Heir(o.Events[0]) == id {
			closings := make([]Order, len(o.Events))
			for j, part := range o.Events {
				closings[j] = c.closingUnder(orders[:i], part)
			}
			return slices.MinFunc(closings, func(a, b Order) int { return cmp.Compare(a.Seq, b.Seq) })
		}
	}
	return Order{}
}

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

// Find returns the live or faded entry of id, or nil.
func (c *Catalog) Find(id ID) *Event {
	for _, events := range [][]Event{c.Events, c.Faded} {
		if i, found := slices.BinarySearchFunc(events, id, func(e Event, id ID) int { return cmp.Compare(e.ID, id) }); found {
			return &events[i]
		}
	}
	return nil
}

// Absorb adds to e the kinds, shape, names and reach of other.
func (e *Event) Absorb(other *Event) {
	e.Also = union(e.Also, other.Also)
	if other.Kind != e.Kind && other.Kind != Other {
		e.Also = union(e.Also, []string{other.Kind})
	}
	e.Shape, e.Names = union(e.Shape, other.Shape), union(e.Names, other.Names)
	e.Heft = max(e.Heft, other.Heft)
	home, otherHome := e.Home(), other.Home()
	if e.Reach.Km == 0 || other.Reach.Km == 0 || home == nil || otherHome == nil {
		e.Reach = Reach{}
		return
	}
	e.Reach.Km = max(e.Reach.Km, other.Reach.Km+home.Distance(*otherHome)/1000)
}

// Home returns the point that e's reach is measured from, or nil.
func (e *Event) Home() *geo.Point {
	if len(e.Shape) > 0 {
		return &e.Shape[0].Centre
	}
	return e.Reach.From
}

// union returns a followed by what is new in b, without changing either.
func union[T comparable](a, b []T) []T {
	a = slices.Clip(a)
	for _, x := range b {
		if !slices.Contains(a, x) {
			a = append(a, x)
		}
	}
	return a
}

// ruled returns the event id as commanders see it: with the events that
// rulings merged into it, and with the aliases that they gave it. It also
// returns the orders on it.
func (c *Catalog) ruled(id ID) (Event, []Order) {
	e := Event{ID: id, Kind: Other}
	if found := c.Find(id); found != nil {
		e = *found
	}
	var orders []Order
	for _, o := range c.Orders {
		if to, _ := c.Resolve(o.Events[0]); to != id {
			continue
		}
		orders = append(orders, o)
		e.Names = union(e.Names, o.Names)
		if o.Action != rules.Merge {
			continue
		}
		for _, part := range o.Events[1:] {
			if other := c.Find(c.Heir(part)); other != nil {
				e.Absorb(other)
			}
		}
	}
	return e, orders
}
