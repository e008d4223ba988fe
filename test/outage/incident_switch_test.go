package outage

import (
	"slices"
	"testing"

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

func TestAMergedIncidentStaysOneWithItsTeamsAcrossASwitch(t *testing.T) {
	r := start(t, plan{})
	r.tell(near, market, 6)
	r.tell(far, depot, 6)
	ids, teams := r.ranked(market, depot), incident.Charges{{Owner: "Engine 5", Ticket: "TK1"}, {Owner: "Boat 2", Ticket: "TK2"}}
	for i, team := range teams {
		r.decideOnceAt("/v1/incidents/"+ids[i], `{"status": "assigned", "owner": "`+team.Owner+`", "ticket": "`+team.Ticket+`", "by": "Sector 4"}`)
	}
	r.rule("merge", ids[0], ids[1])
	r.until("the merge is announced", func() bool { return len(r.announced(ranking.Merge)) > 0 })
	wantOne := func(when string) {
		r.until("there is one incident "+when, func() bool {
			return len(get[struct{ Incidents []incident.Incident }](r, "/v1/incidents").Incidents) == 1
		})
		for _, id := range ids {
			r.wantText("/v1/incidents/"+id, "Boat 2")
			in := get[incident.Incident](r, "/v1/incidents/"+id)
			words := slices.DeleteFunc(slices.Clone(in.History), func(s incident.Step) bool { return s.By != "Sector 4" })
			if len(in.Charges) != 2 || !slices.Contains(in.Charges, teams[0]) || !slices.Contains(in.Charges, teams[1]) || len(words) != 2 {
				t.Fatalf("%s, %s is %+v", when, id, in)
			}
		}
	}
	for _, name := range []string{"second", "third"} {
		r.crest("operation", "start", name, "--carry")
		wantOne("in the " + name + " operation")
	}
	r.awaitFollowing()
	r.tell(near, market, 6)
	r.tell(far, depot, 6)
	r.until("both are ranked as one", func() bool {
		events := get[ranking.Ranking](r, "/v1/rankings/latest").Events
		return len(events) == 1 && events[0].Reporters == 12 && slices.Contains(ids, events[0].ID)
	})
	wantOne("once it is reported again")
}
