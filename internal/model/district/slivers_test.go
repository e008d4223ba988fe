package district

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
)

// A levee district, far thinner than a cell, runs across a county.
func TestTheGridKnowsAStripThatIsThinnerThanACell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		south, north := rapid.Float64Range(-90.9, -89.1).Draw(t, "south end"), rapid.Float64Range(-90.9, -89.1).Draw(t, "north end")
		const width = 0.001
		m, err := Parse("strip.geojson", fmt.Appendf(nil, `{"type": "FeatureCollection", "features": [
			{"type": "Feature", "id": "county", "geometry": {"type": "Polygon", "coordinates": [[[-91, 29], [-89, 29], [-89, 31], [-91, 31]]]}},
			{"type": "Feature", "id": "levee", "geometry": {"type": "Polygon", "coordinates": [[[%f, 29.5], [%f, 29.5], [%f, 30.5], [%f, 30.5]]]}}]}`,
			south, south+width, north+width, north))
		if err != nil {
			t.Fatal(err)
		}
		grid, err := ParseGrid(m.Grid().Encode())
		if err != nil {
			t.Fatal(err)
		}
		for along := 0.001; along < 1; along += 0.001 {
			p := geo.FromDegrees(29.5+along, south+(north-south)*along+width/2)
			if around := grid.Around(p); !slices.Contains(around[:], 1) {
				t.Fatalf("at %v it has only %v", p, around)
			}
		}
	})
}
