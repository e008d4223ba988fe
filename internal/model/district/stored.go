package district

import (
	"encoding/json"
	"fmt"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
)

// stored is a district in a Map's JSON form.
type stored struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Border has each list after its length, and each point as its distance from the one before.
	Border []byte `json:"border"`
}

// MarshalJSON implements json.Marshaler. A point takes about five bytes.
func (m *Map) MarshalJSON() ([]byte, error) {
	var all []stored
	for _, d := range m.districts {
		var w wire.Writer
		var last geo.Point
		w.Len(len(d.Polygons))
		for _, polygon := range d.Polygons {
			w.Len(len(polygon))
			for _, ring := range polygon {
				w.Len(len(ring))
				for _, p := range ring {
					w.Int(int64(p.Lat - last.Lat))
					w.Int(int64(p.Lon - last.Lon))
					last = p
				}
			}
		}
		all = append(all, stored{d.ID, d.Name, w})
	}
	return json.Marshal(all)
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Map) UnmarshalJSON(data []byte) error {
	var all []stored
	if err := json.Unmarshal(data, &all); err != nil {
		return err
	}
	var districts []District
	for _, s := range all {
		r := wire.NewReader(s.Border)
		districts = append(districts, District{s.ID, s.Name, readPolygons(r)})
		if err := r.End(); err != nil {
			return fmt.Errorf("the border of district %.80q: %w", s.ID, err)
		}
	}
	read, err := New(districts)
	if err != nil {
		return fmt.Errorf("the map of districts: %w", err)
	}
	*m = *read
	return nil
}

func readPolygons(r *wire.Reader) (polygons []Polygon) {
	var at geo.Point
	for range r.Len() {
		var polygon Polygon
		for range r.Len() {
			var ring Ring
			for range r.Len() {
				at = geo.Point{Lat: at.Lat + int32(r.Int()), Lon: at.Lon + int32(r.Int())}
				ring = append(ring, at)
			}
			polygon = append(polygon, ring)
		}
		polygons = append(polygons, polygon)
	}
	return polygons
}
