package api_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
	lt "crest/internal/hub/ledger/ledgertest"
)

func TestAnIncidentWithoutAPositionFollowsItsCloudletsOutOfADistrictThatShrinks(t *testing.T) {
	// All the cloudlets of "ours" come to lie in "shore". The strip that is left gets the given ID.
	follows := func(strip string) bool {
		h := twoDistricts(t)
		e := lt.Next(h.ledger, lt.Epoch+3, "Fire at ours School")
		e.Ranking.Events[0].District, e.Ranking.Events[0].Location = "ours", nil
		h.Publish(e)
		w := h.do(http.MethodPut, "/v1/rules/districts", fmt.Sprintf(`{"type": "FeatureCollection", "features": [
			{"type": "Feature", "id": %q, "geometry": {"type": "Polygon", "coordinates": [[[-91, 29.9], [-89, 29.9], [-89, 30], [-91, 30]]]}},
			{"type": "Feature", "id": "shore", "geometry": {"type": "Polygon", "coordinates": [[[-91, 29], [-89, 29], [-89, 29.9], [-91, 29.9]]]}}]}`, strip))
		if w.Code >= http.StatusMultipleChoices {
			t.Fatalf("the borders get %s", w.Body)
		}
		h.Publish(lt.Next(h.ledger, lt.Epoch+9))
		return strings.Contains(h.get("/v1/incidents?district=shore"), `"E-1"`)
	}
	if !follows("inland") {
		t.Fatal("the incident stays in a district that is gone")
	}
	var wrong error
	if !follows("ours") {
		wrong = errors.New("the district that has all its cloudlets lacks the incident")
	}
	knownbug.Always(t, "incident-stays-in-shrunk-district", wrong)
}
