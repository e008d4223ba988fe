package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/hub/redact"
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
	// Rank is in the latest ranking, or in that of the district RankIn.
	Rank   int    `json:"rank,omitempty"`
	RankIn string `json:"rank_in,omitempty"`
}

// A page of incidents has so many, unless it asks for a number up to the most.
const usualIncidents, mostIncidents = 2000, 10_000

// showIncidents describes each as the latest ranking does while its event is at its height, and else as it was then.
// One that only an earlier release has ranked, or none, is as the catalog has it.
func (s *server) showIncidents(incidents []incident.Incident, redacted bool) ([]shownIncident, error) {
	known, inForce := s.Ledger.Catalog()
	latest, all := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{}), []shownIncident{}
	describer := sync.OnceValue(func() catalog.Describer { return known.Describer(inForce) })
	heights := s.heights()
	for _, in := range incidents {
		var shown shownIncident
		var d ranking.Description
		id, _ := catalog.ParseID(in.ID) // no event has the ID 0
		now, rankIn := latest.Find(in.ID)
		if now != nil {
			shown.Rank, shown.RankIn = now.Rank, rankIn
		}
		if then, isPast := heights.describe(&in, now); isPast {
			d = then
		} else if now != nil {
			d = now.Description
		} else if described, isKnown := describer().Describe(id); isKnown {
			d = described
		} else if in.About != nil {
			d = in.About.Description
		} else if wasNeverRanked := in.LastEpoch == 0; wasNeverRanked {
			d.Title = in.ID
		} else if last, err := s.lastExcerptOf(in.Events[0]); err != nil {
			return nil, err
		} else {
			d = eventIn(last, in.Events[0]).Description
		}
		if in.About != nil {
			shown.Text = in.About.Text
		}
		if redacted {
			redactIncident(&in)
			d, shown.Text = s.redactSubject(in.ID, d), s.redactWords(shown.Text, nil)
		}
		shown.Incident, shown.Title, shown.Kind, shown.Location = in, d.Title, d.Kind, d.Location
		all = append(all, shown)
	}
	return all, nil
}

// redactSubject spares the titles that crest itself gives an incident. It tells them by the ID, since a commander may word an event's alike.
func (s *server) redactSubject(id string, d ranking.Description) ranking.Description {
	shown := s.redactDescription(d)
	if author, ok := strings.CutPrefix(d.Title, reportFrom); ok && incident.IsReport(id) {
		shown.Title = reportFrom + redact.Author(author)
	} else if d.Title == id {
		shown.Title = id
	}
	return shown
}

func (s *server) showIncident(in incident.Incident, redacted bool) (*shownIncident, error) {
	all, err := s.showIncidents([]incident.Incident{in}, redacted)
	if err != nil {
		return nil, err
	}
	return &all[0], nil
}

// incidentsOf returns every incident of some districts.
func (s *server) incidentsOf(districts access.Districts) []incident.Incident {
	return s.Ledger.Incidents(incident.Query{Districts: districts, Limit: math.MaxInt32}).Incidents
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
	var owners incident.Charges
	for _, c := range in.Charges {
		owners = append(owners, incident.Charge{Owner: redact.Owner(c.Owner)})
	}
	if owners == nil {
		owners = incident.Charges{{Owner: redact.Owner(in.Owner)}}
	}
	in.SetCharges(owners)
	for i, step := range in.History {
		in.History[i].Handling = incident.Handling{Events: step.Events, Status: step.Status, Pinned: step.Pinned, Verified: step.Verified, By: redact.Text(step.By), At: step.At}
		if step.Owner != nil {
			in.History[i].Owner = new(redact.Owner(*step.Owner))
		}
	}
}

func (s *server) incidentQuery(r *http.Request) (q incident.Query, err error) {
	asked := r.URL.Query()
	if q.Limit, err = queryLimit(r, usualIncidents, mostIncidents); err != nil {
		return q, err
	} else if q.Districts, err = s.districtsAskedFor(r); err != nil {
		return q, err
	} else if q.After.UnmarshalText([]byte(asked.Get("after"))) != nil {
		return q, fail(http.StatusBadRequest, `"after" must be the "next" of an earlier page`)
	}
	if names := cmp.Or(asked.Get("status"), "open,assigned,on-scene"); names != "all" {
		for name := range strings.SplitSeq(names, ",") {
			var status incident.Status
			if err := status.UnmarshalText([]byte(name)); err != nil {
				return q, fail(http.StatusBadRequest, "%v, several with commas, or all", err)
			}
			q.Statuses = append(q.Statuses, status)
		}
	}
	q.Regional, q.Taken = asked.Has("regional"), asked.Has("taken")
	if asked.Has("pinned") {
		pinned, err := strconv.ParseBool(cmp.Or(asked.Get("pinned"), "true"))
		if q.Pinned = &pinned; err != nil {
			return q, fail(http.StatusBadRequest, `"pinned" must be true, false or empty`)
		}
	}
	switch latest, ranked := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{}), asked.Get("ranked"); {
	case ranked == "top" && len(q.Districts) == 0:
		q.Only = idsOfEvents(latest.Events)
	case ranked == "top":
		q.Only = rankedIn(latest, q.Districts)
	case ranked == "earlier" && q.Pinned == nil:
		q.Except, q.Pinned = rankedIn(latest, q.Districts), new(false)
	case ranked != "":
		return q, fail(http.StatusBadRequest, `"ranked" must be top or, without "pinned", earlier`)
	}
	return q, nil
}

