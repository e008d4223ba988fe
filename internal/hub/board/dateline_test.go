package board_test

import (
	"net/http"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
)

func TestTheMapShowsNeighboursAcrossTheDateLineSideBySide(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 2)
	e := h.Next(0, 0)
	e.Ranking.Events = e.Ranking.Events[:2]
	for i, lon := range []float64{179.98, -179.98} {
		e.Ranking.Events[i].Location, e.Ranking.Events[i].Area = &ranking.Location{Lat: -16.8, Lon: lon}, nil
	}
	h.Publish(e)
	taveuni := http.NewServeMux()
	taveuni.Handle("/", api.New(h.Options))
	taveuni.HandleFunc("/v1/map", func(w http.ResponseWriter, _ *http.Request) {
		must(w.Write([]byte(`{"cloudlets": [{"name": "p0", "lat": -16.8, "lon": 179.95}, {"name": "p1", "lat": -16.8, "lon": -179.95}], "places": [], "names": {}}`)))
	})
	b := openAt(t, serve(t, taveuni).URL, apitest.CommanderToken)
	// The second event lies east of the first, and the map is close enough to tell them apart.
	b.until("(([west, east], map) => map.left < west.left && west.left + 50 < east.left && east.left < west.left + map.width / 2)(" +
		"[...document.querySelectorAll('.pin.ranked.leaflet-marker-icon')].map((n) => n.getBoundingClientRect()), $('#map').getBoundingClientRect())")
	b.sees(".degrees", "°E", "°W")
	b.screenshot("dateline.png")
}
