package outage

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

func TestAVictimWhoSaysThatItIsNoDrillComesFirstAndIsCarried(t *testing.T) {
	for _, isAway := range []bool{false, true} {
		t.Run(fmt.Sprint("away: ", isAway), func(t *testing.T) {
			r := start(t, plan{})
			r.crest("operation", "start", "spring", "--drill")
			r.awaitFollowing()
			r.wantCalls(map[string]call.State{r.call(report.Report{Reporter: "actor", Text: "My baby is not breathing, 40 Oak Avenue", Danger: true}): call.Open})
			heal := func() {}
			if isAway {
				heal = cut(r, far)
			}
			form := url.Values{"text": {"I fell"}, "where": {"12 Elm Street"}, "real": {"on"}}
			header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
			if status, receipt := exchange(http.MethodPost, r.layout.Cloudlets[far].URL+"/send", header, []byte(form.Encode())); status != http.StatusCreated || !strings.Contains(string(receipt), "marked as real") {
				t.Fatalf("the form says %d: %s", status, receipt)
			}
			if !isAway {
				r.wantText("/v1/calls", "12 Elm Street")
				if rows := get[callsPage](r, "/v1/calls?order=urgent").Calls; rows[0].ID != "C-p2-2" || !rows[0].Real || rows[1].Real {
					t.Fatalf("the drill lists %+v", rows)
				}
			}
			r.crest("operation", "start", "storm", "--wait", "0s")
			heal()
			r.awaitFollowing()
			r.crest("operation", "purge", "spring")
			r.wantCalls(map[string]call.State{"C-p2-2": call.Open})
			if row := get[callsPage](r, "/v1/calls").Calls[0]; row.Name != "12 Elm Street" || row.Urgency > 100 {
				t.Errorf("the storm has %+v", row)
			}
		})
	}
}

func TestSayingThatItIsNoDrillReachesACallAtAnotherCloudletAfterTheSwitch(t *testing.T) {
	r := start(t, plan{})
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()
	r.post(near, "application/json", []byte(`{"reporter": "actor", "text": "My baby is not breathing, 40 Oak Avenue"}`))
	r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`))
	r.wantText("/v1/calls", "40 Oak Avenue")
	r.wantText("/v1/calls", "30 Ash Street")
	heal := cut(r, far)
	r.call(report.Report{Reporter: "ana", Text: report.NoDrill})
	r.crest("operation", "start", "storm", "--wait", "0s")
	heal()
	r.awaitFollowing()
	r.wantText("/v1/calls", "30 Ash Street")
	r.crest("operation", "purge", "spring")
	r.crest("operation", "start", "second storm", "--carry")
	r.wantText("/v1/calls", "30 Ash Street")
	for _, row := range get[callsPage](r, "/v1/calls").Calls {
		if row.Reporter != "ana" || row.State != call.Open || row.Urgency > 100 {
			t.Errorf("the storm has %+v", row)
		}
	}
}

func TestACallerWhoIsFetchedFromADrillGetsHerAnswer(t *testing.T) {
	const answer = "Go to the roof now"
	r := start(t, plan{})
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()
	var actors, hers struct{ Code string }
	r.must(json.Unmarshal(r.post(near, "application/json", []byte(`{"reporter": "actor", "text": "We are trapped at 40 Oak Avenue"}`)), &actors))
	r.must(json.Unmarshal(r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`)), &hers))
	r.wantText("/v1/calls", "30 Ash Street")
	heal := cut(r, far)
	r.call(report.Report{Reporter: "ana", Text: report.NoDrill})
	r.crest("operation", "start", "storm", "--wait", "0s")
	heal()
	r.awaitFollowing()
	r.wantText("/v1/calls", "30 Ash Street")
	r.decideOnce("C-p1-2", fmt.Sprintf(`{"answer": %q, "by": "Sector 4"}`, answer))
	receipt := func(code string) (int, []byte) {
		return exchange(http.MethodGet, r.layout.Cloudlets[near].URL+"/v1/receipts/"+code, nil, nil)
	}
	isAnswered := func() bool { _, body := receipt(hers.Code); return strings.Contains(string(body), answer) }
	r.until("her receipt shows the answer", isAnswered)
	if status, body := receipt(actors.Code); status != http.StatusNotFound {
		t.Errorf("the actor's receipt gives %d: %s", status, body)
	}
	r.crest("operation", "purge", "spring")
	r.until("the purge has reached every node", func() bool {
		return len(get[struct{ Operations []operation.Listed }](r, "/v1/operations").Operations[1].Unreached) == 0
	})
	if !isAnswered() {
		t.Fatal("the purge has deleted her report at its cloudlet")
	}
	cut(r, near)
	site := r.deskAt(near)
	awaitAt(site, "/calls/C-p1-2", "her call", func(row calls.Row) bool { return row.Name == "30 Ash Street" })
	site.decide("C-p1-2", `{"state": "acknowledged", "owner": "Boat 3", "by": "Shelter"}`)
	awaitAt(site, "/calls/C-p1-2", "her boat", func(row calls.Row) bool { return row.Owner == "Boat 3" })
}

func TestAPleaAndItsNoDrillThatWaitAtTwoCloudletsMeetAfterTheDrill(t *testing.T) {
	r := start(t, plan{})
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()
	healNear, healFar := cut(r, near), cut(r, far)
	r.post(near, "application/json", []byte(`{"reporter": "actor", "text": "We are trapped at 40 Oak Avenue"}`))
	r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`))
	r.call(report.Report{Reporter: "ana", Text: report.NoDrill})
	r.crest("operation", "start", "storm", "--wait", "0s")
	healNear()
	r.until("her first cloudlet follows", func() bool { return !r.formSaysDrill(near) })
	healFar()
	r.wantText("/v1/calls", "30 Ash Street")
	for _, row := range get[callsPage](r, "/v1/calls").Calls {
		if row.Reporter != "ana" {
			t.Errorf("the storm has %+v", row)
		}
	}
}

// Ana says that it is no drill only after her site's staff have given her and an actor a team.
func TestASitesDecisionOnAnActorAndAVictimOutlastsTheDrill(t *testing.T) {
	r := start(t, plan{})
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()
	heal, site := cut(r, far), r.deskAt(far)
	actor := r.call(report.Report{Reporter: "actor", Text: "We are trapped at 40 Oak Avenue"})
	ana := r.call(report.Report{Reporter: "ana", Text: "We are trapped at 30 Ash Street"})
	site.shows(actor, call.Open)
	site.shows(ana, call.Open)
	both := fmt.Sprintf(`{"calls": [{"id": %q, "seen": 1}, {"id": %q, "seen": 1}], "state": "acknowledged", "owner": "Boat 3", "by": "Shelter"}`, actor, ana)
	if status, answer := site.request(http.MethodPost, "/calls", both); status != http.StatusOK {
		t.Fatalf("the site says %d: %s", status, answer)
	}
	r.call(report.Report{Reporter: "ana", Text: report.NoDrill})
	r.crest("operation", "start", "storm", "--wait", "0s")
	heal()
	r.wantText("/v1/calls/"+ana, "Boat 3")
	for _, row := range get[callsPage](r, "/v1/calls").Calls {
		if row.Reporter != "ana" {
			t.Errorf("the storm has %+v", row)
		}
	}
}
