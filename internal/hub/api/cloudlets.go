package api

import (
	"context"
	"net/http"
	"time"

	"crest/internal/cloudlet/excerpt"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/hub/steward"
	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/health"
	"crest/internal/model/lifeline"
	"crest/internal/model/ranking"
)

// Cloudlets reaches the cloudlets through whichever hub leads.
type Cloudlets struct {
	// Words, if set, has what each has last said of itself. It is empty if no hub leads.
	Words func(context.Context) map[string]steward.Word
	// Excerpt fetches a piece of a log. An error that is no dispatch.Refusal will pass.
	Excerpt func(ctx context.Context, cloudlet string, q excerpt.Question) (excerpt.Piece, error)
	// Examine asks one now. Its errors are for the reader.
	Examine func(ctx context.Context, cloudlet string) (lifeline.Examination, error)
}

// upkeepRoutes look after the fleet.
func (s *server) upkeepRoutes() []route {
	return []route{
		{http.MethodGet, "/v1/cloudlets/{id}/status", access.Admin, s.examineCloudlet},
		{http.MethodPost, "/v1/cloudlets/{id}/settings", access.Admin, s.amendCloudlet},
		{http.MethodGet, "/v1/upgrade", access.Admin, s.getUpgrade},
		{http.MethodPost, "/v1/upgrade", access.Admin, s.abreast(s.postUpgrade)},
		{http.MethodPost, "/v1/upgrade/programs", access.Admin, s.postProgram},
		{http.MethodGet, "/v1/audit", access.Admin, s.getDossier},
		{http.MethodGet, "/v1/cloudlets/{id}/log", access.Admin, s.getExcerpt},
	}
}

// cloudletHealth is what a cloudlet last said of itself.
type cloudletHealth struct {
	At       time.Time         `json:"at"`
	Version  string            `json:"version"`
	FreeMB   int               `json:"disk_free_mb"`
	Mirror   string            `json:"mirror,omitempty"`
	Errors   int               `json:"errors"`
	Troubles []health.Kind     `json:"troubles"`
	Position *ranking.Location `json:"position,omitempty"`
}

// healthOf returns nil for a cloudlet that has said nothing.
func healthOf(w steward.Word) *cloudletHealth {
	if w.At.IsZero() {
		return nil
	}
	return &cloudletHealth{w.At, w.Version, w.FreeMB, w.Mirror, w.Errors, append([]health.Kind{}, w.Kinds...), locationOf(w.Site)}
}

func locationOf(site *geo.Point) *ranking.Location {
	if site == nil {
		return nil
	}
	lat, lon := site.Degrees()
	return &ranking.Location{Lat: lat, Lon: lon}
}

func (s *server) examineCloudlet(w http.ResponseWriter, r *http.Request) error {
	id, err := s.memberID(r)
	if err != nil {
		return err
	}
	found, err := s.Cloudlets.Examine(r.Context(), id)
	if err != nil {
		return fail(http.StatusServiceUnavailable, "%s cannot be asked: %v; /v1/fleet has its last word", id, err)
	}
	return writeJSON(w, http.StatusOK, found)
}

func (s *server) amendCloudlet(w http.ResponseWriter, r *http.Request) error {
	var asked fleet.Amendment
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	id, err := s.memberID(r)
	if err != nil {
		return err
	}
	was, _ := s.Ledger.Member(id)
	uplink, err := asked.Uplink(was.Enrolled, s.Ledger.FirstRules().Settings.Epoch())
	if err != nil {
		return fail(http.StatusBadRequest, "%v", err)
	}
	a := ledger.Amendment{Cloudlet: id, Act: s.act(r, asked.By, asked.Note), Name: asked.Name}
	if uplink != was.Uplink {
		a.Uplink = &uplink
	}
	if asked.Lat != nil {
		a.Site = new(geo.FromDegrees(*asked.Lat, *asked.Lon))
	}
	member, err := s.ledgerFor(r).Amend(a)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, listMember(member))
}