// rankedIn names the events of the region's ranking, and of some districts'.
func rankedIn(r *ranking.Ranking, districts access.Districts) []string {
	ids := idsOfEvents(r.Events)
	for _, d := range r.Districts {
		if districts.Cover(d.ID) {
			ids = append(ids, idsOfEvents(d.Events)...)
		}
	}
	return ids
}

func idsOfEvents(events []ranking.Event) []string {
	ids := make([]string, len(events))
	for i := range events {
		ids[i] = events[i].ID
	}
	return ids
}

func (s *server) getIncidents(r *http.Request) (any, error) {
	q, err := s.incidentQuery(r)
	if err != nil {
		return nil, err
	}
	page := s.Ledger.Incidents(q)
	for i := range page.Incidents {
		page.Incidents[i].History = nil
	}
	shown, err := s.showIncidents(page.Incidents, redacted(r))
	return struct {
		Incidents []shownIncident `json:"incidents"`
		Total     int             `json:"total"`
		Next      incident.Cursor `json:"next,omitzero"`
	}{shown, page.Total, page.Next}, err
}

func (s *server) findIncident(id string) (incident.Incident, error) {
	in, found := s.Ledger.Incident(id)
	if !found {
		return in, fail(http.StatusNotFound, "%q was never ranked or pinned, so it is no incident; pin it, or take an ID from /v1/incidents", id)
	}
	return in, nil
}

func (s *server) getIncident(r *http.Request) (any, error) {
	in, err := s.findIncident(r.PathValue("id"))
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
		Restores bool            `json:"restores"`
	}
	if err := cmp.Or(readJSON(w, r, &asked), asked.check()); err != nil {
		return err
	} else if asked.Status == "" && asked.isEmpty() && cmp.Or(asked.Pinned, asked.Verified) == nil {
		return fail(http.StatusBadRequest, `give a "status", an "owner", a "ticket", a "note", "pinned" or "verified"`)
	} else if asked.Restores && (asked.Seen == 0 || cmp.Or(asked.Owner, asked.Ticket) == nil) {
		return fail(http.StatusBadRequest, `"restores" needs "seen", and the earlier "owner" or "ticket"`)
	}
	if err := s.awaitLeader(r.Context()); err != nil { // its author may have read another hub
		return err
	}
	handlings, act := s.Ledger.Handlings(), s.act(r, asked.By, asked.Note)
	h := incident.Handling{Status: asked.Status, Owner: asked.Owner, Ticket: asked.Ticket, Restores: asked.Restores, Pinned: asked.Pinned, Verified: asked.Verified, Note: act.Note, By: act.By, At: act.At}
	in, err := s.findIncident(r.PathValue("id"))
	if err == nil {
		// It must follow all that its author saw, although the hubs' clocks differ a little.
		h.Events, h.At = in.Events, slices.MaxFunc([]time.Time{act.At, in.History[len(in.History)-1].At.Add(time.Microsecond)}, time.Time.Compare)
	} else if d, known := s.describeEvent(r.PathValue("id")); known && *cmp.Or(asked.Pinned, new(false)) {
		h.Events, h.About = []string{r.PathValue("id")}, &incident.Subject{Description: d}
	} else {
		return err
	}
	if h.Status == incident.Closed {
		h.Review = s.reviewOf(h)
	}
	var known *int
	if asked.Seen != 0 {
		if known = &handlings; asked.Seen != in.Version {
			return ledger.ErrHandledSince
		}
	}
	if err := s.ledgerFor(r).Handle(h, known); err != nil {
		return err
	}
	shown, err := s.getIncident(r)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, shown)
}

func (s *server) reviewOf(closing incident.Handling) *incident.Review {
	var reporters uint64
	if last, err := s.lastExcerptOf(closing.Events[0]); err == nil {
		reporters = eventIn(last, closing.Events[0]).Reporters
	}
	settings := s.newestRules().Settings
	review := incident.NewReview(reporters, settings.EpochOf(closing.At), settings.Window)
	if row, _ := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{}).Find(closing.Events[0]); row == nil {
		return review.Uncounted()
	}
	return review
}
