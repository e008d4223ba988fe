package district

import (
	"maps"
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
	// slivers gives, by the south-west one of four cells, the districts that pass between their centres and hold none.
	slivers map[int64][]int16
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
	for _, e := range m.edges {
		g.noteSliver(e)
	}
	return g
}

// noteSliver follows an edge in steps of under a cell, and adds its district wherever Around lacks it.
func (g *Grid) noteSliver(e edge) {
	north, east := int64(e.b.Lat)-int64(e.a.Lat), int64(e.b.Lon)-int64(e.a.Lon)
	from, steps := e.a, 4*max(north, -north, east, -east)/g.side+1
	for step := int64(1); step <= steps; step++ {
		to := geo.Point{Lat: e.a.Lat + int32(north*step/steps), Lon: e.a.Lon + int32(east*step/steps)}
		for _, p := range []geo.Point{from, to, {Lat: from.Lat, Lon: to.Lon}, {Lat: to.Lat, Lon: from.Lon}} {
			if around := g.Around(p); !slices.Contains(around[:], int(e.district)) {
				g.addSliver(g.cell(g.southWestOf(p)), int16(e.district))
			}
		}
		from = to
	}
}

// mostSlivers is how many a place keeps.
const mostSlivers = 4

func (g *Grid) addSliver(cell int64, district int16) {
	if g.slivers == nil {
		g.slivers = map[int64][]int16{}
	}
	if len(g.slivers[cell]) < mostSlivers {
		g.slivers[cell] = append(g.slivers[cell], district)
	}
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

// Around returns the districts of the four cells whose centres surround a point, and the slivers between them. Some come more than once.
func (g *Grid) Around(p geo.Point) (districts Around) {
	row, column := g.southWestOf(p)
	for i := range int64(len(districts)) {
		districts[i] = int(g.cells[g.cell(row+i/2%2, column+i%2)])
	}
	for i, d := range g.slivers[g.cell(row, column)] {
		districts[len(districts)-1-i] = int(d)
	}
	return districts
}

// Around is the districts that may hold a point.
type Around [4 + mostSlivers]int

func (g *Grid) southWestOf(p geo.Point) (row, column int64) {
	return (int64(p.Lat) - int64(g.southWest.Lat) - g.side/2) / g.side, (int64(p.Lon) - int64(g.southWest.Lon) - g.side/2) / g.side
}

// Encode returns the fields in order, with the cells as runs: a district, and a length. Each sliver is the gap to its cell, and its district.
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
	var last int64
	for _, cell := range slices.Sorted(maps.Keys(g.slivers)) {
		for _, d := range g.slivers[cell] {
			w.Uint(uint64(cell - last))
			w.Uint(uint64(d))
			last = cell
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
	for cell := int64(0); r.More() && r.Err() == nil; {
		cell += int64(r.UintUpTo(uint64(g.columns*g.rows - 1 - cell)))
		g.addSliver(cell, int16(r.UintUpTo(MaxDistricts-1)))
	}
	return g, r.End()
}
