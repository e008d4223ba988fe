package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestAClosingIsRefusedAfterANoteThatItsAuthorHasNotRead(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	h.Publish(h.Next(0, 0))
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/incidents/E-1", `{"note": "live wire still down"}`)
	for _, action := range []string{"resolve", "mark-false"} {
		wantRefusal(t, h.do(http.MethodPost, "/v1/rulings", `{"action": "`+action+`", "events": ["E-1"], "seen_incident": 1}`), http.StatusConflict, "sector-4 has updated")
	}
	for _, body := range []string{`"events": ["E-1"], "seen_incident": 2`, `"events": ["E-2"], "seen_incident": 0`} {
		if w := h.do(http.MethodPost, "/v1/rulings", `{"action": "resolve", `+body+`}`); w.Code != http.StatusCreated {
			t.Errorf("with %s: %d %s", body, w.Code, w.Body)
		}
	}
}

func TestAClosingIsRefusedIfAMergeBringsInANoteThatItsAuthorHasNotRead(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	h.Publish(h.Next(0, 0))
	h.do(http.MethodPost, "/v1/incidents/E-25", `{"note": "live wire still down"}`)
	h.do(http.MethodPost, "/v1/incidents/E-1", `{"note": "the water is gone"}`)
	h.do(http.MethodPost, "/v1/incidents/E-1", `{"note": "the crew has left"}`)
	h.do(http.MethodPost, "/v1/incidents/E-1", `{"verified": true}`)
	h.do(http.MethodPost, "/v1/rulings", `{"action": "merge", "events": ["E-1", "E-25"]}`)
	resolve := func(version string) *httptest.ResponseRecorder {
		return h.do(http.MethodPost, "/v1/rulings", `{"action": "resolve", "events": ["E-1"], "seen": 1, "seen_incident": `+version+`}`)
	}
	wantRefusal(t, resolve("4"), http.StatusConflict, "E-25 is about to be merged")
	publishMerge(h)
	wantRefusal(t, resolve("6"), http.StatusConflict, "since you read it")
	if w := resolve("7"); w.Code != http.StatusCreated {
		t.Errorf("once it is read: %d %s", w.Code, w.Body)
	}
}

// publishMerge merges E-25 into E-1.
func publishMerge(h *hub) {
	e := h.Next(4, 0)
	e.Ranking.Events, e.State.Catalog.Events = e.Ranking.Events[:24], e.State.Catalog.Events[:24]
	e.State.Catalog.Orders = append(e.State.Catalog.Orders, catalog.Order{Seq: 1, Action: rules.Merge, Events: []catalog.ID{1, 25}})
	e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: e.Ranking.Epoch, Type: ranking.Merge, From: []string{"E-1", "E-25"}, To: []string{"E-1"}}}
	h.Publish(e)
}

func TestAMergeKeepsEachOwnerWithItsTicket(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	h.Publish(h.Next(0, 0))
	h.do(http.MethodPost, "/v1/incidents/E-1", `{"owner": "Engine 4", "ticket": "CAD-77"}`)
	h.do(http.MethodPost, "/v1/incidents/E-25", `{"owner": "Boat 2"}`)
	publishMerge(h)
	want := `"owner":"Engine 4 + Boat 2","ticket":"CAD-77","charges":[{"owner":"Engine 4","ticket":"CAD-77"},{"owner":"Boat 2","ticket":""}]`
	if got := h.get("/v1/incidents/E-1"); !strings.Contains(got, want) {
		t.Errorf("got %s", got)
	}
	if seen := h.getAs(apitest.ViewerToken, "/v1/incidents/E-1"); strings.Contains(seen, "CAD-77") || !strings.Contains(seen, "Engine 4 + Boat 2") {
		t.Errorf("a viewer gets %s", seen)
	}
	h.do(http.MethodPost, "/v1/incidents/E-1", `{"owner": "Boat 2"}`)
	if got := h.get("/v1/incidents/E-1"); !strings.Contains(got, `"owner":"Boat 2","ticket":"CAD-77","pinned"`) {
		t.Errorf("with one owner chosen it is %s", got)
	}
	in, _ := h.Ledger.Incident("E-1")
	h.do(http.MethodPost, "/v1/incidents/E-1", fmt.Sprintf(`{"owner": "Engine 4 + Boat 2", "restores": true, "seen": %d}`, in.Version))
	if got := h.get("/v1/incidents/E-1"); !strings.Contains(got, want) {
		t.Errorf("with that undone it is %s", got)
	}
}
