package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

func TestTheDistrictThatListsACorrectedCallMayDecideOnIt(t *testing.T) {
	const band = `{"type": "Feature", "id": %q, "geometry": {"type": "Polygon", "coordinates": [[[-92, %[2]f], [-88, %[2]f], [-88, %[3]f], [-92, %[3]f]]]}}`
	h := serveHub(t, apitest.New(t, 2))
	first, _ := h.ledger.FixedSites()("p0").Degrees()
	second, _ := h.ledger.FixedSites()("p1").Degrees()
	border := (first + second) / 2
	h.do(http.MethodPut, "/v1/rules/districts", fmt.Sprintf(`{"type": "FeatureCollection", "features": [%s, %s]}`, fmt.Sprintf(band, "south", 28.0, border), fmt.Sprintf(band, "north", border, 31.0)))
	plea, correction := apitest.Attic(1), apitest.Attic(1)
	plea.Where, correction.Where = call.Where{}, call.Where{}
	correction.Key, correction.Corrects, correction.Received = 2, plea.Key, plea.Received.Add(time.Second)
	h.Call("p0", plea)
	h.Call("p1", correction)
	for _, district := range []string{"south", "north"} {
		token := h.newToken(fmt.Sprintf(`{"name": %q, "role": "commander", "districts": [%[1]q]}`, district))
		listed := strings.Contains(h.getAs(token, "/v1/calls"), "C-p0-1")
		if status := h.as(token, http.MethodPost, "/v1/calls/C-p0-1", `{"owner": "Boat 3"}`).Code; listed != (status == http.StatusOK) {
			t.Errorf("for the %s, listed is %t, and a decision gets %d", district, listed, status)
		}
	}
}
