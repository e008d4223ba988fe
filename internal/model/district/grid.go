package district

import (
	"math"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
)

// Grid is a rough picture of a Map in a few kilobytes, which every cloudlet can hold. It gives
// every point on earth a district: that of its cell, or of the nearest cell that has one.
type Grid struct {
	southWest geo.Point
	// side is that of a cell, in geo's units.
	side          int64
	columns, rows int64
	cells         []int16
}

// gridCells is the most cells along a side.
const gridCells = 128

// Grid returns the map's.
func (m *Map) Grid() *Grid { return m.grid() }

func (m *Map) drawGrid() *Grid {
	low, high := m.edges[0].a, m.edges[0].a
	for _, e := range m.edges {
		low = geo.Point{Lat: min(low.Lat, e.a.Lat), Lon: min(low.Lon, e.a.Lon)}
		high = geo.Point{Lat: max(high.Lat, e.a.Lat), Lon: max(high.Lon, e.a.Lon)}
	}
	height, width := int64(high.Lat-low.Lat), int64(high.Lon-low.Lon)
	g := &Grid{southWest: low, side: max(height, width)/gridCells + 1}
	g.columns, g.rows = width/g.side+1, height/g.side+1
	g.cells = slices.Repeat([]int16{-1}, int(g.columns*g.rows))
	for cell := range g.columns * g.rows {
		if d, inside := m.atByBorders(g.centre(cell)); inside {
			g.cells[cell] = int16(d)
		}
	}
	for i, e := range m.edges {
		if isFirst := i == 0 || m.edges[i-1].district != e.district; isFirst && !slices.Contains(g.cells, int16(e.district)) {
			g.cells[g.cellOf(e.a)] = int16(e.district) // It is smaller than a cell.
		}
	}
	g.spread()
	return g
}

// findInland tells which of the grid's cells lie wholly in their district.
func (m *Map) findInland() []bool {
	g := m.grid()
	inland := slices.Repeat([]bool{true}, len(g.cells))
	for _, e := range m.edges {
		low := g.cellOf(geo.Point{Lat: min(e.a.Lat, e.b.Lat), Lon: min(e.a.Lon, e.b.Lon)})
		high := g.cellOf(geo.Point{Lat: max(e.a.Lat, e.b.Lat), Lon: max(e.a.Lon, e.b.Lon)})
		for west := low; west <= high; west += g.columns {
			clear(inland[west : west+(high-low)%g.columns+1])
		}
	}
	for cell := range inland {
		if inland[cell] {
			_, inland[cell] = m.atByBorders(g.centre(int64(cell)))
		}
	}
	return inland
}

func (g *Grid) centre(cell int64) geo.Point {
	return geo.Point{Lat: g.southWest.Lat + int32(cell/g.columns*g.side+g.side/2), Lon: g.southWest.Lon + int32(cell%g.columns*g.side+g.side/2)}
}

func (g *Grid) holds(p geo.Point) bool {
	north, east := int64(p.Lat)-int64(g.southWest.Lat), int64(p.Lon)-int64(g.southWest.Lon)
	return min(north, east) >= 0 && north < g.rows*g.side && east < g.columns*g.side
}

// spread gives each empty cell the district of the nearest that has one.
func (g *Grid) spread() {
	var queue []int64
	for cell, d := range g.cells {
		if d >= 0 {
			queue = append(queue, int64(cell))
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		row, column := queue[0]/g.columns, queue[0]%g.columns
		for _, next := range []int64{g.cell(row-1, column), g.cell(row+1, column), g.cell(row, column-1), g.cell(row, column+1)} {
			if g.cells[next] < 0 {
				g.cells[next], queue = g.cells[queue[0]], append(queue, next)
			}
		}
	}
}

func (g *Grid) cell(row, column int64) int64 {
	return min(max(row, 0), g.rows-1)*g.columns + min(max(column, 0), g.columns-1)
}

func (g *Grid) cellOf(p geo.Point) int64 {
	return g.cell((int64(p.Lat)-int64(g.southWest.Lat))/g.side, (int64(p.Lon)-int64(g.southWest.Lon))/g.side)
}

// At returns the district of a point.
func (g *Grid) At(p geo.Point) int { return int(g.cells[g.cellOf(p)]) }

// Around returns the districts of the four cells whose centres surround a point. The one that truly holds it is among them, unless it is a sliver there.
func (g *Grid) Around(p geo.Point) (districts [4]int) {
	row, column := (int64(p.Lat)-int64(g.southWest.Lat)-g.side/2)/g.side, (int64(p.Lon)-int64(g.southWest.Lon)-g.side/2)/g.side
	for i := range int64(len(districts)) {
		districts[i] = int(g.cells[g.cell(row+i/2, column+i%2)])
	}
	return districts
}

// Encode returns the fields in order, with the cells as runs: a district, and a length.
func (g *Grid) Encode() []byte {
	var w wire.Writer
	w.Int(int64(g.southWest.Lat))
	w.Int(int64(g.southWest.Lon))
	for _, n := range []int64{g.side, g.columns, g.rows} {
		w.Uint(uint64(n - 1))
	}
	for from, to := 0, 1; to <= len(g.cells); to++ {
		if to == len(g.cells) || g.cells[to] != g.cells[from] {
			w.Uint(uint64(g.cells[from]))
			w.Uint(uint64(to - from - 1))
			from = to
		}
	}
	return w
}

// ParseGrid reads what Encode wrote.
func ParseGrid(data []byte) (*Grid, error) {
	r := wire.NewReader(data)
	positive := func(most int64) int64 { return int64(r.UintUpTo(uint64(most-1))) + 1 }
	g := &Grid{southWest: geo.Point{Lat: int32(r.Int()), Lon: int32(r.Int())}}
	g.side, g.columns, g.rows = positive(math.MaxInt32), positive(gridCells), positive(gridCells)
	for left := g.columns * g.rows; left > 0 && r.Err() == nil; {
		d, run := int16(r.UintUpTo(MaxDistricts-1)), positive(left)
		g.cells, left = append(g.cells, slices.Repeat([]int16{d}, int(run))...), left-run
	}
	return g, r.End()
}
