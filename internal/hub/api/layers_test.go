package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/plight"
)

// integrationExchanges are those of the layers and the webhooks.
var integrationExchanges = []exchange{
	{200, "GET /v1/incidents.geojson?status=all&geometry=point", ""}, {200, "GET /v1/fleet.geojson", ""}, {200, "GET /v1/calls.geojson?geometry=point", ""},
	{201, "POST /v1/webhooks", `{"url": "https://cad:secret@dispatch.example/crest", "name": "cad"}`}, {409, "POST /v1/webhooks", `{"url": "https://dispatch.example", "name": "CAD"}`},
	{409, "POST /v1/webhooks", `{"url": "https://cad:secret@dispatch.example/crest", "name": "again"}`},
	{400, "POST /v1/webhooks", `{"url": "ftp://dispatch.example"}`}, {200, "GET /v1/webhooks", ""}, {200, "GET /v1/tokens", ""},
	{200, "DELETE /v1/webhooks/cad", ""}, {404, "DELETE /v1/webhooks/cad", ""},
}

func TestARankingCanBeAllPoints(t *testing.T) {
	h := busyHub(t)
	for _, path := range []string{"/v1/rankings/latest.geojson", "/v1/rankings/5997146.geojson"} {
		mixed, points := h.get(path), h.get(path+"?geometry=point")
		if !strings.Contains(mixed, "Polygon") || strings.Contains(points, "Polygon") || strings.Count(points, `"Point"`) != strings.Count(mixed, `"Point"`)+strings.Count(mixed, `Polygon"`) {
			t.Errorf("%s has these points: %s", path, points)
		}
	}
	for _, path := range []string{"/v1/rankings/latest.geojson?geometry=line", "/v1/rankings/latest.csv?geometry=point", "/v1/fleet.geojson?geometry="} {
		if w := h.do(http.MethodGet, path, ""); w.Code != http.StatusBadRequest {
			t.Errorf("%s gave %d", path, w.Code)
		}
	}
}

func TestAWebhooksSecretsAreShownOnlyOnce(t *testing.T) {
	h := busyHub(t)
	made := h.do(http.MethodPost, "/v1/webhooks", `{"url": "https://cad:hunter2@dispatch.example/crest"}`).Body.String()
	_, secret, _ := strings.Cut(made, "whsec_")
	listed := h.get("/v1/webhooks") + h.get("/v1/tokens") + h.do(http.MethodDelete, "/v1/webhooks/webhook%20dispatch.example", "").Body.String()
	if strings.Contains(listed, secret[:20]) || strings.Contains(listed, "hunter2") || !strings.Contains(listed, "revoked") {
		t.Error(listed)
	}
}

// A hub may lead before its API has had a request.
func TestAWebhookHasNewsBeforeTheAPIIsMade(t *testing.T) {
	made := apitest.New(t, 1)
	grave, mild := apitest.Attic(1), apitest.Attic(2)
	grave.Plight, mild.Plight = plight.Plight{Signs: plight.Trapped}, plight.Plight{}
	mild.Place = "7 Oak Avenue"
	made.Call("p0", grave, mild)
	if err := made.Calls.CatchUp(t.Context(), time.Minute); err != nil {
		t.Fatal(err)
	}
	if news := api.NewPusher(made.Options).NewsFor(access.Holder{Role: access.Feed})(t.Context()); len(news.Items) != 1 || news.Lacking != nil {
		t.Errorf("the news is %v", news)
	}
}
