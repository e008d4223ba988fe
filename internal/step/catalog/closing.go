package catalog

import (
	"cmp"
	"math"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Closing is a resolve or mark-false as it bears on one entry of a view.
type Closing struct {
	Event  ID
	Ruling uint64
	// Among is the highest ID that there was at the ruling. A report is closed if it matches
	// Event among those, so an event that is founded later cannot take it.
	Among ID
	// Only, unless it is zero, holds the kinds that the event still takes new reports of.
	// Another trouble at its place is then another event. It is zero once the event is back.
	Only feature.KindSet
}

const everyID = ID(math.MaxUint64)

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
func (v Overlay) Standing(id ID, returned func(seq uint64) bool) (orders []Order) {
	if len(v.closings) == 0 {
		return nil
	}
	for _, part := range v.Parts(id) {
		own := v.closings[part]
		if len(own) == 0 || returned(own[len(own)-1].Seq) {
			return nil
		}
		orders = append(orders, own[len(own)-1])
	}
	return orders
}

// Closing returns the newest closing of the event that id goes by, unless a part of it has none.
func (v Overlay) Closing(id ID) (Order, bool) {
	orders := v.Standing(id, func(uint64) bool { return false })
	if orders == nil {
		return Order{}, false
	}
	return slices.MaxFunc(orders, BySeq), true
}

// Closed reports whether the event that id goes by was closed, and had not returned by the last review.
func (v Overlay) Closed(id ID) bool {
	return v.Standing(id, func(seq uint64) bool { return slices.Contains(v.catalog.Returned, seq) }) != nil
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
		only := v.Only(id, kinds)
		for _, o := range orders {
			closings = append(closings, Closing{Event: id, Ruling: o.Seq, Among: max(cmp.Or(o.LastID, v.catalog.LastID), id), Only: only})
		}
	}
	slices.SortFunc(closings, compareClosings)
	return closings
}

// OfOtherTrouble reports whether f tells of a trouble that is not among a Closing's Only.
func OfOtherTrouble(f *feature.Features, only feature.KindSet) bool {
	return only != 0 && f.Kind != 0 && (f.Kinds|1<<f.Kind)&only == 0
}

// indexClosings prepares the matchers that go by the events of each closing's time.
func (m *Matcher) indexClosings(closings []Closing, index map[ID]int32) {
	m.among = everyID
	if len(closings) == 0 {
		return
	}
	m.closings, m.asOf = map[int32][]Closing{}, map[ID]*Matcher{}
	only := make([]feature.KindSet, len(m.events))
	for _, c := range closings {
		if event, known := index[c.Event]; known {
			m.closings[event], only[event], m.newestFirst = append(m.closings[event], c), c.Only, append(m.newestFirst, c)
		}
	}
	slices.SortStableFunc(m.newestFirst, func(a, b Closing) int { return cmp.Compare(b.Among, a.Among) })
	for _, c := range append(slices.Clip(m.newestFirst), Closing{Among: everyID}) {
		if m.asOf[c.Among] == nil {
			then := *m
			then.among, m.asOf[c.Among] = c.Among, &then
		}
	}
	m.only = only
}

// passesOver reports whether rulings keep a report from an entry, whatever else it says.
func (m *Matcher) passesOver(event int32, f *feature.Features) bool {
	return m.events[event].ID > m.among || m.only != nil && OfOtherTrouble(f, m.only[event])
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
	Entry  ID
	// Closed is true if the ruling closed that entry.
	Closed bool
}

// Place is Match for a saved report. before is the Seq of the first resolve or mark-false that was
// made after it was saved, or zero.
func (m *Matcher) Place(f *feature.Features, site *geo.Point, before uint64, _ ...Held) Placing {
	if before == 0 || m.closings == nil {
		return m.placing(m.entry(f, site), 0, everyID)
	}
	if entry := m.closedEntry(f, site, before); entry >= 0 {
		if then := m.neighbourThen(entry, f, site, before); then >= 0 {
			entry = then
		}
		return m.placing(entry, before, everyID)
	}
	entry := m.entry(f, site)
	if entry >= 0 {
		if then := m.closedThen(entry, f, site, before); then >= 0 {
			entry = then
		}
	}
	return m.placing(entry, before, everyID)
}

// closedEntry returns the closed entry that a report matches among the events of its closing's time, or -1.
func (m *Matcher) closedEntry(f *feature.Features, site *geo.Point, before uint64) int {
	for among := everyID; ; {
		entry := m.asOf[among].entry(f, site)
		if m.placing(entry, before, among).Closed {
			return entry
		}
		// Only a closing from before this entry's founding can have seen another match.
		earlier := slices.IndexFunc(m.newestFirst, func(c Closing) bool {
			return entry >= 0 && c.Ruling >= before && c.Among < m.events[entry].ID
		})
		if earlier < 0 {
			return -1
		}
		among = m.newestFirst[earlier].Among
	}
}

// placing describes a match that was made among the events up to an ID.
func (m *Matcher) placing(entry int, before uint64, among ID) Placing {
	p := Placing{Event: m.index(entry)}
	for _, c := range m.closings[int32(entry)] {
		p.Closing, p.Closed = c.Ruling, p.Closed || before != 0 && before <= c.Ruling && c.Among <= among
	}
	return p
}

// Closed reports whether an event of the view is closed, and has not returned.
func (m *Matcher) Closed(event int) bool { return event >= 0 && m.only != nil && m.only[event] != 0 }
