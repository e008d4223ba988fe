package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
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
