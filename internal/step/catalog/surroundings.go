package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// Whether a report is closed is worked out at each count, by matching. A neighbour that gains weight, ground
// or a name may win a report that was the closed event's. So a closing keeps the entries around it as they were.

// Surroundings are a closed event and its neighbours at the ruling.
type Surroundings struct {
	// Events are those that were live, by rising ID, and Faded those that were not.
	Events []Event `json:"events"`
	Faded  []ID    `json:"faded,omitempty"`
}

// mostNeighbours bounds the live and the faded neighbours that a closing keeps.
const mostNeighbours = 16

// SurroundingsOf returns those of an event's parts, or nil if it has no neighbour.
func (c *Catalog) SurroundingsOf(parts []ID, kinds *Kinds) *Surroundings {
	var own []Event
	for _, e := range c.Events {
		if slices.Contains(parts, e.ID) {
			own = append(own, e)
		}
	}
	if len(own) == 0 || len(own) == len(c.Events)+len(c.Faded) {
		return nil
	}
	nearest := func(events []Event) []Event {
		away := map[ID]int64{}
		others := slices.DeleteFunc(slices.Clone(events), func(e Event) bool { return slices.Contains(parts, e.ID) })
		for i := range others {
			away[others[i].ID] = apart(own, &others[i], kinds)
		}
		slices.SortStableFunc(others, func(a, b Event) int { return cmp.Compare(away[a.ID], away[b.ID]) })
		return others[:min(len(others), mostNeighbours)]
	}
	var s Surroundings
	for _, e := range slices.Concat(own, nearest(c.Events)) {
		e = c.Aliased(e)
		e = Event{ID: e.ID, Kind: e.Kind, Also: e.Also, Shape: e.Shape, Names: e.Viewed(kinds).Names, Reach: e.Reach, LogScore: e.LogScore}
		s.Events = append(s.Events, e)
	}
	slices.SortFunc(s.Events, compareIDs)
	for _, e := range nearest(c.Faded) {
		s.Faded = append(s.Faded, e.ID)
	}
	return &s
}

// apart says how unlikely e is to take reports of some events: its distance, which counts for more if its kind is another.
func apart(events []Event, e *Event, kinds *Kinds) int64 {
	const unknownM, otherKindTimes = 2000, 16
	least := int64(1 << 62)
	for i := range events {
		own, away := &events[i], int64(unknownM)
		if a, b := own.Home(), e.Home(); a != nil && b != nil {
			away = a.Distance(*b)
		}
		if admits := kinds.Set(own) | kinds.Related(kinds.Number(own.Kind)); admits&kinds.Set(e)&^1 == 0 {
			away *= otherKindTimes
		}
		least = min(least, away)
	}
	return least
}

// Then is a closing's Surroundings in a view.
type Then struct {
	Ruling uint64
	// IDs rise, and hold those of Events and of the neighbours that were faded.
	IDs    []ID
	Events []ViewEvent
}

// viewThens returns the surroundings of a view's closings that have changed since.
func (v Overlay) viewThens(view *View, kinds *Kinds) (thens []Then) {
	for _, o := range v.catalog.Orders {
		if o.Around == nil || !slices.ContainsFunc(view.Closings, func(c Closing) bool { return c.Ruling == o.Seq }) {
			continue
		}
		then := Then{Ruling: o.Seq, IDs: slices.Clone(o.Around.Faded)}
		for i := range o.Around.Events {
			e := &o.Around.Events[i]
			then.IDs, then.Events = append(then.IDs, e.ID), append(then.Events, e.Viewed(kinds))
		}
		if slices.Sort(then.IDs); len(view.changesSince(then)) > 0 {
			thens = append(thens, then)
		}
	}
	return thens
}

// entriesOf returns the entries of the events and parts with some IDs, each as if it stood alone.
func entriesOf(events []ViewEvent, ids []ID) (entries []string) {
	for _, e := range events {
		entries = append(entries, entriesOf(e.Parts, ids)...)
		if _, wanted := slices.BinarySearch(ids, e.ID); wanted {
			e.ClosedBy, e.Parts = 0, nil
			entries = e.appendEntries(entries, 0)
		}
	}
	return entries
}

// changesSince returns the entries that only one of v and then has, of then's events. Only those travel.
func (v *View) changesSince(then Then) []string {
	return inOnlyOne(entriesOf(v.Events, then.IDs), entriesOf(then.Events, then.IDs))
}

func inOnlyOne(a, b []string) []string {
	odd := map[string]bool{}
	for _, entry := range slices.Concat(a, b) {
		odd[entry] = !odd[entry]
	}
	maps.DeleteFunc(odd, func(_ string, is bool) bool { return !is })
	return slices.Sorted(maps.Keys(odd))
}

