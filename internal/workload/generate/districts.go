package generate

import (
	"fmt"
	"math"

	"github.com/peterstace/simplefeatures/geom"
)

// loadRatio is how many times the largest district outweighs the smallest.
const loadRatio = 100

// addDistrictTowns gives each district one town, on a square grid, with sizes spread evenly over loadRatio.
func (b *builder) addDistrictTowns(names choices) {
	b.Geography.Rows = int(math.Ceil(math.Sqrt(float64(b.Districts))))
	for i, rank := range b.Perm(b.Districts) {
		b.addTown(names[i], math.Pow(loadRatio, -float64(rank)/float64(b.Districts-1)))
	}
}

// outsideShare draws the share of an event's reports that come from other districts.
// It is a quarter on average, and all where the people have fled.
func (b *builder) outsideShare() float64 {
	if b.chance(0.04) {
		return 1
	}
	return b.between(0.1, 0.34)
}

// districts returns each district's cell of the grid, with winding borders that neighbours share exactly.
func (r *land) districts() (all geom.GeoJSONFeatureCollection) {
	const steps = 24 // along one side
	for i, t := range r.seats() {
		x, y := steps*(i/r.Geography.Rows), steps*(i%r.Geography.Rows)
		var ring []float64
		for n := range 4*steps + 1 {
			u, v := float64(x)/steps-0.5, float64(y)/steps-0.5
			bend := xy{math.Sin(7*v + 2*u), math.Sin(5*u + 3*v)}.times(0.04)
			lat, lon := r.degrees(r.Geography.turn(xy{u, v}.plus(bend).times(r.Geography.TownGapM)))
			ring = append(ring, lon, lat)
			heading := [4][2]int{{1, 0}, {0, 1}, {-1, 0}, {0, -1}}[n/steps%4]
			x, y = x+heading[0], y+heading[1]
		}
		all = append(all, geom.GeoJSONFeature{
			Geometry:   geom.NewPolygon([]geom.LineString{geom.NewLineString(geom.NewSequence(ring, geom.DimXY))}).AsGeometry(),
			Properties: map[string]any{"id": fmt.Sprintf("d%02d", i), "name": t.name},
		})
	}
	return all
}
