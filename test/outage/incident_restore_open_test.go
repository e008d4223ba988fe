package outage

import (
	"net/http"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

func TestARestoreFromBeforeASwitchBringsItsCarriedIncidentBack(t *testing.T) {
	r := start(t, plan{})
	r.tell(near, market, 6)
	path := "/v1/incidents/" + r.ranked(market)[0]
	r.decideOnceAt(path, `{"status": "assigned", "owner": "Engine 4", "by": "Sector 4"}`)
	restore := r.backUp()
	r.crest("operation", "start", "second", "--carry")
	r.wantText(path, "Engine 4")
	r.awaitFollowing()
	restore()
	r.settled()
	_, body := r.request(http.MethodGet, "/v1/incidents", "")
	knownbug.Always(t, "restore-loses-carried-incidents", errorIf(!strings.Contains(string(body), "Engine 4"), "no incident has the engine"))
}