func (v *View) appendThens(entries []string) []string {
	for _, then := range v.Thens {
		start := func(count int) wire.Writer {
			w := startEntry(thenEntry, nil)
			w.Uint(then.Ruling)
			w.Len(count)
			return w
		}
		ids := start(len(then.IDs))
		for _, id := range then.IDs {
			ids.Uint(uint64(id))
		}
		entries = append(entries, string(ids))
		for _, change := range v.changesSince(then) {
			w := start(0)
			w.Text(change)
			entries = append(entries, string(w))
		}
	}
	return entries
}

// parsedThens gathers the entries of a view's Thens, by ruling.
type parsedThens struct {
	ids     map[uint64][]ID
	changes map[uint64][]string
}

// read adds an entry. r stands after its start.
func (p *parsedThens) read(r *wire.Reader) {
	if p.ids == nil {
		p.ids, p.changes = map[uint64][]ID{}, map[uint64][]string{}
	}
	ruling, count := r.Uint(), r.Len()
	if count == 0 {
		p.changes[ruling] = append(p.changes[ruling], r.Text())
	}
	for range count {
		p.ids[ruling] = append(p.ids[ruling], ID(r.Uint()))
	}
}

// into adds them to a view that has its events.
func (p *parsedThens) into(v *View) error {
	ofNoEvent := func(entry string) bool { return wire.NewReader([]byte(entry)).Uint() <= thenEntry }
	for _, ruling := range slices.Sorted(maps.Keys(p.ids)) {
		if slices.ContainsFunc(p.changes[ruling], ofNoEvent) {
			return wire.ErrMalformed
		}
		ids := slices.Compact(slices.Sorted(slices.Values(p.ids[ruling])))
		was, err := ParseView(inOnlyOne(entriesOf(v.Events, ids), p.changes[ruling]))
		if err != nil {
			return err
		}
		v.Thens = append(v.Thens, Then{ruling, ids, was.Events})
	}
	return nil
}

func (m *Matcher) indexThens(v *View, r *rules.Rules, index map[ID]int32) {
	m.entries, m.thens, m.around = index, map[uint64]func() *Matcher{}, map[ID][]uint64{}
	for _, then := range v.Thens {
		m.thens[then.Ruling] = sync.OnceValue(func() *Matcher {
			return NewMatcher(&View{Events: then.Events, Placeholders: v.Placeholders, Borders: v.Borders}, r)
		})
		for _, id := range then.IDs {
			m.around[id] = append(m.around[id], then.Ruling)
		}
	}
}

// entryThen returns the live entry that a report matched among a ruling's surroundings, or -1, and whether the ruling closed that.
// A pin there does not overrule the name by which an entry wins it now: that may have been learnt from this very report.
func (m *Matcher) entryThen(ruling uint64, winner int, f *feature.Features, site *geo.Point) (entry int, closed bool) {
	if m.thens[ruling] == nil {
		return -1, false
	}
	then := m.thens[ruling]()
	was := then.entry(f, site)
	if was < 0 || m.names(f, winner) && !then.names(f, was) {
		return -1, false
	}
	now, live := m.entries[then.events[was].ID]
	if !live {
		return -1, false
	}
	return int(now), slices.ContainsFunc(m.closings[now], func(c Closing) bool { return c.Ruling == ruling })
}

// names reports whether f uses one of an entry's names.
func (m *Matcher) names(f *feature.Features, entry int) bool {
	return slices.ContainsFunc(m.nameHits(nil, f), func(h hit) bool { return int(h.event) == entry })
}

// closedThen returns the closed entry that had a report when a ruling closed it, if a neighbour or a later event has won it since, or else -1.
func (m *Matcher) closedThen(winner int, f *feature.Features, site *geo.Point, before uint64) int {
	id := m.events[winner].ID
	for _, c := range m.newestFirst {
		if c.Ruling >= before && (c.Among < id || slices.Contains(m.around[id], c.Ruling)) {
			if entry, closed := m.entryThen(c.Ruling, winner, f, site); closed {
				return entry
			}
		}
	}
	return -1
}

// neighbourThen returns the neighbour that had a report at every ruling that closed an entry which has won it since, or else -1.
func (m *Matcher) neighbourThen(winner int, f *feature.Features, site *geo.Point, before uint64) int {
	neighbour := -1
	for _, c := range m.closings[int32(winner)] {
		if c.Ruling < before {
			continue
		}
		entry, closed := m.entryThen(c.Ruling, winner, f, site)
		if closed || entry < 0 || m.passesOver(int32(entry), f) {
			return -1
		}
		neighbour = entry
	}
	return neighbour
}
