package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
)

func TestAFeedFollowsChanges(t *testing.T) {
	h := newHub(t)
	h.Call("p0", apitest.Attic(1), apitest.Attic(2), apitest.Attic(3))
	version := h.do(http.MethodGet, "/v1/calls.csv", "").Header().Get("Crest-Calls-Version")
	if listed := decode[struct{ Version uint64 }](t, h.get("/v1/calls")).Version; fmt.Sprint(listed) != version {
		t.Errorf("the list is at %d, and the file at %s", listed, version)
	}
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/C-p0-2", `{"state": "closed"}`)
	h.Call("p0", apitest.Attic(4))
	for query, want := range map[string]string{"": "C-p0-2,closed", "&state=open": "C-p0-2,gone"} {
		if got := h.get("/v1/calls.csv?since=" + version + query); strings.Count(got, "\n") != 3 || !strings.Contains(got, want) || !strings.Contains(got, "C-p0-4,open") {
			t.Errorf("%s gives %s", query, got)
		}
	}
}

func TestTriageRefusesWhatItWouldMisread(t *testing.T) {
	h := newHub(t)
	h.Call("p0", apitest.Attic(1))
	for _, query := range []string{"q=%3F%21", "q=" + strings.Repeat("a", 201), "kind=fier", "event=142x", "since=-1", "since=1&after=zz", "order=worst"} {
		if w := h.do(http.MethodGet, "/v1/calls?"+query, ""); w.Code != http.StatusBadRequest {
			t.Errorf("%s gives %d", query, w.Code)
		}
	}
	for _, body := range []string{
		`{"state": "closed"}`, `{"state": "closed", "calls": [{"id": "C-p0-1"}]}`, `{"calls": [{"id": "C-p0-1", "seen": 1}]}`,
		`{"state": "closed", "calls": [{"id": "C-p0-1", "seen": 1}, {"id": "C-p0-1", "seen": 1}]}`,
		`{"owner": "` + strings.Repeat("a", 101) + `", "calls": [{"id": "C-p0-1", "seen": 1}]}`,
	} {
		if w := h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls", body); w.Code != http.StatusBadRequest {
			t.Errorf("%s gives %d", body, w.Code)
		}
	}
}

func TestTriageTellsAViewerNothingThatRedactionHides(t *testing.T) {
	h, misread := newHub(t), apitest.Attic(1)
	misread.Plight.People = 4512
	h.Call("p0", misread)
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/C-p0-1", `{"owner": "Boat on 504-555-0199"}`)
	for _, secret := range []string{"4512", "0199"} {
		if seen := h.getAs(apitest.ViewerToken, "/v1/calls?order=urgent"); strings.Contains(seen, secret) || !strings.Contains(seen, "Boat on") {
			t.Errorf("a viewer gets %s", seen)
		}
	}
	if w := h.as(apitest.ViewerToken, http.MethodGet, "/v1/calls?q=4512", ""); w.Code != http.StatusForbidden {
		t.Errorf("a viewer's search gives %d", w.Code)
	}
}

func TestACallsPhotosComeOneByOneOrNameWhoIsMissing(t *testing.T) {
	h := newHub(t)
	h.Call("p0", apitest.Attic(1))
	h.Call("p1", apitest.Attic(2))
	type page struct {
		Photos  []struct{ Seq int }
		Missing []string
		Next    string
	}
	for path, want := range map[string]string{"C-p0-1/photos": "{[{1}] [] 1}", "C-p0-1/photos?after=1": "{[{1}] [] }", "C-p1-2/photos": "{[] [p1] }"} {
		if got := fmt.Sprint(decode[page](t, h.get("/v1/calls/"+path))); got != want {
			t.Errorf("%s gives %s", path, got)
		}
	}
}
