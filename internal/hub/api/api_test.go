package api_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

const token = apitest.AdminToken

type hub struct {
	t testing.TB
	http.Handler
	*apitest.Hub
	ledger *ledger.Ledger
	shelf  *apitest.Shelf
}

func newHub(t testing.TB) *hub { return serveHub(t, apitest.New(t, 0)) }

func serveHub(t testing.TB, made *apitest.Hub) *hub {
	return &hub{t, api.New(made.Options), made, made.Ledger, made.Shelf}
}

// publish commits a ranking, the given number of epochs after lt.Epoch.
func (h *hub) publish(after int64, missing int, titles ...string) {
	lt.Commit(h.t, h.ledger, lt.Partial(lt.Next(h.ledger, lt.Epoch+after, titles...), missing))
}

// do sends a request with the token, and any other headers as name and value.
func (h *hub) do(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, strings.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+token)
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w
}

// as sends a request with another token.
func (h *hub) as(token, method, path, body string) *httptest.ResponseRecorder {
	return h.do(method, path, body, "Authorization", "Bearer "+token)
}

func (h *hub) get(path string) string {
	h.t.Helper()
	return h.getAs(token, path)
}

func (h *hub) getAs(token, path string) string {
	h.t.Helper()
	w := h.as(token, http.MethodGet, path, "")
	if w.Code != http.StatusOK {
		h.t.Fatalf("%s: %d %s", path, w.Code, w.Body)
	}
	return w.Body.String()
}

func decode[T any](t testing.TB, text string) T {
	t.Helper()
	var v T
	if err := json.Unmarshal([]byte(text), &v); err != nil {
		t.Fatalf("%v in %q", err, text)
	}
	return v
}

func wantRefusal(t *testing.T, w *httptest.ResponseRecorder, status int, words string) {
	t.Helper()
	if got := decode[map[string]any](t, w.Body.String())["error"]; w.Code != status || got == nil || !strings.Contains(got.(string), words) {
		t.Errorf("got %d %v, want %d with %q", w.Code, got, status, words)
	}
}

func TestEveryDataPathNeedsTheToken(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "secret title")
	for _, path := range strings.Fields(`rankings/latest rankings/latest.csv rankings/5997144 rankings/stream status events/E-1
		changes steps photos/a rulings rules/file rules/places losses cloudlets/p0/accept-loss unknown`) {
		for _, given := range []string{"", "Bearer ", "Bearer " + token + "x", "Basic " + token, token} {
			for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut} {
				wantRefusal(t, h.do(method, "/v1/"+path, "", "Authorization", given), http.StatusUnauthorized, "token")
			}
		}
	}
	for _, path := range []string{"/", "/main.js", "/healthz", "/readyz"} {
		if w := h.do(http.MethodGet, path, "", "Authorization", ""); w.Code != http.StatusOK || strings.Contains(w.Body.String(), "secret title") {
			t.Errorf("%s: %d", path, w.Code)
		}
	}
	h.Handler = api.New(api.Options{Ledger: h.ledger, Tokens: access.NewKeyring("", h.ledger)})
	wantRefusal(t, h.do(http.MethodGet, "/v1/steps", "", "Authorization", "Bearer "), http.StatusUnauthorized, "token")
}

func TestBadRequestsAreExplained(t *testing.T) {
	h := newHub(t)
	wantRefusal(t, h.do(http.MethodGet, "/v1/rankings/latest", ""), http.StatusNotFound, "yet")
	wantRefusal(t, h.do(http.MethodGet, "/v1/events/E-1", ""), http.StatusNotFound, "no event")
	h.publish(0, 0, "a")
	for _, c := range []struct {
		request string
		status  int
		words   string
	}{
		{"GET /v1/rankings/7", 404, "epoch 7"},
		{"GET /v1/rankings/5997144?revision=2", 404, "revision 2"},
		{"GET /v1/rankings/5997144?revision=x", 400, "whole number"},
		{"GET /v1/rankings/latest?revision=1", 400, "needs its epoch"},
		{"GET /v1/rankings/newest", 400, "latest"},
		{"GET /v1/rankings/latest.xls", 404, ".csv"},
		{"GET /v1/changes?after=-1", 400, "whole number"},
		{"GET /v1/changes?before=3", 400, `no parameter "before"; it takes after`},
		{"GET /v1/changes?after=1&after=2", 400, "once"},
		{"GET /v1/changes?after=1;x", 400, "cannot be read"},
		{"GET /v1/status?verbose", 400, "takes none"},
		{"GET /v1/events/bridge", 404, "E-142"},
		{"GET /v1/photos/none", 404, "no such photo"},
		{"GET /rankings", 404, "/v1/rankings/latest"},
		{"POST /v1/reports", 404, "cloudlet"},
		{"DELETE /v1/rulings", 405, "GET, POST"},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		wantRefusal(t, h.do(method, path, ""), c.status, c.words)
	}
}

func TestNotReadyForTheHubsOwnReason(t *testing.T) {
	made := apitest.New(t, 0)
	made.Unready = func() error { return errors.New("the clock is not set") }
	wantRefusal(t, serveHub(t, made).do(http.MethodGet, "/readyz", ""), http.StatusServiceUnavailable, "clock")
}

func TestNotReadyWhileTheLedgerFails(t *testing.T) {
	h := newHub(t)
	entry := lt.Next(h.ledger, lt.Epoch)
	h.ledger.Close()
	if h.ledger.Commit(entry) == nil {
		t.Fatal("a closed ledger took a step")
	}
	wantRefusal(t, h.do(http.MethodGet, "/readyz", ""), http.StatusServiceUnavailable, "disk")
	h.get("/healthz")
}
