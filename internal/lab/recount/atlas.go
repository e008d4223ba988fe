package recount

import (
	"cmp"
	"encoding/json"
	"io"
	"math"
	"slices"
)

const (
	// offshoreM is how far outside every district an event still belongs to the nearest.
	offshoreM = 10_000
	// roundingM allows for positions that have five decimals, and for distances on a flat map.
	roundingM       = 3
	metresPerDegree = 111_195
)

// Point is a position in degrees. The zero value stands for none.
type Point struct{ Lat, Lon float64 }

// atlas finds an event's home.
type atlas struct {
	districts []district
	known     map[Point][]string
}

type district struct {
	id       string
	polygons []polygon
}

// polygon is an outline and then its holes. Each ring ends where it began, and each position is a longitude and a latitude.
type polygon [][][2]float64

func readAtlas(from io.Reader) (atlas, error) {
	var file struct {
		Features []struct {
			Properties struct{ ID string }
			Geometry   struct {
				Type        string
				Coordinates json.RawMessage
			}
		}
	}
	a, err := atlas{known: map[Point][]string{{}: nil}}, json.NewDecoder(from).Decode(&file)
	for _, f := range file.Features {
		d, polygons := district{id: f.Properties.ID}, f.Geometry.Coordinates
		if f.Geometry.Type == "Polygon" {
			polygons = slices.Concat([]byte("["), polygons, []byte("]"))
		}
		err = cmp.Or(err, json.Unmarshal(polygons, &d.polygons))
		a.districts = append(a.districts, d)
	}
	return a, err
}

// homesAt returns the districts that are nearest to a point, but for rounding. They are several on a border, and none if it is far from all.
func (a atlas) homesAt(p Point) []string {
	homes, known := a.known[p]
	if known {
		return homes
	}
	distances, nearest := make([]float64, len(a.districts)), math.Inf(1)
	for i, d := range a.districts {
		distances[i] = math.Inf(1)
		for _, shape := range d.polygons {
			distances[i] = min(distances[i], shape.metresTo(p))
		}
		nearest = min(nearest, distances[i])
	}
	asNear := nearest*1.01 + roundingM
	for i, d := range a.districts {
		if distances[i] <= asNear && asNear < offshoreM {
			homes = append(homes, d.id)
		}
	}
	a.known[p] = homes
	return homes
}

// metresTo returns the distance to a point, which is zero if a ray from it crosses the rings an odd number of times.
func (shape polygon) metresTo(p Point) float64 {
	eastward := metresPerDegree * math.Cos(p.Lat*math.Pi/180)
	fromPoint := func(position [2]float64) (x, y float64) {
		return (position[0] - p.Lon) * eastward, (position[1] - p.Lat) * metresPerDegree
	}
	inside, nearest := false, math.Inf(1)
	for _, ring := range shape {
		for i := 1; i < len(ring); i++ {
			x, y := fromPoint(ring[i-1])
			toX, toY := fromPoint(ring[i])
			dx, dy := toX-x, toY-y
			if (y > 0) != (toY > 0) && x-y*dx/dy > 0 {
				inside = !inside
			}
			along := min(max(-(x*dx+y*dy)/max(dx*dx+dy*dy, 1e-9), 0), 1)
			nearest = min(nearest, math.Hypot(x+along*dx, y+along*dy))
		}
	}
	if inside {
		return 0
	}
	return nearest
}
