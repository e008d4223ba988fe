package outage

import (
	"net/http"
	"strings"
	"testing"
)

func TestACloudletsOwnBoardHidesWhatACommanderHasHidden(t *testing.T) {
	r := start(t, plan{})
	r.show(far, market, 1)
	r.tell(far, market, 5)
	id, d := r.ranked(market)[0], r.deskAt(far)
	shows := func(want bool) published {
		return awaitAt(d, "/ranking", "the photos as the hubs do", func(p published) bool {
			return p.at(market).ID == id && len(p.at(market).Photos) > 0 == want
		})
	}
	own, hubs := shows(true).at(market).Photos[0].URL, r.wantShown(id, market).Photos[0].URL
	r.request(http.MethodPost, hubs+"/hide", "{}")
	shows(false)
	if status, _ := d.request(http.MethodGet, own[strings.Index(own, "/photos/"):], ""); status != http.StatusNotFound {
		t.Errorf("its own preview gets %d", status)
	}
	r.request(http.MethodPost, hubs+"/unhide", "{}")
	shows(true)
}
