package api_test

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

func TestACarriedCallWithoutAPositionStaysAtTheCloudletThatTookIt(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	around := func(cloudlet string) string {
		const box = `{"type": "Feature", "id": %q, "geometry": {"type": "Polygon", "coordinates": [[[%[4]g, %[2]g], [%[5]g, %[2]g], [%[5]g, %[3]g], [%[4]g, %[3]g]]]}}`
		lat, lon := h.ledger.FirstRules().Site(cloudlet).Degrees()
		return fmt.Sprintf(box, "at-"+cloudlet, lat-0.001, lat+0.001, lon-0.001, lon+0.001)
	}
	h.do(http.MethodPut, "/v1/rules/districts", fmt.Sprintf(`{"type": "FeatureCollection", "features": [%s, %s]}`, around("p0"), around("p1")))
	direct, carried := apitest.Attic(1), apitest.Attic(2)
	direct.Where, carried.Where = call.Where{}, call.Where{}
	carried.Origin.Producer, carried.Origin.Counter = "p0", 2
	h.Call("p0", direct)
	h.Call("p1", carried)

	_, rest, _ := strings.Cut(h.get("/v1/calls.cot"), "<point ")
	if point, _, _ := strings.Cut(rest, ">"); strings.Count(rest, point) != 2 {
		t.Errorf("the two calls are not on one point: %s", rest)
	}
	for path, want := range map[string]string{"/v1/calls/C-p1-2": `"carried_from":"p0"`, "/v1/calls.geojson": `"carried_from":"p0"`} {
		if got := h.getAs(apitest.ViewerToken, path); !strings.Contains(got, want) {
			t.Errorf("%s does not say where the call was made: %s", path, got)
		}
	}
	file, err := csv.NewReader(strings.NewReader(h.getAs(apitest.ViewerToken, "/v1/calls.csv"))).ReadAll()
	isCarried := func(row []string) bool {
		return row[0] == "C-p1-2" && row[slices.Index(file[0], "carried_from")] == "p0"
	}
	if err != nil || !slices.ContainsFunc(file, isCarried) {
		t.Errorf("the file does not say where the call was made: %q, %v", file, err)
	}
	for cloudlet, want := range map[string]int{"p0": http.StatusOK, "p1": http.StatusForbidden} {
		token := h.newToken(fmt.Sprintf(`{"name": %q, "role": "commander", "districts": ["at-%[1]s"]}`, cloudlet))
		if w := h.as(token, http.MethodPost, "/v1/calls/C-p1-2", `{"state": "acknowledged"}`); w.Code != want {
			t.Errorf("the commander at %s gets %d %s", cloudlet, w.Code, w.Body)
		}
	}
}
