package district

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/peterstace/simplefeatures/geom"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
)

// On a grid this coarse, points often fall on borders and level with corners.
const gridStep = 100

// star draws a ring with a corner in each of eight directions from its centre.
func star(t *rapid.T, centre geo.Point, least, most int32) (ring Ring) {
	for _, way := range [][2]int32{{1, 0}, {1, 1}, {0, 1}, {-1, 1}, {-1, 0}, {-1, -1}, {0, -1}, {1, -1}} {
		r := gridStep * rapid.Int32Range(least, most).Draw(t, "radius")
		ring = append(ring, geo.Point{Lat: centre.Lat + r*way[0], Lon: centre.Lon + r*way[1]})
	}
	if rapid.Bool().Draw(t, "reversed") {
		slices.Reverse(ring)
	}
	return ring
}

func gridPoint(t *rapid.T, reach int32) geo.Point {
	steps := rapid.Int32Range(-reach, reach)
	return geo.Point{Lat: gridStep * steps.Draw(t, "lat"), Lon: gridStep * steps.Draw(t, "lon")}
}

func shapeOf(polygon Polygon) geom.Geometry {
	var rings []geom.LineString
	for _, ring := range polygon {
		var xys []float64
		for _, p := range append(slices.Clone(ring), ring[0]) {
			xys = append(xys, float64(p.Lon), float64(p.Lat))
		}
		rings = append(rings, geom.NewLineString(geom.NewSequence(xys, geom.DimXY)))
	}
	return geom.NewPolygon(rings).AsGeometry()
}

func TestLookupsAgreeWithAGeometryLibrary(t *testing.T) {
	const metresPerUnit, slack = 1.11195, 0.02
	rapid.Check(t, func(t *rapid.T) {
		districts := make([]District, rapid.IntRange(1, 5).Draw(t, "districts"))
		areas := make([]float64, len(districts))
		for i := range districts {
			districts[i] = District{ID: fmt.Sprint("d", i), Name: "A parish"}
			for range rapid.IntRange(1, 3).Draw(t, "islands") {
				centre := gridPoint(t, 12)
				polygon := Polygon{star(t, centre, 4, 8)}
				if rapid.Bool().Draw(t, "hole") {
					polygon = append(polygon, star(t, centre, 1, 3))
				}
				districts[i].Polygons = append(districts[i].Polygons, polygon)
				areas[i] += shapeOf(polygon).Area()
			}
		}
		m, err := New(rapid.Permutation(districts).Draw(t, "order"))
		if err != nil {
			t.Fatal(err)
		}
		for range 30 {
			p, reach := gridPoint(t, 24), rapid.Int64Range(0, 1500).Draw(t, "reach")
			distances, home := make([]float64, len(districts)), -1
			for i, d := range districts {
				distances[i] = math.Inf(1)
				for _, polygon := range d.Polygons {
					units, _ := geom.Distance(shapeOf(polygon), geom.XY{X: float64(p.Lon), Y: float64(p.Lat)}.AsPoint().AsGeometry())
					distances[i] = min(distances[i], units*metresPerUnit)
				}
				if distances[i] == 0 && (home < 0 || areas[i] < areas[home]) {
					home = i
				}
			}
			if got, ok := m.At(p); ok != (home >= 0) || ok && got != home {
				t.Fatalf("At(%v) = %d, %t; want %d", p, got, ok, home)
			}
			touching := m.Touching(p, reach)
			for i, distance := range distances {
				plain := distance == 0 || math.Abs(distance-float64(reach)) > 3+slack*distance
				if plain && slices.Contains(touching, i) != (distance <= float64(reach)) {
					t.Fatalf("Touching(%v, %d) = %v, at distances %v", p, reach, touching, distances)
				}
			}
			if got, ok := m.Nearest(p, reach); ok != (len(touching) > 0) || ok && distances[got] > 3+(1+slack)*slices.Min(distances) {
				t.Fatalf("Nearest(%v, %d) = %d, %t, at distances %v", p, reach, got, ok, distances)
			}
		}
	})
}

func TestABorderIsFoundAcrossThe180thMeridian(t *testing.T) {
	m := parsed(t, collection(`{"name":"East"}`, `{"type":"Polygon","coordinates":[[[-180,-17],[-179,-17],[-179,-16],[-180,-16],[-180,-17]]]}`))
	offshore := geo.FromDegrees(-16.5, 179.99)
	if _, ok := m.Nearest(offshore, 1200); !ok {
		t.Error("no district within 1,200 m")
	}
	if _, ok := m.Nearest(offshore, 900); ok {
		t.Error("a district within 900 m")
	}
}

func TestNoMapHoldsNothing(t *testing.T) {
	var m *Map
	_, found := m.Find("a")
	if _, near := m.Nearest(geo.Point{}, 1000); near || found || len(m.Touching(geo.Point{}, 1000)) > 0 {
		t.Error("a nil Map has a district")
	}
}

// BenchmarkAt looks among 64 districts with a million points of ragged coast.
func BenchmarkAt(b *testing.B) {
	const points = 16_000
	var districts []District
	for i := range 64 {
		var ring Ring
		for j := range points {
			angle := 2 * math.Pi * float64(j) / points
			r := 0.2 + 0.03*math.Sin(97*angle) + 0.01*math.Sin(1013*angle)
			ring = append(ring, geo.FromDegrees(29+float64(i/8)/2+r*math.Sin(angle), -93+float64(i%8)/2+r*math.Cos(angle)))
		}
		districts = append(districts, District{fmt.Sprint("d", i), "A parish", []Polygon{{ring}}})
	}
	m, err := New(districts)
	if err != nil {
		b.Fatal(err)
	}
	for i := 0; b.Loop(); i++ {
		m.At(geo.FromDegrees(29+float64(i%353)/100, -93+float64(i%349)/100))
	}
}
