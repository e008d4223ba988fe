package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
)

func TestAViewerReadsCrestsOwnTitlesWithoutFullNames(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	h.Publish(h.Next(0, 0))
	type titled struct{ ID, Title string }
	wantTitle := func(id, want string) {
		t.Helper()
		if got := decode[titled](t, h.getAs(apitest.ViewerToken, "/v1/incidents/"+id)).Title; got != want {
			t.Errorf("a viewer reads %q, want %q", got, want)
		}
	}
	for author, shown := range map[string]string{
		"Engineer 2": "Engineer 2", "Rescue Boat 3": "Rescue Boat 3", "sector-7": "sector-7",
		"Maria Lopez": "[name]", "ana.ruiz": "[name]", "Tom Bridge": "[name]", "Maria Lopez 2": "[name]",
	} {
		token := h.newToken(fmt.Sprintf(`{"name": %q, "role": "responder"}`, author))
		filed := h.as(token, http.MethodPost, "/v1/incidents", `{"text": "Levee breach"}`)
		wantTitle(decode[titled](t, filed.Body.String()).ID, "Report from "+shown)
	}
	// No ranking has had this part of a split, and the catalog does not know it.
	h.do(http.MethodPost, "/v1/incidents/E-1", `{"owner": "Boat 3"}`)
	e := h.Next(1, 0)
	e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: e.Ranking.Epoch, Type: ranking.Split, From: []string{"E-1"}, To: []string{"E-1", "E-26"}}}
	h.Publish(e)
	wantTitle("E-26", "E-26")
}
