package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/redact"
	"crest/internal/model/geo"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

type shownIncident struct {
	incident.Incident
	Title string `json:"title"`
	// Text is that of a responder's report.
	Text     string            `json:"text,omitempty"`
	Kind     string            `json:"kind"`
	Location *ranking.Location `json:"location"`
	District string            `json:"district,omitempty"`
	// Rank is in the latest ranking, or in that of the district RankIn.
	Rank   int    `json:"rank,omitempty"`
	RankIn string `json:"rank_in,omitempty"`
}

// descriptionKey names an event as one ranking described it.
type descriptionKey struct {
	revisionKey
	event    string
	redacted bool
}

func (s *server) showIncident(in incident.Incident, redacted bool) (shownIncident, error) {
	d, err := s.describeIncident(in, redacted)
	shown := shownIncident{Title: d.Title, Kind: d.Kind, Location: d.Location, District: d.District}
	if in.About != nil {
		shown.Text = in.About.Text
	}
	if redacted {
		redactIncident(&in)
		shown.Text = redact.Text(shown.Text)
	}
	shown.Incident = in
	if latest := s.Ledger.Latest(); latest != nil {
		if now, rankIn := latest.Find(in.ID); now != nil {
			shown.Rank, shown.RankIn = now.Rank, rankIn
		}
	}
	return shown, err
}

func (s *server) describeIncident(in incident.Incident, redacted bool) (d ranking.Description, _ error) {
	if in.LastEpoch == 0 {
		if d = s.describeUnranked(in); redacted {
			d = s.redactDescription(d)
		}
		return d, nil
	}
	key := descriptionKey{revisionKey{in.LastEpoch, slices.Max(append(s.Ledger.Revisions(in.LastEpoch), 0))}, in.Events[0], redacted}
	d, kept := s.descriptions.Get(key)
	if !kept {
		last, err := s.rankingOf(in.LastEpoch)
		if err != nil || eventIn(last, key.event) == nil { // a revision has dropped it
			last, err = s.Ledger.LastRanking(key.event)
		}
		if err != nil {
			return d, err
		}
		if d = eventIn(last, key.event).Description; redacted {
			d = s.redactDescription(d)
		}
		s.descriptions.Add(key, d)
	}
	return d, nil
}

// describeUnranked prefers the catalog, which may have learnt more of a pinned event, or have forgotten it.
func (s *server) describeUnranked(in incident.Incident) ranking.Description {
	if now, known := s.describeEvent(in.ID); known {
		return now
	}
	d := in.About.Description
	if d.Location != nil {
		d.District = districtAt(s.newestRules(), geo.FromDegrees(d.Location.Lat, d.Location.Lon))
	}
	return d
}

func (s *server) describeEvent(event string) (d ranking.Description, ok bool) {
	if id, err := catalog.ParseID(event); err == nil {
		known, inForce := s.Ledger.Catalog()
		id, _ = known.Resolve(id)
		d, ok = known.Describe(id, inForce)
	}
	return d, ok
}

// redactIncident drops the notes, which often repeat a name or an address, and the tickets, which lead to them.
func redactIncident(in *incident.Incident) {
	in.Owner, in.Ticket = redact.Text(in.Owner), ""
	for i, step := range in.History {
		in.History[i].Handling = incident.Handling{Events: step.Events, Status: step.Status, Pinned: step.Pinned, Verified: step.Verified, By: redact.Text(step.By), At: step.At}
		if step.Owner != nil {
			in.History[i].Owner = new(redact.Text(*step.Owner))
		}
	}
}

