package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
)

// adminDesk returns a hub with cloudlet p0, and a function that makes a request
// of it, such as "GET /v1/fleet", and expects a status and some words.
func adminDesk(t *testing.T) (*ledger.Ledger, func(token, request, body string, status int, words string) string) {
	hubLedger := lt.Open(t, t.TempDir())
	if err := hubLedger.Adopt([]config.Enrolled{{ID: "p0", PublicKey: "founder"}}); err != nil {
		t.Fatal(err)
	}
	handler := api.New(api.Options{
		Ledger: hubLedger, Tokens: access.NewKeyring("first", hubLedger), Now: func() time.Time { return lt.During(10) },
		Admin: api.Admin{Pin: "PIN", HubKeys: []string{"hub key"}},
	})
	return hubLedger, func(token, request, body string, status int, words string) string {
		t.Helper()
		method, path, _ := strings.Cut(request, " ")
		r, w := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		if handler.ServeHTTP(w, r); w.Code != status || !strings.Contains(w.Body.String(), words) {
			t.Errorf("%s %s gave %d %.300s; want %d with %q", request, body, w.Code, w.Body, status, words)
		}
		var reply struct{ Token string }
		_ = json.Unmarshal(w.Body.Bytes(), &reply)
		return reply.Token
	}
}

func TestTokensAreNamedHashedAndRevocable(t *testing.T) {
	hubLedger, ask := adminDesk(t)
	const create = "POST /v1/tokens"
	ana := ask("first", create, `{"name": "Ana Peña", "role": "admin"}`, http.StatusCreated, ".PIN")
	wall := ask(ana, create, `{"name": "wall", "role": "viewer", "by": "another"}`, http.StatusCreated, "")
	for body, words := range map[string]string{
		`{"name": "WALL", "role": "viewer"}`: "has a token already", `{"name": "Settings", "role": "viewer"}`: "another name",
		`{"name": "..", "role": "viewer"}`: "starts with a letter", `{"name": "a\u001b", "role": "viewer"}`: "printable",
		`{"name": "x", "role": "king"}`: "no role", `{"name": "x"}`: "needs a",
	} {
		ask(ana, create, body, http.StatusBadRequest, words)
	}
	ask(wall, "GET /v1/tokens", "", http.StatusForbidden, "admin")
	ask(ana, "GET /v1/tokens", "", http.StatusOK, `{"name":"wall","role":"viewer","created":{"by":"Ana Peña"`)
	if stored, _ := json.Marshal(hubLedger.Tokens()); bytes.Contains(stored, []byte(wall)) {
		t.Error("the ledger holds a token itself")
	}

	ask(ana, "DELETE /v1/tokens/nobody", "", http.StatusNotFound, "no token")
	for range 2 {
		ask(ana, "DELETE /v1/tokens/wall", "", http.StatusOK, "revoked")
	}
	again := ask(ana, create, `{"name": "wall", "role": "admin"}`, http.StatusCreated, "")
	ask(wall, "GET /v1/tokens", "", http.StatusUnauthorized, "")
	ask(again, "DELETE /v1/tokens/wall", "", http.StatusOK, "")
	ask(again, "GET /v1/tokens", "", http.StatusUnauthorized, "")
	ask(ana, "DELETE /v1/tokens/settings", "", http.StatusOK, "")
	ask("first", "GET /v1/tokens", "", http.StatusUnauthorized, "")
	ask(ana, "DELETE /v1/tokens/Ana%20Peña", "", http.StatusBadRequest, "last admin")

	if holder, ok := access.NewKeyring("second", hubLedger).Identify("second"); !ok || holder.Role != access.Admin {
		t.Error("a new token in the settings does not let a locked-out operator in")
	}
}

func TestEnrolmentIsChecked(t *testing.T) {
	_, ask := adminDesk(t)
	enrol := func(fields string, status int, words string) {
		t.Helper()
		ask("first", "POST /v1/fleet", fmt.Sprintf(`{"id": "p1", "kbps": 64, "public_key": "%s=", %s}`, strings.Repeat("A", 43), fields), status, words)
	}
	for fields, words := range map[string]string{
		`"id": "../p1"`: "ASCII", `"kbps": 0`: "rate", `"kbps": 0.01`: "too few", `"budget_bytes": 500`: "12000",
		`"lat": 91, "lon": 1`: "earth", `"public_key": "short"`: "not a public key", `"kpbs": 1`: "unknown field", `"lon": 32.5`: "only one",
	} {
		enrol(fields, http.StatusBadRequest, words)
	}
	enrol(`"id": "p0"`, http.StatusConflict, "--replace")
	enrol(`"lat": 29.5, "lon": -90`, http.StatusOK, `"hub_keys":["hub key"]`)
	ask("first", "POST /v1/cloudlets/p9/retire", "{}", http.StatusNotFound, "no cloudlet")
	ask("first", "POST /v1/cloudlets/p1/retire", `{"from_epoch": 12}`, http.StatusOK, `"terms":[{"from_epoch":10,"until_epoch":12}]`)
	ask("first", "GET /v1/fleet", "", http.StatusOK, `"location":{"lat":29.5,"lon":-90}`)
	enrol(`"id": "p2", "lat": 0, "lon": 32.5, "public_key": "`+strings.Repeat("B", 42)+`A="`, http.StatusOK, "p2")
	ask("first", "GET /v1/fleet", "", http.StatusOK, `"location":{"lat":0,"lon":32.5}`)
}
