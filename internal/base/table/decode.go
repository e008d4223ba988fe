package table

import (
	"cmp"
	"slices"
)

// decoder turns records into rows. It reuses its memory, so each goroutine needs its own.
type decoder struct {
	matcher *matcher
	// all keeps the values of columns that stand for no field, too.
	all bool

	found  []Cell
	cells  []Cell
	object flattener
}

func newDecoder(m *matcher) *decoder {
	return &decoder{matcher: m, cells: make([]Cell, len(m.schema.Fields))}
}

func (d *decoder) members(rec record) ([]Cell, error) {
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
		if !d.all && len(c.meanings) == 0 && c.spare == 0 {
			continue
		}
		cell := Cell{column: c}
		if i < len(rec.values) {
			cell.Text = rec.values[i]
		}
		d.found = append(d.found, cell)
	}
	return d.found, nil
}

// row gives each field the value of its best column, with the other filled ones as its rivals.
func (d *decoder) row(rec record) Row {
	members, err := d.members(rec)
	if err != nil {
		return Row{At: rec.at, Err: err}
	}
	clear(d.cells)
	var spare []Cell
	for _, cell := range members {
		if cell.Column = cell.column.name; len(cell.column.meanings) == 0 && cell.column.spare != 0 && cell.Filled() {
			spare = append(spare, cell)
		}
		for _, is := range cell.column.meanings {
			cell.way, cell.rank = is.way, is.rank
			d.cells[is.field].offer(cell, d.matcher.schema.Fields[is.field].Spread)
		}
	}
	for field := range d.cells {
		slices.SortStableFunc(d.cells[field].Rivals, byFit)
		if !d.matcher.schema.CallerUses {
			d.cells[field].Use(field)
		}
	}
	return Row{At: rec.at, Cells: d.cells, Spare: spare, Unnamed: rec.unnamed()}
}

// offer keeps the better of two cells, and the other among its rivals.
func (c *Cell) offer(other Cell, spread bool) {
	better := c.column == nil || byFit(other, *c) < 0
	if spread && c.column != nil && other.Filled() != c.Filled() {
		better = other.Filled()
	}
	rivals := c.Rivals
	if better {
		*c, other = other, *c
	}
	c.Rivals, other.Rivals = rivals, nil
	if other.Filled() {
		c.Rivals = append(rivals, other)
	}
}

func byFit(a, b Cell) int { return cmp.Or(a.way-b.way, a.rank-b.rank) }

func (rec record) unnamed() (values []string) {
	for i, value := range rec.values {
		nameless := i >= len(rec.header) || rec.header[i].name == "" && len(rec.header[i].meanings) == 0
		if nameless && !Missing(value) {
			values = append(values, value)
		}
	}
	return values
}
