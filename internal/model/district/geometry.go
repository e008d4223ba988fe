package district

import (
	"github.com/peterstace/simplefeatures/rtree"

	"crest/internal/model/geo"
)

const (
	// maxReach is the farthest that a border is sought, in metres. geo's flat earth fails beyond it.
	maxReach = 1_000_000
	fullTurn = 360 * geo.UnitsPerDegree
)

// part names one polygon of a district.
type part struct{ district, polygon int32 }

// edge is a straight piece of a border.
type edge struct {
	a, b geo.Point
	part
}

func (e edge) box() rtree.Box {
	return rtree.Box{
		MinX: float64(min(e.a.Lon, e.b.Lon)), MaxX: float64(max(e.a.Lon, e.b.Lon)),
		MinY: float64(min(e.a.Lat, e.b.Lat)), MaxY: float64(max(e.a.Lat, e.b.Lat)),
	}
}

// turn is twice the area of a triangle, and positive if p lies to the left of the way from a to b.
func turn(a, b, p geo.Point) int64 {
	return int64(b.Lon-a.Lon)*int64(p.Lat-a.Lat) - int64(b.Lat-a.Lat)*int64(p.Lon-a.Lon)
}

func (e edge) holds(p geo.Point) bool {
	between := func(a, x, b int32) bool { return min(a, b) <= x && x <= max(a, b) }
	return turn(e.a, e.b, p) == 0 && between(e.a.Lon, p.Lon, e.b.Lon) && between(e.a.Lat, p.Lat, e.b.Lat)
}

// passesEastOf leaves out e's northern end, so that a corner counts once where a border passes through it.
func (e edge) passesEastOf(p geo.Point) bool {
	endsNorth := e.b.Lat > p.Lat
	return (e.a.Lat > p.Lat) != endsNorth && (turn(e.a, e.b, p) > 0) == endsNorth
}

// distance returns the metres from p to the nearest point of e, at the scale of p's latitude.
func (e edge) distance(p geo.Point) int64 {
	flat := func(q geo.Point) (east, north int64) {
		east, _ = p.Offset(geo.Point{Lat: p.Lat, Lon: q.Lon})
		_, north = p.Offset(q)
		return east, north
	}
	ax, ay := flat(e.a)
	bx, by := flat(e.b)
	dx, dy := bx-ax, by-ay
	if besideIt := ax*dx+ay*dy < 0 && bx*dx+by*dy > 0; besideIt {
		return abs(ax*dy-ay*dx) / geo.Sqrt(dx*dx+dy*dy)
	}
	return geo.Sqrt(min(ax*ax+ay*ay, bx*bx+by*by))
}

// boxesAround covers all ground within some metres of p, on both sides of the 180th meridian.
func boxesAround(p geo.Point, metres int64) (boxes []rtree.Box) {
	metres += metres/100 + 3 // for rounding
	eastPerDegree, _ := p.Offset(geo.Point{Lat: p.Lat, Lon: p.Lon + geo.UnitsPerDegree})
	_, northPerDegree := geo.Point{}.Offset(geo.Point{Lat: geo.UnitsPerDegree})
	width, height := metres*geo.UnitsPerDegree/max(eastPerDegree, 1), metres*geo.UnitsPerDegree/northPerDegree
	for _, turns := range []int64{0, -1, 1} {
		x, y := int64(p.Lon)+turns*fullTurn, int64(p.Lat)
		boxes = append(boxes, rtree.Box{MinX: float64(x - width), MaxX: float64(x + width), MinY: float64(y - height), MaxY: float64(y + height)})
	}
	return boxes
}

func (r Ring) doubleArea() (sum int64) {
	for i := 2; i < len(r); i++ {
		sum += turn(r[0], r[i-1], r[i])
	}
	return abs(sum)
}

func (d District) doubleArea() (sum int64) {
	for _, polygon := range d.Polygons {
		for i, ring := range polygon {
			if i == 0 {
				sum += ring.doubleArea()
			} else {
				sum -= ring.doubleArea()
			}
		}
	}
	return sum
}

func abs(n int64) int64 { return max(n, -n) }
