package api

import (
	"fmt"
	"math"
	"time"

	"github.com/peterstace/simplefeatures/geom"

	"crest/internal/model/ranking"
)

// geoStatus is repeated in every feature, because map programs show a
// feature's properties and drop the collection's.
type geoStatus struct {
	Epoch    int64     `json:"epoch"`
	Revision int       `json:"revision"`
	EndsAt   time.Time `json:"ends_at"`
	Complete bool      `json:"complete"`
	Coverage string    `json:"coverage"`
	// UnresolvedCount is the length of the collection's list.
	UnresolvedCount int    `json:"unresolved_count"`
	Query           string `json:"query,omitempty"`
	// RankingOf names the district, in its own ranking.
	RankingOf string `json:"ranking_of,omitempty"`
	Exercise  bool   `json:"exercise,omitempty"`
}

type geoCollection struct {
	Type string `json:"type"`
	geoStatus
	Missing    []ranking.Missing        `json:"missing"`
	Unresolved []ranking.Unresolved     `json:"unresolved"`
	Totals     map[string]ranking.Total `json:"totals,omitzero"`
	LastKnown  []ranking.LastKnown      `json:"last_known,omitempty"`
	Features   []geoFeature             `json:"features"`
}

type geoFeature struct {
	Type string `json:"type"`
	ID   string `json:"id"`
	// Geometry is null for an event that has no location.
	Geometry   *geom.Geometry `json:"geometry"`
	Properties geoProperties  `json:"properties"`
}

type geoProperties struct {
	ranking.Event
	geoStatus
}

func (s *server) encodeGeoJSON(r *ranking.Ranking) ([]byte, error) { return s.encodeFeatures(r, true) }

func (s *server) encodePoints(r *ranking.Ranking) ([]byte, error) { return s.encodeFeatures(r, false) }

func (s *server) encodeFeatures(r *ranking.Ranking, withAreas bool) ([]byte, error) {
	status := geoStatus{r.Epoch, r.Revision, r.EndsAt, r.Complete, coverage(r), len(r.Unresolved), queryOf(r), r.District, s.isDrill()}
	features := make([]geoFeature, len(r.Events))
	for i, e := range r.Events {
		features[i] = geoFeature{Type: "Feature", ID: e.ID, Geometry: pointAt(e.Location), Properties: geoProperties{e, status}}
		if withAreas && len(e.Area) > 0 {
			area, err := outline(e.Area)
			if err != nil {
				return nil, fmt.Errorf("drawing the area of %s: %w", e.ID, err)
			}
			features[i].Geometry = &area
		}
	}
	return encodeJSON(geoCollection{"FeatureCollection", status, r.Missing, append([]ranking.Unresolved{}, r.Unresolved...), r.Totals, r.LastKnown, features})
}

const (
	circleCorners   = 16
	metresPerDegree = 111_195
	// outlineDecimals is about a metre.
	outlineDecimals = 5
)

// outline returns the union of an area's circles, since map programs refuse a
// MultiPolygon whose parts overlap.
func outline(area []ranking.Circle) (geom.Geometry, error) {
	var parts []geom.Geometry
	for _, c := range area {
		// The sides touch the circle, so that the polygon holds all of it.
		reach := float64(max(c.RadiusM, circleCorners)) / metresPerDegree / math.Cos(math.Pi/circleCorners)
		var ring []float64
		for corner := range circleCorners + 1 {
			sin, cos := math.Sincos(2 * math.Pi * float64(corner%circleCorners) / circleCorners)
			ring = append(ring, c.Lon+reach*cos/math.Cos(c.Lat*math.Pi/180), c.Lat+reach*sin)
		}
		pieces, err := onTheMap(geom.NewPolygon([]geom.LineString{geom.NewLineString(geom.NewSequence(ring, geom.DimXY))}).AsGeometry().SnapToGrid(outlineDecimals))
		if parts = append(parts, pieces...); err != nil {
			return geom.Geometry{}, err
		}
	}
	union, err := geom.UnionMany(parts)
	clamp := func(p geom.XY) geom.XY { return geom.XY{X: min(max(p.X, -180), 180), Y: p.Y} }
	return union.TransformXY(clamp).ForceCCW(), err
}

// onTheMap cuts a shape at the date line.
func onTheMap(shape geom.Geometry) (pieces []geom.Geometry, _ error) {
	world := geom.NewEnvelope(geom.XY{X: -180, Y: -90}, geom.XY{X: 180, Y: 90})
	if world.Covers(shape.Envelope()) {
		return []geom.Geometry{shape}, nil
	}
	for _, turn := range []float64{-360, 0, 360} {
		piece, err := geom.Intersection(shape.TransformXY(geom.XY{X: turn}.Add), world.AsGeometry())
		if err != nil {
			return nil, err
		} else if piece.Area() > 0 {
			pieces = append(pieces, piece)
		}
	}
	return pieces, nil
}
