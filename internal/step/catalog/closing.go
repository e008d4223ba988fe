package catalog

import (
	"cmp"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// Closing is a resolve or mark-false as it bears on one entry of a view.
type Closing struct {
	Event  ID
	Ruling uint64
	Scope  ScopeID
	// LastID is the highest ID that there was at the ruling.
	LastID ID
	// Stands is true while the ruling keeps the event out of the ranking.
	Stands bool
	// False is true of a mark-false that stands, and Bar and ReportedIn are then as in its Order. Only a node that ranks by itself needs them.
	False      bool
	Bar        uint64
	ReportedIn int64
	// Only, unless it is zero, holds the kinds that the event still takes new reports of.
	// Another trouble at its place is then another event. It is zero once the event is back.
	Only feature.KindSet
}

// ScopeID names the scope of a closing, which says what reports it closed: the epoch
// of the Learn that fixed it, and a digest. A closing of an earlier release has none until the next Learn.
type ScopeID struct {
	Epoch  int64          `json:"epoch"`
	Digest entries.Digest `json:"digest,string"`
}

func compareClosings(a, b Closing) int {
	return cmp.Or(cmp.Compare(a.Event, b.Event), cmp.Compare(a.Ruling, b.Ruling))
}

// Closings returns the resolves and mark-falses in force on any part of the event that id goes by, oldest first.
func (v Overlay) Closings(id ID) (orders []Order) {
	for _, part := range v.Parts(id) {
		orders = append(orders, v.closings[part]...)
	}
	slices.SortFunc(orders, BySeq)
	return slices.CompactFunc(orders, func(a, b Order) bool { return a.Seq == b.Seq })
}

// Standing returns the newest closing of each part of the event that id goes by. It returns
// nil if the event is open: if a part has none, or has returned from it.
func (v Overlay) Standing(id ID, returned func(o Order, part ID) bool) (orders []Order) {
	if len(v.closings) == 0 {
		return nil
	}
	for _, part := range v.Parts(id) {
		own := v.closings[part]
		if len(own) == 0 || returned(own[len(own)-1], part) {
			return nil
		}
		orders = append(orders, own[len(own)-1])
	}
	return orders
}

// Closing returns the newest closing of the event that id goes by, unless a part of it has none.
func (v Overlay) Closing(id ID) (Order, bool) {
	orders := v.Standing(id, func(Order, ID) bool { return false })
	if orders == nil {
		return Order{}, false
	}
	return slices.MaxFunc(orders, BySeq), true
}

// Closed reports whether the event that id goes by was closed, and had not returned by the last review.
func (v Overlay) Closed(id ID) bool {
	return v.Standing(id, Order.lapsedFor) != nil
}

// lapsedFor reports whether a part of a closed event had returned by the last review.
func (o Order) lapsedFor(part ID) bool { return o.Lapsed || slices.Contains(o.Returned, part) }

// ClosedBy returns the entries that a closing bears on.
func (v Overlay) ClosedBy(o Order) []ID { return v.withLaterParts(o, o.Events...) }

// WithClosings returns c with a change made to each resolve and mark-false, in force or undone.
func (c *Catalog) WithClosings(change func(*Order)) *Catalog {
	next := *c
	next.Orders, next.Undone = slices.Clone(c.Orders), slices.Clone(c.Undone)
	for _, orders := range [][]Order{next.Orders, next.Undone} {
		for i := range orders {
			if orders[i].Closes() {
				change(&orders[i])
			}
		}
	}
	return &next
}

// WithLive returns a catalog whose view has some events even if they have faded.
func (c *Catalog) WithLive(ids []ID) *Catalog {
	next := *c
	next.Events = slices.Clone(c.Events)
	for _, e := range c.Faded {
		if slices.Contains(ids, e.ID) {
			next.Events = append(next.Events, e)
		}
	}
	slices.SortFunc(next.Events, compareIDs)
	return &next
}

// Only is the Closing.Only of an entry.
func (v Overlay) Only(id ID, kinds *Kinds) (only feature.KindSet) {
	own := v.closings[id]
	if len(own) == 0 || !v.Closed(id) {
		return 0
	}
	names := own[len(own)-1].Kinds
	// A trouble that the lexicon lacked is still the same once it has a name.
	if e := v.catalog.Find(id); e != nil && slices.Contains(names, Other) {
		names = slices.Concat(names, []string{e.Kind}, e.Main)
	}
	for _, name := range names {
		only |= 1 << kinds.Number(name)
	}
	return only
}

// viewClosings returns the closings of the entries for which has is true.
func (v Overlay) viewClosings(kinds *Kinds, has func(ID) bool) (closings []Closing) {
	for id, orders := range v.closings {
		if !has(id) {
			continue
		}
		only, closed := v.Only(id, kinds), v.Closed(id)
		for _, o := range orders {
			stands := closed && !o.lapsedFor(id)
			c := Closing{Event: id, Ruling: o.Seq, Scope: o.Scope, LastID: max(cmp.Or(o.LastID, v.catalog.LastID), id), Stands: stands, Only: only}
			if stands && o.Action == rules.MarkFalse {
				c.False, c.Bar, c.ReportedIn = true, o.Bar, o.ReportedIn
			}
			closings = append(closings, c)
		}
	}
	slices.SortFunc(closings, compareClosings)
	return closings
}

// OfOtherTrouble reports whether f tells of a trouble that is not among a Closing's Only.
func OfOtherTrouble(f *feature.Features, only feature.KindSet) bool {
	return only != 0 && f.Kind != 0 && (f.Kinds|1<<f.Kind)&only == 0
}

func (m *Matcher) indexClosings(closings []Closing) {
	if len(closings) == 0 {
		return
	}
	m.closings, m.keptOut, m.only = map[int32][]Closing{}, map[uint64][]int{}, make([]feature.KindSet, len(m.events))
	m.lastIDs = map[uint64]ID{}
	for _, c := range closings {
		entry, known := m.entries[c.Event]
		if !known {
			continue
		}
		m.closings[entry], m.only[entry] = append(m.closings[entry], c), c.Only
		m.lastIDs[c.Ruling] = max(m.lastIDs[c.Ruling], c.LastID)
		if c.Stands {
			m.keptOut[c.Ruling] = append(m.keptOut[c.Ruling], m.shown[entry])
		}
	}
}

// KeptOutBy returns the events of the view that a ruling keeps out of the ranking.
func (m *Matcher) KeptOutBy(ruling uint64) []int { return m.keptOut[ruling] }

// Rulings returns the closings of an event of the view and of its parts, rising.
func (m *Matcher) Rulings(event int) (rulings []uint64) {
	for entry, closings := range m.closings {
		for _, c := range closings {
			if m.shown[entry] == event {
				rulings = append(rulings, c.Ruling)
			}
		}
	}
	slices.Sort(rulings)
	return slices.Compact(rulings)
}

// passesOver reports whether rulings keep a report from an entry, whatever else it says.
func (m *Matcher) passesOver(entry int32, f *feature.Features) bool {
	if m.lastID != 0 {
		return m.events[entry].ID > m.lastID
	}
	return m.only != nil && (OfOtherTrouble(f, m.only[entry]) || m.closedBy(int(entry), m.spared))
}

// closedBy reports whether one of some rulings, which are oldest first, closed an entry.
func (m *Matcher) closedBy(entry int, rulings []Held) bool {
	return len(rulings) > 0 && slices.ContainsFunc(m.closings[int32(entry)], func(c Closing) bool {
		_, found := slices.BinarySearchFunc(rulings, c.Ruling, func(h Held, ruling uint64) int { return cmp.Compare(h.Ruling, ruling) })
		return found
	})
}

// Placing is where a report belongs, and what closings make of it.
type Placing struct {
	// Event is an index of the view's events, or -1.
	Event int
	// Closing is the newest on the entry that it matches, or zero.
	Closing uint64
	// Closed is true if the report is among those that a ruling closed.
	Closed bool
}

// Held says which entry had a report when a resolve or mark-false was carried out.
type Held struct {
	Ruling uint64
	// Entry is zero if none had it.
	Entry ID
	// Closed is true if the ruling closed that entry.
	Closed bool
}

// Entry returns the ID of the event, or of the part of a merged one, that a report matches. It is zero if there is none.
func (m *Matcher) Entry(f *feature.Features, site *geo.Point) ID {
	if entry := m.entry(f, site); entry >= 0 {
		return m.events[entry].ID
	}
	return 0
}

// Place is Match for a saved report. held has each closing in force that was made since it was saved, oldest first.
//
// A report that a closed entry had stays closed, whatever it matches now. One that another entry had is spared:
// it never goes to an entry of those closings. One that no entry had is closed while it matches one of them.
func (m *Matcher) Place(f *feature.Features, site *geo.Point, _ uint64, held ...Held) Placing {
	holder, holderID, sparedFrom := -1, ID(0), len(held)
	for i, h := range held {
		if h.Entry == 0 || h.Entry == holderID && !h.Closed { // Many closings in a row find a report in one open entry.
			continue
		}
		entry := m.entryOf(h.Entry)
		switch {
		case m.closedBy(entry, held[min(sparedFrom, i):i]):
		case h.Closed:
			return m.placing(m.closedEntry(f, site, held[i:i+1]), true)
		default:
			holder, holderID, sparedFrom = entry, h.Entry, min(sparedFrom, i)
		}
	}
	if entry := m.closedSince(f, site, held[:sparedFrom]); entry >= 0 {
		return m.placing(entry, true)
	}
	entry, spared := m.entry(f, site), held[sparedFrom:]
	switch {
	case !m.closedBy(entry, spared):
	case holder >= 0 && !m.closedBy(holder, spared):
		entry = holder
	default:
		others := *m
		others.spared = slices.Clone(spared)
		entry = others.entry(f, site)
	}
	return m.placing(entry, false)
}

// closedSince returns the closed entry that a report matches among the events of its closing's time, or -1. It is
// for closings at which no entry had the report, as when the event has learnt its name since, or it came by hand.
func (m *Matcher) closedSince(f *feature.Features, site *geo.Point, undecided []Held) int {
	entry, among := -1, ID(0)
	for i, h := range undecided {
		if lastID := m.lastIDs[h.Ruling]; lastID != among && lastID != 0 {
			then := *m
			then.lastID, among = lastID, lastID
			entry = then.entry(f, site)
		}
		if m.closedBy(entry, undecided[i:i+1]) {
			return entry
		}
	}
	return -1
}

// entryOf returns the index of an entry, or -1 if the view lacks it.
func (m *Matcher) entryOf(id ID) int {
	if entry, live := m.entries[id]; live {
		return int(entry)
	}
	return -1
}

// closedEntry returns the entry of a closed report. A split since the ruling, or the undoing of one, may have given it to another part.
func (m *Matcher) closedEntry(f *feature.Features, site *geo.Point, by []Held) int {
	if entry := m.entry(f, site); m.closedBy(entry, by) {
		return entry
	}
	return m.entryOf(by[0].Entry)
}

func (m *Matcher) placing(entry int, closed bool) Placing {
	p := Placing{Event: m.index(entry), Closed: closed}
	if closings := m.closings[int32(entry)]; len(closings) > 0 {
		p.Closing = closings[len(closings)-1].Ruling
	}
	return p
}
