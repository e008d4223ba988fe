package api_test

import (
	"net/http"
	"slices"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestAnIncidentKeepsTheTitleKindAndPlaceOfItsHeight(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	type brief struct {
		Title, Kind string
		Location    ranking.Location
	}
	const row = 1 // E-1 has it in every fourth epoch.
	first := h.Next(0, 0)
	flood := first.Ranking.Events[row]
	want := brief{flood.Title, flood.Kind, *flood.Location}
	h.Publish(first)
	check := func(when string) {
		t.Helper()
		if got := decode[brief](t, h.get("/v1/incidents/E-1")); got != want {
			t.Errorf("%s it is %+v, want %+v", when, got, want)
		}
		if shift := decode[struct{ Events []brief }](t, h.get("/v1/events?since=0")); !slices.Contains(shift.Events, want) {
			t.Errorf("%s the briefing lacks it: %+v", when, shift)
		}
	}

	dwindled := h.Next(4, 0)
	last := &dwindled.Ranking.Events[row]
	last.Reporters, last.Title, last.Kind, last.Location = 1, "Road blocked at Elm Street", "road", &ranking.Location{Lat: 30, Lon: -91}
	h.Publish(dwindled)
	check("with one reporter")

	gone := h.Next(8, 0)
	gone.Ranking.Events = gone.Ranking.Events[row+1:]
	h.Publish(gone)
	check("out of the ranking")

	want.Title = "The Pelican flood"
	h.do(http.MethodPost, "/v1/rulings", `{"action": "rename", "events": ["E-1"], "name": "The Pelican flood"}`)
	renamed := h.Next(12, 0)
	renamed.Ranking.Events = renamed.Ranking.Events[row+1:]
	renamed.State.Catalog.Orders = []catalog.Order{{Seq: 1, Action: rules.Rename, Events: []catalog.ID{1}, Title: want.Title}}
	h.Publish(renamed)
	check("renamed")
}
