package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
)

func TestTheTimelineHasEveryStepAndAViewerNoNoteOrTicket(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	h.Publish(h.Next(0, 0))
	h.Call("p0", apitest.Attic(1))
	h.Publish(h.Next(2, 0))
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/incidents/E-1", `{"status": "assigned", "owner": "=Boat", "ticket": "CAD-77", "note": "Mrs Duval"}`)
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/C-p0-1", `{"ticket": "CAD-77", "note": "Mrs Duval"}`)
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/rulings", `{"action": "resolve", "events": ["E-2"]}`)
	timeline := h.get("/v1/timeline.csv")
	for _, line := range []string{
		",incident,E-1,Flooding around Pelican Bridge,ranked,,,,,,0.0", ",handled,assigned,'=Boat,CAD-77,sector-4,Mrs Duval,12.", ",resolve,closed,,,sector-4,,12.",
		",received,,,,,,0.0", ",handled,open,,CAD-77,sector-4,Mrs Duval,15.0",
	} {
		if !strings.Contains(timeline, line) {
			t.Errorf("it lacks %s:\n%s", line, timeline)
		}
	}
	if open := h.get("/v1/incidents"); strings.Contains(open, `"E-2"`) || !strings.Contains(open, `"total":24`) {
		t.Errorf("the open ones are %s", open)
	}
	for _, path := range []string{"/v1/incidents", "/v1/incidents/E-1", "/v1/calls", "/v1/calls.csv", "/v1/calls/C-p0-1"} {
		if seen := h.getAs(apitest.ViewerToken, path); strings.Contains(seen, "CAD-77") || strings.Contains(seen, "Duval") {
			t.Errorf("%s gives a viewer %s", path, seen)
		}
	}
}

func TestPinsAndRespondersReportsAreListedFirstAndChangeNoRanking(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	engineer := h.newToken(`{"name": "Engineer 2", "role": "responder"}`)
	const breach = `{"id": "1", "text": "Levee breach at 45 Elm Street", "location": {"lat": 29.31789, "lon": -89.92678}}`
	for _, want := range []int{http.StatusCreated, http.StatusOK} { // before any ranking
		if w := h.as(engineer, http.MethodPost, "/v1/incidents", breach); w.Code != want {
			t.Fatalf("%d %s", w.Code, w.Body)
		}
	}
	wantRefusal(t, h.as(engineer, http.MethodPost, "/v1/incidents", `{"id": "1", "text": "Another"}`), http.StatusConflict, "of its own")
	for _, bad := range []string{`{"text": " "}`, `{"text": "x", "location": {"lat": 29}}`, `{"text": "x", "location": {"lat": 290, "lon": 0}}`} {
		wantRefusal(t, h.as(engineer, http.MethodPost, "/v1/incidents", bad), http.StatusBadRequest, `"`)
	}
	e := h.Next(0, 0)
	e.Ranking.Events, e.State.Catalog.Events[24].Called = e.Ranking.Events[:5], "Heron School"
	h.Publish(e)
	before := h.get("/v1/rankings/latest")
	wantRefusal(t, h.do(http.MethodPost, "/v1/incidents/E-25", `{"owner": "Boat"}`), http.StatusNotFound, "pin it")
	wantRefusal(t, h.do(http.MethodPost, "/v1/incidents/E-99", `{"pinned": true}`), http.StatusNotFound, "pin it")
	h.do(http.MethodPost, "/v1/incidents/E-25", `{"pinned": true, "verified": true}`)
	if h.get("/v1/rankings/latest") != before {
		t.Error("the ranking has changed")
	}
	h.Publish(h.Next(1, 0))
	type list struct {
		Incidents []struct {
			Title, Text      string
			Pinned, Verified bool
		}
	}
	if got := fmt.Sprint(decode[list](t, h.get("/v1/incidents?limit=2"))); got != "{[{Flooding around Pelican Park  true true} {Report from Engineer 2 Levee breach at 45 Elm Street true false}]}" {
		t.Errorf("the first are %s", got)
	}
	if seen := h.getAs(apitest.ViewerToken, "/v1/incidents?pinned"); strings.Contains(seen, "45 Elm") || strings.Contains(seen, "29.317") || !strings.Contains(seen, "Levee breach") {
		t.Errorf("a viewer gets %s", seen)
	}
}

func TestWeightsOfARulesFileAreNeverReplacedByOneAction(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	h.Publish(h.Next(0, 0))
	h.do(http.MethodPost, "/v1/weights", `{"weights": "lives-first"}`)
	if status := h.get("/v1/status"); !strings.Contains(status, `"weights":"equal","next_weights":"lives-first"`) {
		t.Errorf("the status is %s", status)
	}
	h.do(http.MethodPut, "/v1/rules/file", strings.Replace(h.get("/v1/rules/file"), "weight: 5", "weight: 9", 1))
	wantRefusal(t, h.do(http.MethodPost, "/v1/weights", `{"weights": "equal"}`), http.StatusConflict, "of its own")
}
