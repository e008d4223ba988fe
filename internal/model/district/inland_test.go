package district

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
)

func TestTheGridsShortcutAgreesWithTheBorders(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		points := rapid.Custom(func(t *rapid.T) geo.Point {
			return geo.Point{Lat: rapid.Int32Range(-400, 400).Draw(t, "lat"), Lon: rapid.Int32Range(-400, 400).Draw(t, "lon")}
		})
		var all []District
		for i := range 3 {
			a, b := points.Draw(t, "a"), points.Draw(t, "b")
			ring := Ring{a, {Lat: a.Lat, Lon: a.Lon + 300}, {Lat: a.Lat + 300, Lon: a.Lon + 300}, b}
			all = append(all, District{ID: fmt.Sprint(i), Name: "any", Polygons: []Polygon{{ring}}})
		}
		m, err := New(all)
		for i := int32(0); err == nil && i < 2000; i++ {
			p := geo.Point{Lat: i*37%1201 - 450, Lon: i*101%1213 - 450}
			want, inside := m.atByBorders(p)
			if got, found := m.At(p); got != want || found != inside {
				t.Fatalf("%v is in %d (%t), and not %d (%t)", p, want, inside, got, found)
			}
		}
	})
}
