package outage

import (
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
)

func TestACarriedIncidentKeepsItsTeamAndGetsItsEventBack(t *testing.T) {
	r := start(t, plan{})
	r.tell(near, market, 6)
	r.tell(far, depot, 6)
	ids := r.ranked(market, depot)
	r.decideOnceAt("/v1/incidents/"+ids[0], `{"status": "assigned", "owner": "Engine 4", "note": "Use the north gate", "by": "Sector 4"}`)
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

func TestEachPartOfAMergedIncidentKeepsItsIDAndTheTeamsAcrossASwitch(t *testing.T) {
	r := start(t, plan{})
	r.tell(near, market, 6)
	r.tell(far, depot, 6)
	ids, teams := r.ranked(market, depot), incident.Charges{{Owner: "Engine 5", Ticket: "TK1"}, {Owner: "Boat 2", Ticket: "TK2"}}
	for i, team := range teams {
		r.decideOnceAt("/v1/incidents/"+ids[i], `{"status": "assigned", "owner": "`+team.Owner+`", "ticket": "`+team.Ticket+`", "by": "Sector 4"}`)
	}
	r.rule("merge", ids[0], ids[1])
	r.until("the merge is announced", func() bool { return len(r.announced(ranking.Merge)) > 0 })
	wantTeams := func(when string) {
		for _, id := range ids {
			r.wantText("/v1/incidents/"+id, "Boat 2")
			if in := get[incident.Incident](r, "/v1/incidents/"+id); len(in.Charges) != 2 || !slices.Contains(in.Charges, teams[0]) || !slices.Contains(in.Charges, teams[1]) {
				t.Fatalf("%s, %s is %+v", when, id, in)
			}
		}
	}
	for _, name := range []string{"second", "third"} {
		r.crest("operation", "start", name, "--carry")
		wantTeams("in the " + name + " operation")
	}
	r.awaitFollowing()
	r.tell(near, market, 6)
	r.tell(far, depot, 6)
	if again := r.ranked(market, depot); !slices.Equal(again, ids) {
		t.Fatalf("%v are back as %v", ids, again)
	}
	wantTeams("once it is reported again")
	all := get[struct{ Incidents []incident.Incident }](r, "/v1/incidents").Incidents
	knownbug.Always(t, "merge-ends-at-a-switch", errorIf(len(all) > 1, "the merged incident is two"))
}
