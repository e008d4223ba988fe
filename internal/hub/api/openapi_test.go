package api_test

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/google/go-cmp/cmp"

	"crest/internal/cloudlet/carrier"
	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/gallery"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

var tokens = map[access.Role]string{access.Viewer: apitest.ViewerToken, access.Commander: apitest.CommanderToken, access.Admin: apitest.AdminToken}

// spec returns the file that the hub serves, closed to fields that it does not name.
func (h *hub) spec() *openapi3.T {
	spec, err := openapi3.NewLoader().LoadFromData([]byte(h.get("/v1/openapi.yaml")))
	if err == nil {
		err = spec.Validate(h.t.Context())
	}
	if err != nil {
		h.t.Fatal(err)
	}
	for _, schema := range spec.Components.Schemas {
		closeSchema(schema)
	}
	return spec
}

func closeSchema(ref *openapi3.SchemaRef) {
	if ref == nil {
		return
	}
	closeSchema(ref.Value.Items)
	for _, property := range ref.Value.Properties {
		ref.Value.AdditionalProperties.Has = new(false)
		closeSchema(property)
	}
}

func TestTheOpenAPIFileListsEveryRouteWithItsRole(t *testing.T) {
	listed := map[string]access.Role{}
	for path, item := range newHub(t).spec().Paths.Map() {
		for method, operation := range item.Operations() {
			if operation.Security != nil {
				continue
			}
			var role access.Role
			if name, _ := operation.Extensions["x-role"].(string); role.UnmarshalText([]byte(name)) != nil {
				t.Errorf("%s %s has no role", method, path)
			}
			listed[method+" "+path] = role
			var query []string
			for _, p := range operation.Parameters {
				if p.Value.In == openapi3.ParameterInQuery {
					query = append(query, p.Value.Name)
				}
			}
			if diff := cmp.Diff(api.Parameters[method+" "+path], query); diff != "" {
				t.Errorf("the parameters of %s %s: %s", method, path, diff)
			}
		}
	}
	if diff := cmp.Diff(api.LeastRoles(), listed); diff != "" {
		t.Error(diff)
	}
}

