package board_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
)

func asAdmin(t *testing.T, hub http.Handler, method, path, body string) []byte {
	t.Helper()
	reply, request := httptest.NewRecorder(), httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+apitest.AdminToken)
	if hub.ServeHTTP(reply, request); reply.Code >= http.StatusMultipleChoices {
		t.Fatal(path, reply.Body)
	}
	return reply.Body.Bytes()
}

func TestADistrictsListHasEachCallThatItCounts(t *testing.T) {
	t.Parallel()
	const band = `{"type": "Feature", "id": %q, "geometry": {"type": "Polygon", "coordinates": [[[-91, %[2]d], [-89, %[2]d], [-89, %[3]d], [-91, %[3]d]]]}}`
	h := storm(t, 2)
	hub := api.New(h.Options)
	asAdmin(t, hub, http.MethodPut, "/v1/rules/districts", fmt.Sprintf(`{"type": "FeatureCollection", "features": [%s, %s]}`, fmt.Sprintf(band, "quiet", 28, 29), fmt.Sprintf(band, "busy", 29, 32)))
	var own struct{ Token string }
	must(0, json.Unmarshal(asAdmin(t, hub, http.MethodPost, "/v1/tokens", `{"name": "quiet", "role": "commander", "districts": ["quiet"]}`), &own))
	var many []call.Call
	for seq := range uint64(210) {
		grave := apitest.Attic(seq + 1)
		grave.Plight.People = 8
		many = append(many, grave)
	}
	h.Call("p0", many...)
	b := openAt(t, serve(t, hub).URL, own.Token)
	b.click("a", "No open calls")
	b.sees("#view", "There are no such calls")
	// The page is fetched once more when the hub has first looked at the region's calls, so one call is not enough.
	var wrong error
	for n := 1; n <= 5 && wrong == nil; n++ {
		plea := apitest.Attic(uint64(210 + n))
		plea.At = geo.FromDegrees(28+float64(n)/10, -90)
		h.Call("p0", plea)
		if b.sees("#view .tabs a", fmt.Sprint(n, " open")); !strings.Contains(b.text("#view"), fmt.Sprint("C-p0-", plea.Seq)) {
			wrong = fmt.Errorf("the page counts %d calls, and lacks the last", n)
		}
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

func TestACloserIsShownAColleaguesNote(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	hub := api.New(h.Options)
	h.Call("p0", apitest.Attic(1))
	asAdmin(t, hub, http.MethodPost, "/v1/calls/C-p0-1", `{"note": "Grandmother is still upstairs"}`)
	b := openAt(t, serve(t, hub).URL, apitest.CommanderToken)
	b.click("a", "1 open call")
	b.click(".call button", "Close")
	b.sees("#question", "Close the call")
	var wrong error
	if !strings.Contains(b.text("body"), "Grandmother") {
		wrong = errors.New("neither the row nor the question has the note")
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

// A browser sends a request again by itself if a connection that it had kept drops before the reply.
func TestAnAnswerThatTheBrowserSendsTwiceIsConfirmed(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	hub := api.New(h.Options)
	plea := apitest.Attic(1)
	plea.Origin = report.OriginID{Producer: "p0", Boot: 1, Counter: 1}
	h.Call("p0", plea)
	b := openAt(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			body, first := must(io.ReadAll(r.Body)), r.Clone(r.Context())
			first.Body, r.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
			hub.ServeHTTP(httptest.NewRecorder(), first)
		}
		hub.ServeHTTP(w, r)
	})).URL, apitest.CommanderToken)
	b.click("a", "1 open call")
	b.click(".call button", "Answer")
	b.fill("#question [name=answer]", "Boat 3 comes at 15:00")
	b.click("#question button", "Answer")
	b.sees("#toast", "Dismiss")
	var wrong error
	if said := b.text("#toast"); !strings.Contains(said, "is recorded") {
		wrong = errors.New(said)
	}
	if wrong != nil {
		t.Error(wrong)
	}
}
