package api_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
)

// sights is a calls.Reader that doubts nothing.
type sights map[string]int

func (s sights) Sees(id string, version int)    { s[id] = version }
func (sights) MayLack(string, int, uint64) bool { return false }

func (sights) RereadsAfterRefusal(string) bool { return false }

func TestOnlyTheRowsInAReplyCountAsRead(t *testing.T) {
	h := elmStreet(t)
	h.Call("p0", apitest.Hurry(4, apitest.AtElm(1, 12), "hurry"), apitest.Hurry(5, apitest.AtElm(3, 20), "hurry"))
	for _, c := range []struct{ path, body, want string }{
		{"/v1/calls", "", "[C-p0-1 C-p0-3]"},
		{"/v1/calls", "", "[C-p0-1 C-p0-3]"}, // The page is kept.
		{"/v1/calls?limit=1", "", "[C-p0-3]"},
		{"/v1/calls?state=closed", "", "[]"},
		{"/v1/calls/C-p0-1", "", "[C-p0-1]"},
		{"/v1/scenes", "", "[]"},
		{"/v1/scenes?households=5", "", "[C-p0-1 C-p0-3]"},
		{"/v1/scenes/S-p0-3", "", "[C-p0-3]"},
		{"/v1/scenes/S-p0-3", `{"owner": "Boat 3", "calls": [{"id": "C-p0-3", "seen": 2}]}`, "[]"},
	} {
		seen, w, method := sights{}, httptest.NewRecorder(), map[bool]string{true: http.MethodGet, false: http.MethodPost}[c.body == ""]
		r := httptest.NewRequestWithContext(calls.WithReader(t.Context(), seen), method, c.path, strings.NewReader(c.body))
		r.Header.Set("Authorization", "Bearer "+token)
		if h.ServeHTTP(w, r); w.Code != http.StatusOK || fmt.Sprint(slices.Sorted(maps.Keys(seen))) != c.want {
			t.Errorf("%s %s gets %d, and counts as a look at %v, not at %s", method, c.path, w.Code, seen, c.want)
		}
	}
}