// busyHub has something in every list.
func busyHub(t *testing.T) *hub {
	made := apitest.New(t, 5)
	made.Basemap, made.HubURLs = filepath.Join(t.TempDir(), "map.pmtiles"), map[string]string{"h0": "https://h0.example"}
	made.Admin = api.Admin{HubKeys: []string{"key"}, Dial: []string{"h0.example:7100"}}
	made.Clock = func() api.ClockState { return api.ClockState{Jumps: 1, Warning: "The clock is a day ahead."} }
	made.Bundles.Carry = func(context.Context, []byte) (carrier.Tally, error) {
		return carrier.Tally{Carrier: "p1", Saved: 1}, nil
	}
	made.Bundles.Visit = func(_ context.Context, v homeward.Visit) (*homeward.Signed[homeward.Question], error) {
		return homeward.Sign(v.Node, homeward.Question{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), nil
	}
	made.AcceptClock = func(access.Act) (time.Duration, error) { return time.Hour, nil }
	if err := os.WriteFile(made.Basemap, []byte("PMTiles"), 0o600); err != nil {
		t.Fatal(err)
	}
	made.Publish(made.Next(0, 0))
	made.Publish(lt.Next(made.Ledger, lt.Epoch+1))
	e := made.Next(2, 2)
	e.Ranking.Events[3].Location = nil
	e.Ranking.Changes = []ranking.Change{{Seq: 1, Type: ranking.Merge, From: []string{"E-1", "E-9"}, To: []string{"E-1"}, Ruling: 1, Action: "merge", By: "ops", Note: "a note"}}
	e.Ranking.Unresolved = []ranking.Unresolved{{Guard: "G-1", Score: 7, Name: "pier", Location: &ranking.Location{}}}
	apitest.Enrich(&e.Ranking)
	e.Ranking.Districts = []ranking.District{{ID: "east", Events: e.Ranking.Events[:1], Changes: e.Ranking.Changes, Reaching: []ranking.Reaching{{ID: "E-2"}}}}
	made.Publish(e)
	made.PublishLate(-3, 26, "School collapsed")
	answerable := apitest.Attic(1)
	answerable.Origin.Producer, answerable.Origin.Counter = "p0", 1
	made.Call("p0", answerable, apitest.Attic(2))
	roster := (&config.Hub{Hubs: []config.Peer{{ID: "h0"}, {ID: "h1"}}}).FirstRoster("")
	made.Hubs.Roster = func() config.Roster { return roster }
	made.Hubs.Change = func(_ context.Context, c api.HubChange) (config.Roster, error) {
		return roster.With(c.Remove, "", time.Now()), nil
	}
	made.Operations = madeUpOperations{}
	made.Shelf.Add(1, "abc")
	made.Shelf.Add(1, "ready")
	made.Shelf.SetFull("ready", gallery.Ready)
	return serveHub(t, withUpkeep(made))
}

// exchanges has some for every route, in an order that suits a busyHub.
func exchanges() []exchange {
	key := base64.StdEncoding.EncodeToString(make([]byte, 32))
	return append([]exchange{
		{200, "GET /v1/rankings/latest", ""}, {200, "GET /v1/rankings/5997144?revision=1", ""}, {200, "GET /v1/rankings/latest.csv?download", ""},
		{200, "GET /v1/rankings/latest.geojson", ""}, {200, "GET /v1/rankings/latest.cap", ""}, {404, "GET /v1/rankings/7", ""},
		{200, "GET /v1/rankings/latest.kml", ""}, {200, "GET /v1/rankings/latest.cot", ""}, {200, "GET /v1/calls.kml", ""}, {200, "GET /v1/calls.cot", ""},
		{200, "GET /v1/rankings/latest?k=3", ""}, {200, "GET /v1/search?q=e", ""},
		{200, "GET /v1/rankings/stream", ""}, {200, "GET /v1/epochs", ""}, {200, "GET /v1/local/ranking", ""}, {200, "GET /v1/changes?after=0", ""}, {200, "GET /v1/steps", ""},
		{200, "GET /v1/photos/abc", ""}, {404, "GET /v1/photos/abc/full", ""}, {202, "POST /v1/photos/abc/full", ""},
		{202, "GET /v1/photos/abc/full", ""}, {200, "GET /v1/photos/ready/full", ""}, {200, "POST /v1/photos/abc/hide", `{"by": "ops"}`},
		{200, "GET /v1/events/E-1", ""}, {200, "GET /v1/events/E-26", ""}, {200, "GET /v1/late", ""}, {200, "GET /v1/turnover?since=2027-01-05T06:00:00Z", ""}, {200, "GET /v1/events?since=0", ""}, {200, "GET /v1/events/E-1/history?epochs=9", ""},
		{200, "POST /v1/photos/abc/unhide", `{}`}, {200, "GET /v1/hidings", ""}, {200, "GET /v1/map", ""}, {200, "GET /v1/basemap", ""},
		{201, "POST /v1/rulings", merge}, {200, "POST /v1/rulings", merge},
		{201, "POST /v1/rulings", `{"action": "add-place", "name": "Pier", "aliases": ["Muelle"], "lat": 29, "lon": -90, "note": "new"}`},
		{200, "GET /v1/rulings", ""}, {200, "GET /v1/rules/file", ""}, {200, "PUT /v1/rules/file?by=ops", string(rules.DefaultFile())},
		{200, "GET /v1/rules/places", ""}, {200, "PUT /v1/rules/places?by=ops", "name,lat,lon\nPier,29,-90\n"},
		{200, "POST /v1/fleet", `{"id": "p9", "public_key": "` + key + `", "kbps": 64, "lat": 29, "lon": -90}`},
		{200, "POST /v1/cloudlets/p1/retire", `{"note": "moved"}`}, {200, "POST /v1/cloudlets/p2/revoke", `{"note": "stolen"}`},
		{200, "POST /v1/cloudlets/p0/accept-loss", `{"note": "flooded"}`},
		{200, "PUT /v1/rules/districts?k=5", `{"type": "Feature", "id": "east", "geometry": {"type": "Polygon", "coordinates": [[[-90, 29], [-89, 29], [-89, 30]]]}}`},
		{400, "PUT /v1/rules/districts", `{}`}, {200, "GET /v1/rules/districts", ""}, {200, "GET /v1/districts", ""},
		{200, "GET /v1/districts/east/rankings/latest", ""}, {404, "GET /v1/districts/west/rankings/latest", ""},
		{200, "GET /v1/fleet", ""}, {200, "GET /v1/revocations", ""}, {200, "GET /v1/losses", ""},
		{201, "POST /v1/tokens", `{"name": "press", "role": "viewer"}`}, {200, "DELETE /v1/tokens/press?note=left", ""}, {200, "GET /v1/tokens", ""},
		{200, "GET /v1/operations", ""}, {200, "POST /v1/operations", `{"name": "storm"}`}, {200, "POST /v1/operations/unnamed/purge", `{}`},
		{200, "GET /v1/hubs", ""}, {200, "POST /v1/hubs", `{"remove": "h1"}`}, {400, "POST /v1/hubs", `{}`},
		{200, "POST /v1/bundles/reports", ""}, {200, "POST /v1/bundles/news", `{"node": "p0"}`},
		{200, "GET /v1/backup", ""}, {200, "POST /v1/backup", `{"has": []}`}, {200, "GET /v1/status", ""}, {200, "GET /v1/openapi.yaml", ""}, {200, "GET /metrics", ""},
		{200, "POST /v1/calls/C-p0-1", `{"state": "acknowledged", "note": "boat 3"}`}, {200, "GET /v1/calls?limit=1", ""}, {200, "GET /v1/calls/C-p0-1", ""},
		{200, "POST /v1/calls", `{"owner": "Boat 3", "calls": [{"id": "C-p0-2", "seen": 1}]}`}, {200, "GET /v1/calls?since=0&kind=fire", ""}, {410, "GET /v1/calls?since=1", ""},
		{200, "POST /v1/scenes/S-p0-2", `{"note": "by the back", "calls": [{"id": "C-p0-2", "seen": 2}]}`}, {200, "GET /v1/scenes?households=2&districts", ""}, {200, "GET /v1/scenes/S-p0-2", ""},
		{409, "POST /v1/scenes/S-p0-2", `{"owner": "Boat 5", "calls": [{"id": "C-p0-2", "seen": 3}]}`},
		{200, "GET /v1/calls?order=urgent&q=attic", ""}, {200, "GET /v1/calls/C-p0-1/photos", ""},
		{200, "POST /v1/calls/C-p0-1", `{"answer": "A boat is coming"}`}, {400, "POST /v1/calls/C-p0-1", `{"answer": " "}`}, {400, "POST /v1/calls/C-p0-1", `{"answer": "a", "sender": true}`},
		{200, "POST /v1/notices", `{"all": true, "text": "Boil water", "translations": {"es": "Hierva el agua"}}`}, {200, "GET /v1/notices", ""},
		{400, "POST /v1/notices", `{"text": "a"}`}, {400, "POST /v1/notices", `{"sites": ["nowhere"], "text": "a"}`}, {400, "POST /v1/notices", `{"all": true, "text": "a", "translations": {"de": "b"}}`},
		{200, "POST /v1/incidents/E-1", `{"status": "on-scene", "owner": "Boat 3", "ticket": "CAD-7", "note": "there"}`}, {409, "POST /v1/incidents/E-1", `{"status": "closed", "seen": 1}`},
		{201, "POST /v1/incidents", `{"text": "Levee seeps", "location": {"lat": 29, "lon": -90}}`}, {200, "POST /v1/incidents/E-2", `{"pinned": true, "verified": true}`},
		{200, "POST /v1/weights", `{"weights": "lives-first"}`}, {200, "GET /v1/status", ""}, {200, "GET /v1/incidents?pinned", ""},
		{200, "GET /v1/incidents?status=all", ""}, {200, "GET /v1/incidents/E-26", ""}, {404, "GET /v1/incidents/E-99", ""}, {200, "GET /v1/timeline.csv", ""},
		{200, "GET /v1/calls.csv?state=all", ""}, {200, "GET /v1/calls.geojson", ""}, {200, "GET /v1/events/E-1/reports", ""}, {200, "GET /v1/alerts.atom", ""},
		{200, "POST /v1/clock/accept", "{}"}, {200, "GET /v1/silences", ""}, {200, "GET /healthz", ""}, {200, "GET /readyz", ""},
	}, slices.Concat(upkeepExchanges, integrationExchanges)...)
}

func TestRealRepliesFitTheOpenAPIFile(t *testing.T) {
	h := busyHub(t)
	spec, paths := h.spec(), http.NewServeMux()
	for path := range spec.Paths.Map() {
		paths.Handle(path, http.NotFoundHandler())
	}
	untried := api.LeastRoles()
	for _, c := range exchanges() {
		method, target, _ := strings.Cut(c.request, " ")
		r := httptest.NewRequest(method, target, strings.NewReader(c.body))
		paths.ServeHTTP(httptest.NewRecorder(), r) // finds the pattern and its values
		item := spec.Paths.Value(r.Pattern)
		route := &routers.Route{Spec: spec, Path: r.Pattern, PathItem: item, Method: method, Operation: item.GetOperation(method)}
		delete(untried, method+" "+r.Pattern)
		if w := h.checkExchange(route, r, c.body); w.Code != c.status {
			t.Errorf("%s: %d %s", c.request, w.Code, w.Body)
		}
	}
	if len(untried) > 0 {
		t.Errorf("never tried: %v", untried)
	}
}

// checkExchange holds a request and its reply to their route.
func (h *hub) checkExchange(route *routers.Route, r *http.Request, body string) *httptest.ResponseRecorder {
	if takes := route.Operation.RequestBody; takes != nil {
		for contentType := range takes.Value.Content {
			r.Header.Set("Content-Type", contentType)
		}
	}
	request := &openapi3filter.RequestValidationInput{
		Request: r, Route: route, PathParams: map[string]string{"id": r.PathValue("id"), "name": r.PathValue("name"), "district": r.PathValue("district")},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	if err := openapi3filter.ValidateRequest(h.t.Context(), request); err != nil {
		h.t.Errorf("%s: %v", r.URL, err)
	}
	var w *httptest.ResponseRecorder
	if route.Path == "/v1/rankings/stream" {
		w = h.firstEvents(token)
		h.checkEvents(route.Spec, w.Body.String())
	} else {
		w = h.do(r.Method, r.URL.String(), body)
	}
	if w.Code < http.StatusBadRequest && route.Operation.Responses.Status(w.Code) == nil {
		h.t.Errorf("%s: %d is not listed", r.URL, w.Code)
	}
	reply := &openapi3filter.ResponseValidationInput{RequestValidationInput: request, Status: w.Code, Header: w.Header(), Body: io.NopCloser(strings.NewReader(w.Body.String()))}
	if err := openapi3filter.ValidateResponse(h.t.Context(), reply); err != nil {
		h.t.Errorf("%s: %v", r.URL, err)
	}
	return w
}

// firstEvents returns what a stream sends on connecting.
func (h *hub) firstEvents(token string) *httptest.ResponseRecorder {
	return h.firstEventsOf(token, "/v1/rankings/stream")
}

func (h *hub) firstEventsOf(token, path string) *httptest.ResponseRecorder {
	gone, leave := context.WithCancel(h.t.Context())
	leave()
	r, w := httptest.NewRequestWithContext(gone, http.MethodGet, path, nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+token)
	h.ServeHTTP(w, r)
	return w
}

func (h *hub) checkEvents(spec *openapi3.T, stream string) {
	for name, schema := range map[string]string{"status": "Summary", "ranking": "Ranking"} {
		_, data, _ := strings.Cut(stream, "event: "+name+"\ndata: ")
		var value any
		err := json.NewDecoder(strings.NewReader(data)).Decode(&value)
		if err == nil {
			err = spec.Components.Schemas[schema].Value.VisitJSON(value)
		}
		if err != nil {
			h.t.Errorf("the stream's %s: %v", name, err)
		}
	}
}
