package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"crest/internal/hub/api"
)

func TestEveryReplySaysHowFreshTheHubIs(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "Pelican Bridge")
	for name, c := range map[string]struct {
		hubState    api.HubState
		read, ready int
		fresh       string
	}{
		"a follower":  {api.HubState{Leader: "h1", FreshAt: time.Now().Add(time.Hour)}, 200, 200, "true"},
		"cut off":     {api.HubState{FreshAt: time.Now().Add(-time.Minute)}, 200, 503, "false"},
		"restarted":   {api.HubState{}, 200, 503, "false"},
		"catching up": {api.HubState{Leader: "h1", CatchingUp: true}, 503, 503, "false"},
		"returning":   {api.HubState{Leader: "h1", Returning: true}, 503, 503, "false"},
	} {
		handler := api.New(api.Options{
			Ledger: h.ledger, Gallery: h.shelf, Tokens: h.Tokens, Now: time.Now, Hub: "h0", HubState: func() api.HubState { return c.hubState },
		})
		for path, want := range map[string]int{"/v1/rankings/latest.csv": c.read, "/v1/status": c.read, "/readyz": c.ready, "/healthz": 200} {
			request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			handler.ServeHTTP(reply, request)
			if reply.Code != want || strings.HasPrefix(path, "/v1") && reply.Header().Get("Crest-Fresh") != c.fresh {
				t.Errorf("%s: %s gave %d with %v", name, path, reply.Code, reply.Header())
			}
		}
	}
}

func TestARequestWaitsForAHubThatIsAboutToCatchUp(t *testing.T) {
	h, looks := newHub(t), 0
	state := func() api.HubState {
		if looks++; looks == 1 {
			return api.HubState{Returning: true}
		}
		return api.HubState{Leader: "h1", FreshAt: time.Now().Add(time.Hour)}
	}
	request, reply := httptest.NewRequest(http.MethodGet, "/v1/rulings", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	api.New(api.Options{Ledger: h.ledger, Gallery: h.shelf, Tokens: h.Tokens, Now: time.Now, Hub: "h0", HubState: state}).ServeHTTP(reply, request)
	if reply.Code != http.StatusOK || reply.Header().Get("Crest-Fresh") != "true" {
		t.Errorf("it gave %d with %v", reply.Code, reply.Header())
	}
}

func TestAHubThatIsBehindDeniesNothingThatTheOthersMayHave(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "Pelican Bridge")
	ask := func(state func() api.HubState, method, path string) int {
		handler := api.New(api.Options{Ledger: h.ledger, Gallery: h.shelf, Tokens: h.Tokens, Now: time.Now, Hub: "h0", HubState: state})
		request, reply := httptest.NewRequest(method, path, strings.NewReader(`{"by": "ops"}`)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(reply, request)
		return reply.Code
	}
	cutOff, level := func() api.HubState { return api.HubState{} }, func() api.HubState { return api.HubState{FreshAt: time.Now()} }
	photo := "/v1/photos/" + strings.Repeat("a", 32)
	var asking sync.WaitGroup
	for _, request := range []string{"GET " + photo, "POST " + photo + "/hide", "GET /v1/events/E-900", "GET /v1/incidents/E-900", "GET /v1/districts/d9/rankings/latest", "GET /v1/rankings/99999999"} {
		asking.Go(func() {
			method, path, _ := strings.Cut(request, " ")
			if behind, fresh := ask(cutOff, method, path), ask(level, method, path); behind != 503 || fresh != 404 {
				t.Errorf("%s gives %d at a hub that is behind, and %d at one that is not", request, behind, fresh)
			}
		})
	}
	asking.Wait()
	if got := ask(cutOff, "GET", "/v1/rankings/latest.pdf"); got != 404 {
		t.Errorf("a format that no hub has gives %d", got)
	}

	next := fmt.Sprint("/v1/rankings/", h.ledger.Latest().Epoch+1)
	looks := 0
	catchingUp := func() api.HubState {
		if looks++; looks == 10 {
			h.publish(1, 0, "Pelican Bridge")
		}
		if looks < 10 {
			return cutOff()
		}
		return level()
	}
	if got := ask(catchingUp, "GET", next); got != 200 {
		t.Errorf("a ranking that came while the hub waited gives %d", got)
	}
}