func (s *server) getIncidents(r *http.Request) (any, error) {
	limit, err := queryLimit(r, math.MaxInt32, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	wanted := incident.Statuses
	if names := cmp.Or(r.URL.Query().Get("status"), "open,assigned,on-scene"); names != "all" {
		wanted = nil
		for name := range strings.SplitSeq(names, ",") {
			var status incident.Status
			if err := status.UnmarshalText([]byte(name)); err != nil {
				return nil, fail(http.StatusBadRequest, "%v, several with commas, or all", err)
			}
			wanted = append(wanted, status)
		}
	}
	ranked := r.URL.Query().Get("ranked")
	districts, err := s.districtsAskedFor(r)
	if err != nil {
		return nil, err
	} else if !slices.Contains([]string{"", "top", "earlier"}, ranked) {
		return nil, fail(http.StatusBadRequest, `"ranked" must be top or earlier`)
	}
	all, listed, total := s.Ledger.Incidents().All(), []shownIncident{}, 0
	latest, onlyPinned := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{}), r.URL.Query().Has("pinned")
	for _, in := range all {
		now, rankIn := latest.Find(in.ID)
		isTop := now != nil && (rankIn == "" || !districts.All())
		isEarlier := now == nil && !in.Pinned
		if !slices.Contains(wanted, in.Status) || onlyPinned && !in.Pinned || ranked == "top" && !isTop || ranked == "earlier" && !isEarlier {
			continue
		}
		var shown shownIncident
		if in.History = nil; total < limit || !districts.All() {
			if shown, err = s.showIncident(in, redacted(r)); err != nil {
				return nil, err
			}
		}
		if !districts.Cover(shown.District) {
			continue
		}
		if total++; total <= limit {
			listed = append(listed, shown)
		}
	}
	return map[string]any{"incidents": listed, "total": total}, nil
}

func findIncident(record *incident.Record, id string) (incident.Incident, error) {
	present := record.PresentID(id)
	for _, in := range record.All() {
		if in.ID == present || slices.Contains(in.Events, id) {
			return in, nil
		}
	}
	return incident.Incident{}, fail(http.StatusNotFound, "%q was never ranked or pinned, so it is no incident; pin it, or take an ID from /v1/incidents", id)
}

func (s *server) getIncident(r *http.Request) (any, error) {
	in, err := findIncident(s.Ledger.Incidents(), r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return s.showIncident(in, redacted(r))
}

func (s *server) postIncident(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		charge
		Status   incident.Status `json:"status"`
		Pinned   *bool           `json:"pinned"`
		Verified *bool           `json:"verified"`
		Seen     int             `json:"seen"`
	}
	if err := cmp.Or(readJSON(w, r, &asked), asked.check()); err != nil {
		return err
	} else if asked.Status == "" && asked.isEmpty() && cmp.Or(asked.Pinned, asked.Verified) == nil {
		return fail(http.StatusBadRequest, `give a "status", an "owner", a "ticket", a "note", "pinned" or "verified"`)
	}
	if err := s.awaitLeader(r.Context()); err != nil { // its author may have read another hub
		return err
	}
	record, act := s.Ledger.Incidents(), s.act(r, asked.By, asked.Note)
	h := incident.Handling{Status: asked.Status, Owner: asked.Owner, Ticket: asked.Ticket, Pinned: asked.Pinned, Verified: asked.Verified, Note: act.Note, By: act.By, At: act.At}
	in, err := findIncident(record, r.PathValue("id"))
	if err == nil {
		// It must follow all that its author saw, although the hubs' clocks differ a little.
		h.Events, h.At = in.Events, slices.MaxFunc([]time.Time{act.At, in.History[in.Version-1].At.Add(time.Microsecond)}, time.Time.Compare)
	} else if d, known := s.describeEvent(r.PathValue("id")); known && *cmp.Or(asked.Pinned, new(false)) {
		h.Events, h.About = []string{r.PathValue("id")}, &incident.Subject{Description: d}
	} else {
		return err
	}
	var known *int
	if asked.Seen != 0 {
		if known = new(len(record.Handlings)); asked.Seen != in.Version {
			return ledger.ErrHandledSince
		}
	}
	if err := s.Ledger.Handle(h, known); err != nil {
		return err
	}
	shown, err := s.getIncident(r)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, shown)
}
