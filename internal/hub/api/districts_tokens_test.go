package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/hub/access"
	"crest/internal/hub/api/apitest"
)

// loadBands loads districts from south to north, by their properties.
func (h *hub) loadBands(properties ...string) (int, string) {
	var features []string
	for i, own := range properties {
		features = append(features, fmt.Sprintf(
			`{"type": "Feature", "properties": {%s}, "geometry": {"type": "Polygon", "coordinates": [[[-91, %[2]d], [-89, %[2]d], [-89, %[3]d], [-91, %[3]d]]]}}`, own, 29+i, 30+i))
	}
	w := h.do(http.MethodPut, "/v1/rules/districts", `{"type": "FeatureCollection", "features": [`+strings.Join(features, ",")+`]}`)
	return w.Code, w.Body.String()
}

func TestDistrictsThatWouldBlindATokenAreRefused(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	h.loadBands(`"name": "St Bernard"`, `"name": "Orleans"`)
	h.newToken(`{"name": "Parish EOC", "role": "commander", "districts": ["st-bernard"]}`)
	h.do(http.MethodPost, "/v1/webhooks", `{"url": "https://dispatch.example", "name": "Parish dispatch", "districts": ["st-bernard"]}`)
	for _, bands := range [][]string{
		{`"name": "Saint Bernard"`, `"name": "Orleans"`},
		{`"name": "St Bernard", "id": "Orleans"`, `"name": "Orleans", "id": "st-bernard"`},
	} {
		if status, said := h.loadBands(bands...); status != http.StatusConflict || !strings.Contains(said, "Parish EOC") || !strings.Contains(said, "Parish dispatch") {
			t.Errorf("%v gave %d %s", bands, status, said)
		}
	}
	if status, said := h.loadBands(`"name": "Saint Bernard", "id": "st-bernard"`, `"name": "New Orleans"`); status != http.StatusOK {
		t.Errorf("new names that blind nobody gave %d %s", status, said)
	}
	h.do(http.MethodDelete, "/v1/tokens/Parish%20EOC", "")
	h.do(http.MethodDelete, "/v1/webhooks/Parish%20dispatch", "")
	if status, said := h.loadBands(`"name": "Saint Bernard"`); status != http.StatusOK {
		t.Errorf("without the tokens, it gave %d %s", status, said)
	}
}

func TestATokenThatIsBlindAlreadyIsNotShownACalmDistrict(t *testing.T) {
	h := twoDistricts(t)
	holder := access.Holder{Name: "Parish EOC", Role: access.Commander, Districts: access.Districts{"former"}}
	if err := h.ledger.CreateToken(holder, access.Hash("blind"), access.Act{By: "admin"}); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, h.as("blind", http.MethodGet, "/v1/calls", ""), http.StatusForbidden, "no such district")
	if status := h.get("/v1/status"); !strings.Contains(status, "token-blind") || !strings.Contains(status, "Parish EOC") {
		t.Error("the status has no such trouble")
	}
}
