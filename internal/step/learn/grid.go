package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
)

// cell is a square of the map, counted in steps of latitude and longitude.
type cell struct{ row, column, size int32 }

// cellOf returns the cell of p among cells about sizeM high.
func cellOf(p geo.Point, sizeM int64) cell {
	// The shift keeps coordinates positive, so that division rounds one way.
	const shift = 360 * geo.UnitsPerDegree
	size := max(sizeM, 1)
	return cell{int32((int64(p.Lat) + shift) / size), int32((int64(p.Lon) + shift) / size), int32(size)}
}

// meridian is the longitude at which the map's edges meet.
const meridian = 180 * geo.UnitsPerDegree

// step returns the cell so many rows and columns on, across the 180th meridian if need be.
func (c cell) step(rows, columns int32) cell {
	if c.size == 0 {
		return c // it stands for no place
	}
	west, east := meridian/c.size, 3*meridian/c.size
	around := east - west + 1
	return cell{c.row + rows, west + ((c.column+columns-west)%around+around)%around, c.size}
}

// cellsAround returns the south-west corner of a block of cells that holds a disc, and how many rows and columns follow it.
func cellsAround(p geo.Point, radiusM, sizeM int64) (first cell, rows, columns int32) {
	height := int32(min(radiusM, geo.UnitsPerDegree*90))
	width := geo.Point{Lat: p.Lat}.Move(radiusM, 0).Lon + 1
	first, last := cellOf(geo.Point{Lat: p.Lat - height, Lon: p.Lon - width}, sizeM), cellOf(geo.Point{Lat: p.Lat + height, Lon: p.Lon + width}, sizeM)
	if p.Lon-width < -meridian || p.Lon+width > meridian {
		// The cells at the edges are narrower than the rest.
		first.column, last.column = first.column-2, last.column+2
	}
	return first, last.row - first.row, last.column - first.column
}

// grid finds the values placed near a point.
type grid[T any] struct {
	sizeM int64
	cells map[cell][]placed[T]
	all   []placed[T]
}

type placed[T any] struct {
	at    geo.Point
	value T
}

func newGrid[T any](sizeM int64) *grid[T] {
	return &grid[T]{sizeM: sizeM, cells: map[cell][]placed[T]{}}
}

func (g *grid[T]) add(at geo.Point, value T) {
	c, p := cellOf(at, g.sizeM), placed[T]{at, value}
	g.cells[c], g.all = append(g.cells[c], p), append(g.all, p)
}

// near visits each value within radiusM of p, with its squared distance, in an
// order that depends only on what was added.
func (g *grid[T]) near(p geo.Point, radiusM int64, visit func(value T, squared int64)) {
	g.around(p, radiusM, func(list []placed[T]) {
		for _, q := range list {
			if squared := p.DistanceSquared(q.at); squared <= radiusM*radiusM {
				visit(q.value, squared)
			}
		}
	})
}

// around scans lists that hold each value within radiusM of p, and some others.
func (g *grid[T]) around(p geo.Point, radiusM int64, scan func([]placed[T])) {
	first, rows, columns := cellsAround(p, radiusM, g.sizeM)
	if columns < 0 || int64(rows+1)*int64(columns+1) > int64(len(g.all)) || int64(columns)*g.sizeM > meridian {
		scan(g.all)
		return
	}
	for row := range rows + 1 {
		for column := range columns + 1 {
			scan(g.cells[first.step(row, column)])
		}
	}
}

// areas divides values into sets whose cells touch, in order of first appearance.
func areas[T any](values []T, where func(T) cell) [][]T {
	if len(values) == 1 {
		return [][]T{values}
	}
	const unvisited = -1
	area := map[cell]int{}
	for _, v := range values {
		area[where(v)] = unvisited
	}
	var sets [][]T
	var stack []cell
	for _, v := range values {
		start := where(v)
		if area[start] == unvisited {
			area[start], stack = len(sets), append(stack, start)
			for len(stack) > 0 {
				c := stack[len(stack)-1]
				stack = stack[:len(stack)-1]
				for i := range int32(9) {
					if next := c.step(i/3-1, i%3-1); area[next] == unvisited {
						area[next], stack = len(sets), append(stack, next)
					}
				}
			}
			sets = append(sets, nil)
		}
		sets[area[start]] = append(sets[area[start]], v)
	}
	return sets
}

// partition divides values by key, in order of first appearance.
func partition[T any, K comparable](values []T, key func(T) K) [][]T {
	if len(values) == 1 {
		return [][]T{values}
	}
	index := map[K]int{}
	var parts [][]T
	for _, v := range values {
		k := key(v)
		i, seen := index[k]
		if !seen {
			i, index[k], parts = len(parts), len(parts), append(parts, nil)
		}
		parts[i] = append(parts[i], v)
	}
	return parts
}

// sortDown sorts by falling key, and keeps the order of equals.
func sortDown[T any](values []T, key func(T) int64) {
	type keyed struct {
		key   int64
		index int
		value T
	}
	sorted := make([]keyed, len(values))
	for i, v := range values {
		sorted[i] = keyed{key(v), i, v}
	}
	slices.SortFunc(sorted, func(a, b keyed) int { return cmp.Or(cmp.Compare(b.key, a.key), a.index-b.index) })
	for i, k := range sorted {
		values[i] = k.value
	}
}

// filter returns the values that keep accepts.
func filter[T any](values []T, keep func(T) bool) []T {
	var kept []T
	for _, v := range values {
		if keep(v) {
			kept = append(kept, v)
		}
	}
	return kept
}

// count returns how many values match.
func count[T any](values []T, match func(T) bool) (n int) {
	for _, v := range values {
		if match(v) {
			n++
		}
	}
	return n
}
