package table

import (
	"cmp"
	"slices"
)

// decoder turns records into rows. It reuses its memory, so each goroutine needs its own.
type decoder struct {
	matcher *matcher
	found   []Cell
	cells   []Cell
	object  flattener
}

func newDecoder(m *matcher) *decoder {
	return &decoder{matcher: m, cells: make([]Cell, len(m.schema.Fields))}
}

func (d *decoder) members(rec record) ([]Cell, error) {
	if rec.parent == nil {
		return d.ownMembers(rec)
	}
	above, _ := d.ownMembers(*rec.parent) // Its own row has any error.
	above = slices.Clone(above)
	own, err := d.ownMembers(rec)
	return append(own, d.matcher.inherited(above, own)...), err
}

func (d *decoder) ownMembers(rec record) ([]Cell, error) {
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
	for i := range max(len(rec.header), len(rec.values)) {
		cell := Cell{Text: cellAt(rec.values, i), Err: rec.unknown[i]}
		switch {
		case i < len(rec.header):
			cell.column = rec.header[i]
		case cell.Text == "":
			continue
		default:
			cell.column = d.matcher.labelled(unnamed(i), "", "", false)
		}
		if cell.Err != nil && !d.matcher.schema.Whole {
			return nil, cell.Err
		}
		d.found = append(d.found, cell)
	}
	d.found = append(d.found, rec.lists...)
	return d.found, nil
}

// row gives each field the value of its best column, with the other filled ones as its rivals.
func (d *decoder) row(rec record) Row {
	members, err := d.members(rec)
	if err != nil {
		return Row{At: rec.at, Err: err}
	}
	for i := range members {
		members[i].Column = members[i].column.label
	}
	if d.matcher.schema.Whole && !d.matcher.own {
		return Row{At: rec.at, Sheet: rec.sheet, All: members, Object: rec.object}
	}
	clear(d.cells)
	for _, cell := range members {
		for _, is := range cell.column.meanings {
			cell.way, cell.rank = is.way, is.rank
			d.cells[is.field].offer(cell, d.matcher.schema.Fields[is.field].Spread)
		}
	}
	for field := range d.cells {
		slices.SortStableFunc(d.cells[field].Rivals, byFit)
		d.cells[field].use(field)
	}
	return Row{At: rec.at, Sheet: rec.sheet, Cells: d.cells, All: members, Object: rec.object}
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
