package catalog

import (
	"maps"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/step/feature"
)

// Entries that belong to no event start as placeholderEntry does.
const (
	closingEntry = 1 // the fields of a Closing
	borderEntry  = 2 // its position among the borders, its cause, and each side's event, place and names
)

// Lay gives a view the closings and borders of its entries.
func (v Overlay) Lay(view *View, kinds *Kinds) {
	if len(v.catalog.Orders) == 0 {
		return
	}
	has := map[ID]bool{}
	for _, e := range view.Events {
		has[e.ID] = true
		for _, part := range e.Parts {
			has[part.ID] = true
		}
	}
	view.Closings = v.viewClosings(kinds, func(id ID) bool { return has[id] })
	view.Borders = slices.DeleteFunc(v.Borders(), func(b Border) bool { return !has[b.Sides[0].Event] || !has[b.Sides[1].Event] })
}

// The force of a Closing, as its entry gives it. The last has the Bar added.
const (
	hasLapsed = iota
	standsAsResolved
	standsAsFalse
)

func (c Closing) force() uint64 {
	switch {
	case c.False:
		return standsAsFalse + c.Bar
	case c.Stands:
		return standsAsResolved
	}
	return hasLapsed
}

func (v *View) appendRulings(entries []string) []string {
	for _, c := range v.Closings {
		w := startEntry(closingEntry, nil)
		for _, n := range []uint64{uint64(c.Event), c.Ruling, uint64(c.Scope.Epoch)} {
			w.Uint(n)
		}
		w.Fixed64(uint64(c.Scope.Digest))
		w.Uint(uint64(c.LastID))
		w.Uint(c.force())
		if w.Uint(uint64(c.Only)); c.Bar > 0 {
			w.Int(c.Scope.Epoch - c.ReportedIn)
		}
		entries = append(entries, string(w))
	}
	for i, b := range v.Borders {
		w := startEntry(borderEntry, nil)
		w.Len(i)
		w.Uint(uint64(b.By))
		for _, side := range b.Sides {
			writeSide(&w, side)
		}
		entries = append(entries, string(w))
	}
	return entries
}

func writeSide(w *wire.Writer, s Side) {
	w.Uint(uint64(s.Event))
	if s.At == nil {
		w.Uint(0)
	} else {
		*w = append(*w, startEntry(1, s.At)...)
	}
	w.Len(len(s.Names))
	for _, key := range s.Names {
		w.Text(key)
	}
}

func readSide(r *wire.Reader) Side {
	s := Side{Event: ID(r.Uint())}
	if r.UintUpTo(1) == 1 {
		s.At = new(readPoint(r))
	}
	for range r.Len() {
		s.Names = append(s.Names, r.Text())
	}
	return s
}

// parsedRulings gathers the closings and borders of a view's entries.
type parsedRulings struct {
	closings []Closing
	borders  map[uint64]Border
}

// read adds an entry. r stands after its start.
func (p *parsedRulings) read(r *wire.Reader, start uint64) {
	if start == closingEntry {
		c := Closing{Event: ID(r.Uint()), Ruling: r.Uint(), Scope: ScopeID{int64(r.Uint()), entries.Digest(r.Fixed64())}, LastID: ID(r.Uint())}
		force := r.Uint()
		c.Stands, c.False, c.Only = force != hasLapsed, force >= standsAsFalse, feature.KindSet(r.Uint())
		if c.Bar = force - min(force, standsAsFalse); c.Bar > 0 {
			c.ReportedIn = c.Scope.Epoch - r.Int()
		}
		p.closings = append(p.closings, c)
		return
	}
	if p.borders == nil {
		p.borders = map[uint64]Border{}
	}
	position := r.Uint()
	p.borders[position] = Border{Cause(r.UintUpTo(uint64(ByName))), [2]Side{readSide(r), readSide(r)}}
}

func (p *parsedRulings) into(v *View) {
	slices.SortFunc(p.closings, compareClosings)
	v.Closings = slices.CompactFunc(p.closings, func(a, b Closing) bool { return compareClosings(a, b) == 0 })
	for _, position := range slices.Sorted(maps.Keys(p.borders)) {
		v.Borders = append(v.Borders, p.borders[position])
	}
}
