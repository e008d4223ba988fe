package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"

	"crest/internal/hub/access"
	"crest/internal/hub/gallery"
	"crest/internal/model/call"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// guard refuses a request that reaches outside its token's districts.
type guard = func(*http.Request, access.Districts) error

// guards lists the routes that a token which is limited to districts may use. Every other route refuses it.
func (s *server) guards() map[string]guard {
	// The handler of a narrowed route leaves out other districts' things, and an open route has none.
	narrowed := func(*http.Request, access.Districts) error { return nil }
	open := narrowed
	return map[string]guard{
		"GET /v1/epochs": open, "GET /v1/map": open, "GET /v1/basemap": open, "GET /v1/silences": open, "GET /v1/openapi.yaml": open,

		"GET /v1/districts": narrowed, "GET /v1/rankings/stream": narrowed, "GET /v1/alerts.atom": narrowed, "GET /v1/status": narrowed,
		"GET /v1/incidents.geojson": narrowed, "GET /v1/fleet.geojson": narrowed,
		"GET /v1/events": narrowed, "GET /v1/search": narrowed, "GET /v1/late": narrowed, "GET /v1/turnover": narrowed, "GET /v1/changes": narrowed, "GET /v1/rulings": narrowed,
		"GET /v1/incidents": narrowed, "POST /v1/incidents": narrowed, "GET /v1/timeline.csv": narrowed,
		"GET /v1/calls": narrowed, "GET /v1/calls.csv": narrowed, "GET /v1/calls.geojson": narrowed, "GET /v1/calls.kml": narrowed, "GET /v1/calls.cot": narrowed, "GET /v1/notices": narrowed, "POST /v1/notices": narrowed,

		"GET /v1/scenes": narrowed, "GET /v1/scenes/{id}": narrowed, "POST /v1/scenes/{id}": s.ownNamedCalls,

		"GET /v1/districts/{district}/rankings/{name}": ownDistrict,

		"GET /v1/events/{id}": s.ownEvent, "GET /v1/events/{id}/history": s.ownEvent, "GET /v1/events/{id}/reports": s.ownEvent,
		"GET /v1/incidents/{id}": s.ownIncident, "POST /v1/incidents/{id}": s.ownIncident, "POST /v1/rulings": s.ownRuling,
		"GET /v1/calls/{id}": s.ownCalls, "GET /v1/calls/{id}/photos": s.ownCalls, "POST /v1/calls/{id}": s.ownCalls, "POST /v1/calls": s.ownCalls,
		"GET /v1/photos/{id}": s.ownPhoto, "GET /v1/photos/{id}/full": s.ownPhoto, "POST /v1/photos/{id}/full": s.ownPhoto,
		"POST /v1/photos/{id}/hide": s.ownPhoto, "POST /v1/photos/{id}/unhide": s.ownPhoto,
	}
}

// guarded puts a route's guard before its handler.
func (s *server) guarded(next handler, check guard) handler {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		own := holderOf(r).Districts
		switch {
		case own.All():
		case s.isBlind(own):
			err = fail(http.StatusForbidden, "the token is limited to %s, and these rules have no such district; ask an admin for another token", own)
		case check == nil:
			err = fail(http.StatusForbidden, "this is about the whole region, and the token is limited to %s; its ranking is at /v1/districts/%s/rankings/latest", own, own[0])
		case r.Method == http.MethodPost:
			err = s.checkChange(r, check)
		default:
			err = check(r, own)
		}
		if err != nil {
			return err
		}
		return next(w, r)
	}
}

// checkChange checks last of all. The body may be held back while borders change, and its sender may have read another hub.
func (s *server) checkChange(r *http.Request, check guard) error {
	if _, err := peekBody(r); err != nil {
		return err
	}
	if err := s.awaitLeader(r.Context()); err != nil {
		return err
	}
	return check(r, holderOf(r).Districts)
}

func refuseUnless(isOwn bool, own access.Districts) error {
	if isOwn {
		return nil
	}
	return fail(http.StatusForbidden, "this reaches outside %s, to which the token is limited; ask a commander of the whole region", own)
}

// sight is the same for readers who may be sent the same reply.
type sight struct {
	redacted  bool
	districts string
	crew      string
}

func sightOf(r *http.Request) sight {
	return sight{redacted(r), strings.Join(holderOf(r).Districts, " "), crewOf(r)}
}

// districtsAskedFor returns the district in a request's query, or else its token's.
func (s *server) districtsAskedFor(r *http.Request) (access.Districts, error) {
	own, id := holderOf(r).Districts, r.URL.Query().Get("district")
	if id == "" {
		return own, nil
	}
	return access.Districts{id}, cmp.Or(s.checkDistricts(id), refuseUnless(own.Cover(id), own))
}

// oneDistrictAskedFor is for a reply about one ranking. It returns "" for the region's.
func (s *server) oneDistrictAskedFor(r *http.Request) (string, error) {
	asked, err := s.districtsAskedFor(r)
	return append(slices.Clone(asked), "")[0], err
}

func (s *server) checkDistricts(ids ...string) error {
	for _, id := range ids {
		if _, known := s.newestRules().Districts.Find(id); !known {
			return fail(http.StatusBadRequest, "there is no district %.80q; /v1/districts lists them", id)
		}
	}
	return nil
}

// knownPlaces is the gazetteer of some rules.
type knownPlaces struct {
	of *rules.Rules
	*rules.Gazetteer
}

