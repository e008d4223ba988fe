package api

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"time"

	"github.com/peterstace/simplefeatures/geom"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
)

// A layer is GeoJSON for a GIS: every feature is a point, or has no geometry, and its properties are plain values.

const geoJSONType = "application/geo+json"

type layerFeature struct {
	Type       string         `json:"type"`
	ID         string         `json:"id"`
	Geometry   *geom.Geometry `json:"geometry"`
	Properties any            `json:"properties"`
}

func featureAt(id string, at *ranking.Location, properties any) layerFeature {
	return layerFeature{"Feature", id, pointAt(at), properties}
}

func pointAt(at *ranking.Location) *geom.Geometry {
	if at == nil {
		return nil
	}
	return new(geom.XY{X: at.Lon, Y: at.Lat}.AsPoint().AsGeometry())
}

// checkGeometry is for every route that takes the parameter.
func checkGeometry(r *http.Request) error {
	if query := r.URL.Query(); query.Has("geometry") && query.Get("geometry") != "point" {
		return fail(http.StatusBadRequest, `"geometry" can only be point; leave it out for areas`)
	}
	return nil
}

func asksForPoints(r *http.Request) bool { return r.URL.Query().Has("geometry") }

func (s *server) layer(features func(*http.Request) ([]layerFeature, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		reply, err := s.inTurn(r, func() (*body, error) {
			all, err := features(r)
			return bodyOf(map[string]any{"type": "FeatureCollection", "features": append([]layerFeature{}, all...)}, err)
		})
		if err == nil {
			reply.serve(w, r, geoJSONType)
		}
		return err
	}
}

func (s *server) incidentFeatures(r *http.Request) (features []layerFeature, _ error) {
	q, err := s.incidentQuery(r)
	if err != nil {
		return nil, err
	}
	q.Limit = math.MaxInt32
	shown, err := s.showIncidents(s.Ledger.Incidents(q).Incidents, redacted(r))
	isDrill := s.isDrill()
	for _, in := range shown {
		features = append(features, featureAt(in.ID, in.Location, struct {
			ID          string          `json:"id"`
			Title       string          `json:"title"`
			Kind        string          `json:"kind"`
			Status      incident.Status `json:"status"`
			Owner       string          `json:"owner"`
			Ticket      string          `json:"ticket"`
			Pinned      bool            `json:"pinned"`
			Verified    bool            `json:"verified"`
			District    string          `json:"district"`
			Rank        int             `json:"rank,omitempty"`
			RankIn      string          `json:"rank_in,omitempty"`
			FirstRanked time.Time       `json:"first_ranked"`
			Exercise    bool            `json:"exercise,omitempty"`
		}{in.ID, in.Title, in.Kind, in.Status, in.Owner, in.Ticket, in.Pinned, in.Verified, in.District, in.Rank, in.RankIn, in.FirstRanked, isDrill}))
	}
	return features, err
}

// cloudletProperties say how a cloudlet stands in the latest ranking.
type cloudletProperties struct {
	ID       string `json:"id"`
	Name     string `json:"name"`
	District string `json:"district"`
	// Status is counted, missing, or unranked for one that is newer than the ranking.
	Status   string         `json:"status"`
	Reason   ranking.Reason `json:"reason"`
	Since    time.Time      `json:"since,omitzero"`
	Epoch    int64          `json:"epoch,omitempty"`
	Exercise bool           `json:"exercise,omitempty"`
}

func (s *server) fleetFeatures(r *http.Request) (features []layerFeature, _ error) {
	districts, err := s.districtsAskedFor(r)
	latest, standing := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{}), map[string]cloudletProperties{}
	for _, p := range latest.Producers {
		standing[p.ID] = cloudletProperties{Status: "counted"}
	}
	for _, m := range latest.Missing {
		standing[m.ID] = cloudletProperties{Status: "missing", Reason: m.Reason, Since: m.Since}
	}
	borders, isDrill := s.newestRules().Districts, s.isDrill()
	for _, m := range s.Ledger.Fleet() {
		p := standing[m.ID]
		p.ID, p.Name, p.Status, p.Epoch, p.Exercise = m.ID, m.Name, cmp.Or(p.Status, "unranked"), latest.Epoch, isDrill
		if m.Site != nil {
			p.District = borders.HomeOf(*m.Site)
		}
		if m.Retired == nil && districts.Cover(p.District) {
			features = append(features, featureAt(m.ID, locationOf(m.Site), p))
		}
	}
	return features, err
}

// withPointsInside replaces each polygon of a FeatureCollection by a point inside it.
func withPointsInside(text []byte) ([]byte, error) {
	var features geom.GeoJSONFeatureCollection
	if err := json.Unmarshal(text, &features); err != nil {
		return nil, err
	}
	for i := range features {
		features[i].Geometry = features[i].Geometry.PointOnSurface().AsGeometry()
	}
	return json.Marshal(features)
}
