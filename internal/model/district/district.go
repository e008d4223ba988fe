// Package district holds the named areas of a state, and says which of them a point lies in.
// It works in integers, so every processor gives the same answer.
package district

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"sync"

	"github.com/peterstace/simplefeatures/rtree"

	"crest/internal/model/geo"
)

const (
	// MaxDistricts is the most districts that a Map holds.
	MaxDistricts = 512
	// MaxPoints is the most points that all their borders hold together.
	MaxPoints = 2_000_000

	maxNameBytes = 200
)

// validID admits what can stand in a URL's path and a file's name as it is.
var validID = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Ring is a closed border. Its last point is joined to its first, and need not repeat it.
type Ring []geo.Point

// Polygon is an outer ring, followed by its holes.
type Polygon []Ring

// District is a named area.
type District struct {
	ID       string
	Name     string
	Polygons []Polygon
}

// Map is a set of districts in the order of their IDs. Its methods name a district by its index in
// that order. It never changes, and a nil Map has no districts.
type Map struct {
	districts []District
	areas     []int64
	edges     []edge
	index     *rtree.RTree
	grid      func() *Grid
	inland    func() []bool
}

// New checks the districts and indexes them.
func New(districts []District) (*Map, error) {
	m := &Map{districts: slices.SortedFunc(slices.Values(districts), func(a, b District) int { return cmp.Compare(a.ID, b.ID) })}
	if err := check(m.districts); err != nil {
		return nil, err
	}
	var items []rtree.BulkItem
	var polygons int32
	for i, d := range m.districts {
		m.areas = append(m.areas, d.doubleArea())
		for _, polygon := range d.Polygons {
			for _, ring := range polygon {
				for j, a := range ring {
					e := edge{a, ring[(j+1)%len(ring)], part{int32(i), polygons}}
					items = append(items, rtree.BulkItem{Box: e.box(), RecordID: len(m.edges)})
					m.edges = append(m.edges, e)
				}
			}
			polygons++
		}
	}
	m.index, m.grid, m.inland = rtree.BulkLoad(items), sync.OnceValue(m.drawGrid), sync.OnceValue(m.findInland)
	return m, nil
}

func check(sorted []District) error {
	if len(sorted) == 0 {
		return errors.New("it has no districts")
	}
	if len(sorted) > MaxDistricts {
		return fmt.Errorf("it has %d districts, and the limit is %d", len(sorted), MaxDistricts)
	}
	points := 0
	for i, d := range sorted {
		switch {
		case !validID.MatchString(d.ID):
			return fmt.Errorf("the id %.80q must be 1 to 64 letters, digits, dots, hyphens or underscores, starting with a letter or digit", d.ID)
		case i > 0 && sorted[i-1].ID == d.ID:
			return fmt.Errorf("%.80q and %.80q both have the id %q", sorted[i-1].Name, d.Name, d.ID)
		case d.Name == "" || len(d.Name) > maxNameBytes:
			return fmt.Errorf("district %s needs a name of 1 to %d bytes", d.ID, maxNameBytes)
		}
		for _, ring := range slices.Concat(d.Polygons...) {
			if slices.ContainsFunc(ring, func(p geo.Point) bool { return !geo.OnEarth(p.Degrees()) }) {
				return fmt.Errorf("%q has a point that is not on earth", d.Name)
			}
			points += len(ring)
		}
		if !slices.ContainsFunc(d.Polygons, func(p Polygon) bool { return len(p) > 0 && p[0].doubleArea() > 0 }) {
			return fmt.Errorf("%q encloses no ground", d.Name)
		}
	}
	if points > MaxPoints {
		return fmt.Errorf("its borders have %d points, and the limit is %d; simplify them", points, MaxPoints)
	}
	return nil
}

// All returns the districts. The caller must not change them.
func (m *Map) All() []District {
	if m == nil {
		return nil
	}
	return m.districts
}

// Find returns the district with an ID.
func (m *Map) Find(id string) (int, bool) {
	return slices.BinarySearchFunc(m.All(), id, func(d District, id string) int { return cmp.Compare(d.ID, id) })
}

// At returns the district that holds p, border included. Of several it is the smallest, as a city
// within a county is, and then the first.
func (m *Map) At(p geo.Point) (int, bool) {
	if m != nil && m.grid().holds(p) && m.inland()[m.grid().cellOf(p)] {
		return m.grid().At(p), true
	}
	return m.atByBorders(p)
}

func (m *Map) atByBorders(p geo.Point) (int, bool) {
	holders := m.holding(p)
	if len(holders) == 0 {
		return 0, false
	}
	return slices.MinFunc(holders, m.prefer), true
}

// HomeOf returns the ID of the district that holds a point, or else of the nearest. It is "" if there are none.
func (m *Map) HomeOf(p geo.Point) string {
	if len(m.All()) == 0 {
		return ""
	}
	at, inside := m.At(p)
	if !inside {
		at = m.Grid().At(p)
	}
	return m.All()[at].ID
}

// Nearest returns the district that holds p, or else the nearest within some metres of it.
func (m *Map) Nearest(p geo.Point, metres int64) (int, bool) {
	if home, ok := m.At(p); ok {
		return home, true
	}
	best, least := 0, int64(math.MaxInt64)
	m.bordersNear(p, metres, func(district int, distance int64) {
		if cmp.Or(cmp.Compare(distance, least), m.prefer(district, best)) < 0 {
			best, least = district, distance
		}
	})
	return best, least != math.MaxInt64
}

// Touching returns, in order, the districts that have ground within some metres of p.
func (m *Map) Touching(p geo.Point, metres int64) []int {
	found := m.holding(p)
	m.bordersNear(p, metres, func(district int, _ int64) { found = append(found, district) })
	slices.Sort(found)
	return slices.Compact(found)
}

func (m *Map) prefer(a, b int) int {
	return cmp.Or(cmp.Compare(m.areas[a], m.areas[b]), cmp.Compare(a, b))
}

// holding returns a district for each polygon that holds p.
func (m *Map) holding(p geo.Point) (districts []int) {
	inside := map[part]bool{}
	m.search(rtree.Box{MinX: float64(p.Lon), MaxX: math.MaxInt32, MinY: float64(p.Lat), MaxY: float64(p.Lat)}, func(e edge) {
		if e.holds(p) {
			districts = append(districts, int(e.district))
		} else if e.passesEastOf(p) {
			inside[e.part] = !inside[e.part]
		}
	})
	for polygon, odd := range inside {
		if odd {
			districts = append(districts, int(polygon.district))
		}
	}
	return districts
}

func (m *Map) bordersNear(p geo.Point, metres int64, visit func(district int, distance int64)) {
	metres = min(metres, maxReach)
	for _, box := range boxesAround(p, metres) {
		m.search(box, func(e edge) {
			if distance := e.distance(p); distance <= metres {
				visit(int(e.district), distance)
			}
		})
	}
}

func (m *Map) search(box rtree.Box, visit func(edge)) {
	if m != nil {
		_ = m.index.RangeSearch(box, func(i int) error { visit(m.edges[i]); return nil })
	}
}
