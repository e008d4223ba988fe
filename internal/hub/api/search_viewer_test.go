package api_test

import (
	"net/url"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestAViewersSearchGoesByWhatAViewerSees(t *testing.T) {
	made := apitest.New(t, 5)
	made.Publish(made.Next(0, 0))
	h := serveHub(t, made)
	if _, _, err := made.Ledger.Rule(rules.Ruling{Action: rules.AddPlace, Name: "147 Juniper Street", Lat: new(29.71234), Lon: new(-89.51234), By: "ops"}, "", made.Now()); err != nil {
		t.Fatal(err)
	}
	e := made.Next(1, 0)
	e.State.Catalog.Events[0].Kind, e.State.Catalog.Events[0].Shape = "fire", []catalog.Disc{{Centre: geo.FromDegrees(29.71234, -89.51234), RadiusM: 100}}
	made.Publish(e)
	finds := func(token, text string) bool {
		return strings.Contains(h.getAs(token, "/v1/search?q="+url.QueryEscape(text)), `"E-1"`)
	}
	if !finds(apitest.CommanderToken, "147 Juniper Street") || finds(apitest.ViewerToken, "147 Juniper Street") {
		t.Error("only a commander may find an event by its house number")
	}
	if !finds(apitest.ViewerToken, "29.71, -89.51") || !finds(apitest.ViewerToken, "about 29.71, -89.51") || finds(apitest.ViewerToken, "29.31, -89.92") {
		t.Error("the position that a viewer is shown must find the event, and no other")
	}
}
