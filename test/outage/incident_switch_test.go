package outage

import (
	"net/http"
	"testing"

	"crest/internal/model/incident"
)

func TestACarriedIncidentKeepsItsTeamAndGetsItsEventBack(t *testing.T) {
	r := start(t, plan{})
	r.tell(near, market, 6)
	r.tell(far, depot, 6)
	ids := r.ranked(market, depot)
	r.request(http.MethodPost, "/v1/incidents/"+ids[0], `{"status": "assigned", "owner": "Engine 4", "note": "Use the north gate", "by": "Sector 4"}`)
	r.settled()
	read := get[incident.Incident](r, "/v1/incidents/"+ids[0]).Version
	for _, name := range []string{"second", "third"} {
		r.crest("operation", "start", name, "--carry")
		r.wantText("/v1/incidents/"+ids[0], "Use the north gate")
		if all := get[struct{ Incidents []incident.Incident }](r, "/v1/incidents").Incidents; len(all) != 1 || all[0].Status != incident.Assigned || all[0].Owner != "Engine 4" || all[0].Version != read {
			t.Fatalf("the %s operation has the incidents %+v", name, all)
		}
	}
	r.awaitFollowing()
	r.tell(near, market, 6)
	if again := r.ranked(market)[0]; again != ids[0] {
		t.Fatalf("%s is back as %s", ids[0], again)
	}
	r.wantText("/v1/incidents/"+ids[0], "Engine 4")
}