// gazetteerOf spares each request the hashing of the rules, which takes a millisecond.
func (s *server) gazetteerOf(r *rules.Rules) *rules.Gazetteer {
	known := s.places.Load()
	if known == nil || known.of != r {
		known = &knownPlaces{r, r.Gazetteer()}
		s.places.Store(known)
	}
	return known.Gazetteer
}

// eventsOf returns a function that says whether an event, under any of its IDs, has its home in some districts.
func (s *server) eventsOf(own access.Districts) func(event string) bool {
	if own.All() {
		return func(string) bool { return true }
	}
	homeOf := s.Ledger.Homes()
	return func(event string) bool { return own.Cover(homeOf(event)) }
}

// narrowSamples redacts those that were sent from another district. A sample has no position but its cloudlet's.
func (s *server) narrowSamples(samples []gallery.Sample, own access.Districts) {
	newest := s.newestRules()
	for i, sample := range samples {
		if site := newest.Site(sample.Cloudlet); site != nil && !own.Cover(newest.Districts.HomeOf(*site)) {
			s.redactSamples(samples[i : i+1])
		}
	}
}

func ownDistrict(r *http.Request, own access.Districts) error {
	return refuseUnless(own.Cover(r.PathValue("district")), own)
}

func (s *server) ownEvent(r *http.Request, own access.Districts) error {
	_, _, err := s.resolve(r)
	return cmp.Or(err, refuseUnless(s.eventsOf(own)(r.PathValue("id")), own))
}

func (s *server) ownIncident(r *http.Request, own access.Districts) error {
	in, err := s.findIncident(r.PathValue("id"))
	if err != nil {
		return s.ownEvent(r, own) // which it may be about to pin
	}
	return refuseUnless(own.Cover(in.District), own)
}

// ownRuling refuses those that name no event, such as a mute, since they hold in every district.
// So does an event's alias: it takes the reports and events of that name, whatever their home, now and later.
func (s *server) ownRuling(r *http.Request, own access.Districts) error {
	var ruling rules.Ruling
	if err := peekJSON(r, &ruling); err != nil {
		return err
	}
	if ruling.Action == rules.Undo && ruling.Undoes > 0 {
		ruling = s.newestRules().Original(ruling)
	}
	isOwn := s.eventsOf(own)
	holdsEverywhere := len(ruling.Events) == 0 || ruling.Action == rules.AddAlias
	namesAnother := slices.ContainsFunc(ruling.Events, func(event string) bool { return !isOwn(event) })
	return refuseUnless(!holdsEverywhere && !namesAnother, own)
}

// ownCalls also refuses what may extend to rows that it does not name: a decision on all of a sender's, and the undoing of another's decision.
func (s *server) ownCalls(r *http.Request, own access.Districts) error {
	var asked struct {
		Calls  []call.Sight
		Sender bool
		Undo   uint64
	}
	if err := peekJSON(r, &asked); err != nil {
		return err
	}
	isOwn := !asked.Sender && (asked.Undo == 0 || s.isDecisionBy(holderOf(r).Name, s.entryOfUndo(asked.Undo)))
	if id := r.PathValue("id"); id != "" {
		asked.Calls = append(asked.Calls, call.Sight{ID: id})
	}
	return s.withCalls(func(http.ResponseWriter, *http.Request) error {
		isOwnRow := s.callsOf(own)
		for _, named := range asked.Calls {
			row, err := s.Calls.Row(named.ID, 0, 0)
			if err != nil {
				return err
			}
			isOwn = isOwn && isOwnRow(row)
		}
		return refuseUnless(isOwn, own)
	})(nil, r)
}

// ownNamedCalls goes only by the calls in a request's body, since a decision on a scene covers no other.
func (s *server) ownNamedCalls(r *http.Request, own access.Districts) error {
	onlyBody := r.Clone(r.Context())
	onlyBody.SetPathValue("id", "")
	defer func() { r.Body = onlyBody.Body }()
	return s.ownCalls(onlyBody, own)
}

func (s *server) isDecisionBy(name string, entry uint64) bool {
	e, err := s.Ledger.CallEntry(entry)
	return err == nil && e.Decision != nil && e.Decision.By == name
}

// ownPhoto looks among the photos that the districts' incidents were last ranked with, the last ranked first.
func (s *server) ownPhoto(r *http.Request, own access.Districts) error {
	isOwn := s.eventsOf(own)
	shows := func(event string) bool {
		id, _ := catalog.ParseID(event)
		return isOwn(event) && slices.Contains(s.Gallery.Photos(uint64(id)), r.PathValue("id"))
	}
	if latest := s.Ledger.Latest(); latest != nil {
		for _, e := range latest.Listed() {
			if own.Cover(e.District) && shows(e.ID) {
				return nil
			}
		}
	}
	for _, in := range s.incidentsOf(own) {
		if slices.ContainsFunc(in.Events, shows) {
			return nil
		}
	}
	return refuseUnless(false, own)
}

// peekJSON reads the body of a POST, and leaves it for the handler.
func peekJSON(r *http.Request, v any) error {
	if r.Method != http.MethodPost {
		return nil
	}
	data, err := peekBody(r)
	if err == nil && json.Unmarshal(data, v) != nil {
		return fail(http.StatusBadRequest, "the body is not the JSON that %s takes", r.URL.Path)
	}
	return err
}

func peekBody(r *http.Request) ([]byte, error) {
	data, err := readBody(nil, r, jsonLimitOf(r))
	r.Body = io.NopCloser(bytes.NewReader(data))
	return data, err
}
