package district

import (
	"encoding/json"
	"slices"

	"github.com/peterstace/simplefeatures/geom"
)

// GeoJSON returns a file that Parse reads as the same districts.
func (m *Map) GeoJSON() ([]byte, error) {
	var features geom.GeoJSONFeatureCollection
	for _, d := range m.All() {
		var polygons []geom.Polygon
		for _, polygon := range d.Polygons {
			var rings []geom.LineString
			for _, ring := range polygon {
				var points []float64
				for _, p := range slices.Concat(ring, ring[:min(len(ring), 1)]) {
					lat, lon := p.Degrees()
					points = append(points, lon, lat)
				}
				rings = append(rings, geom.NewLineString(geom.NewSequence(points, geom.DimXY)))
			}
			polygons = append(polygons, geom.NewPolygon(rings))
		}
		features = append(features, geom.GeoJSONFeature{
			Geometry: geom.NewMultiPolygon(polygons).AsGeometry(), Properties: map[string]any{"id": d.ID, "name": d.Name},
		})
	}
	return json.Marshal(features)
}
