package api_test

import (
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
