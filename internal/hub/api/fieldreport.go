package api

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"

	"crest/internal/hub/ledger"
	"crest/internal/model/geo"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
)

// reportFrom starts the title of a responder's report, and its author ends it.
const reportFrom = "Report from "

// postFieldReport files a responder's report as a pinned incident of its own. It is in no score.
func (s *server) postFieldReport(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		ID       string `json:"id"`
		Text     string `json:"text"`
		Location *struct {
			Lat, Lon *float64
		} `json:"location"`
		By string `json:"by"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	holder, act := holderOf(r), s.act(r, asked.By, "")
	about := &incident.Subject{Text: strings.TrimSpace(asked.Text), Description: ranking.Description{Title: reportFrom + act.By, FirstSeen: act.At}}
	if about.Text == "" || len(about.Text) > maxNoteBytes {
		return fail(http.StatusBadRequest, `give a "text" of at most %d bytes`, maxNoteBytes)
	}
	var home string
	if at := asked.Location; at != nil {
		if at.Lat == nil || at.Lon == nil || !geo.OnEarth(*at.Lat, *at.Lon) {
			return fail(http.StatusBadRequest, `a "location" has a "lat" and a "lon" in degrees; leave it out if they are unknown`)
		}
		about.Location = &ranking.Location{Lat: *at.Lat, Lon: *at.Lon}
		home = s.newestRules().Districts.HomeOf(geo.FromDegrees(*at.Lat, *at.Lon))
	}
	// A responder who sees trouble across a border must be heard, but pins nothing there.
	if !holder.Districts.Cover(home) {
		about.District = holder.Districts[0]
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", holder.Name, cmp.Or(asked.ID, rand.Text())))
	id, status := fmt.Sprintf("%s%x", incident.ReportPrefix, digest[:6]), http.StatusCreated
	// Its author knows of no handling, so the ledger refuses it if it has the report already.
	err := s.ledgerFor(r).Handle(incident.Handling{Events: []string{id}, Pinned: new(true), About: about, By: act.By, At: act.At}, new(0))
	if errors.Is(err, ledger.ErrHandledSince) {
		status, err = http.StatusOK, s.awaitLeader(r.Context())
	}
	if err != nil {
		return err
	}
	in, err := s.findIncident(id)
	if err != nil {
		return err
	}
	if in.About.Text != about.Text || !reflect.DeepEqual(in.About.Location, about.Location) {
		return fail(http.StatusConflict, `%s has this "id" and says something else; give each report an "id" of its own`, id)
	}
	shown, err := s.showIncident(in, redacted(r))
	if err != nil {
		return err
	}
	return writeJSON(w, status, shown)
}
