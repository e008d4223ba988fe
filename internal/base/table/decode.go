package table

import "slices"

// member is a value of a row, under its column.
type member struct {
	Cell
	column *column
}

func (m *member) empty() bool { return len(m.List) == 0 && Missing(m.Text) }

// decoder turns records into rows. It reuses its memory, so each goroutine needs its own.
type decoder struct {
	matcher *matcher
	// all keeps the values of columns that stand for no field, too.
	all bool

	found  []member
	cells  []Cell
	chosen []choice
	object flattener
}

type choice struct {
	is     *meaning
	member *member
}

func newDecoder(m *matcher) *decoder {
	return &decoder{matcher: m, cells: make([]Cell, len(m.schema.Fields)), chosen: make([]choice, len(m.schema.Fields))}
}

func (d *decoder) members(rec record) ([]member, error) {
	d.found = d.found[:0]
	switch {
	case rec.err != nil:
		return nil, rec.err
	case rec.header == nil:
		err := d.flatten(rec.object)
		return d.found, err
	case slices.ContainsFunc(rec.values, func(value string) bool { return !isText(value) }):
		return nil, errNotText
	}
	for i, c := range rec.header {
		if m := (member{column: c}); d.all || len(c.meanings) > 0 {
			if i < len(rec.values) {
				m.Text = rec.values[i]
			}
			d.found = append(d.found, m)
		}
	}
	return d.found, nil
}

// row gives each field the value of its best column.
func (d *decoder) row(rec record) Row {
	members, err := d.members(rec)
	if err != nil {
		return Row{At: rec.at, Err: err}
	}
	clear(d.chosen)
	for i := range members {
		for _, is := range members[i].column.meanings {
			if c := (choice{is, &members[i]}); c.beats(d.chosen[is.field], d.matcher.schema.Fields[is.field].Spread) {
				d.chosen[is.field] = c
			}
		}
	}
	clear(d.cells)
	for field, c := range d.chosen {
		if c.is != nil {
			d.cells[field] = Cell{c.member.Text, c.member.List, c.member.column.name}
			if !c.is.used.Load() {
				c.is.used.Store(true)
			}
		}
	}
	return Row{At: rec.at, Cells: d.cells}
}

func (c choice) beats(other choice, spread bool) bool {
	switch {
	case other.is == nil:
		return true
	case spread && c.member.empty() != other.member.empty():
		return other.member.empty()
	case c.is.way != other.is.way:
		return c.is.way < other.is.way
	}
	return c.is.rank < other.is.rank
}
