package api_test

import (
	"net/http"
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
)

func TestAPlacesAliasHasLapsedWhileTheGazetteerLacksThePlace(t *testing.T) {
	h := newHub(t)
	for i, name := range []string{"Old Mill", "New Mill", "Old Mill"} {
		if h.do(http.MethodPut, "/v1/rules/places", "name,lat,lon\n"+name+",29,-90\n"); i == 0 {
			h.do(http.MethodPost, "/v1/rulings", `{"action": "add-alias", "name": "Old Mill", "aliases": ["the grinder"]}`)
		}
		if h.Publish(lt.Next(h.ledger, lt.Epoch+3*int64(i+1))); h.ledger.Force().Lapsed[1] != (i == 1) {
			t.Errorf("under gazetteer %d, the lapsed rulings are %v", i, h.ledger.Force().Lapsed)
		}
	}
}
