package api_test

import (
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
)

func TestAViewerReadsNoPersonsNameInAnEvent(t *testing.T) {
	const name, title = "Maria Lopez", "Person missing at Maria Lopez"
	made := apitest.New(t, 2)
	h, e := serveHub(t, made), made.Next(0, 0)
	for i := range e.Ranking.Events {
		e.Ranking.Events[i].Title, e.Ranking.Events[i].Names = title, []string{name}
	}
	e.Ranking.Unresolved = []ranking.Unresolved{{Guard: "G-1", Name: name}}
	made.Publish(e)
	made.PublishLate(-2, 26, title)
	for _, path := range strings.Fields("rankings/latest rankings/latest.csv rankings/latest.geojson rankings/latest.cap events/E-1 events/E-26 events late search?q=Lopez") {
		if !strings.Contains(h.getAs(apitest.CommanderToken, "/v1/"+path), name) {
			t.Errorf("%s hides the name from a commander", path)
		}
		if strings.Contains(h.getAs(apitest.ViewerToken, "/v1/"+path), "Maria") {
			t.Errorf("%s shows the name to a viewer", path)
		}
	}
}
