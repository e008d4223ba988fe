package outage

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// One drill shows three bugs, which spares two clusters. TestAnAnswerThatNobodyHasReadOutlastsASwitch has Dee's case without a drill,
// and TestASitesDecisionOnAnActorAndAVictimOutlastsTheDrill has Ana's with her denial before the switch.
func TestADrillMistakesNoActorAndCostsNoRealCallerAnything(t *testing.T) {
	r := start(t, plan{})
	write := func(reporter, text string) []byte {
		return r.post(near, "application/json", []byte(`{"reporter": "`+reporter+`", "text": "`+text+`"}`))
	}
	r.settled()
	write("early", "16 Ash Street")
	r.settled()
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()

	isReal := func(actor, row string) bool {
		write(actor, "We are trapped, says "+actor)
		r.wantText("/v1/calls/"+row, "says "+actor)
		return get[calls.Row](r, "/v1/calls/"+row).Real
	}
	if isReal("other", "C-p1-2") {
		t.Fatal("any actor is real")
	}
	knownbug.Sometimes(t, "early-address-makes-an-actor-real", errorIf(isReal("early", "C-p1-3"), "the actor's call is real"))

	var dees struct{ Code string }
	r.must(json.Unmarshal(write("dee", "We are trapped at 90 Oak Avenue. This is not a drill"), &dees))
	r.wantText("/v1/calls", "90 Oak Avenue")
	r.decideOnce("C-p1-4", `{"state": "closed", "answer": "Climb to the roof", "by": "Sector 4"}`)
	hasAnswer := func() bool {
		_, body := exchange(http.MethodGet, r.layout.Cloudlets[near].URL+"/v1/receipts/"+dees.Code, nil, nil)
		return strings.Contains(string(body), "Climb to the roof")
	}
	r.until("Dee's receipt has the answer", hasAnswer)

	heal, site := cut(r, far), r.deskAt(far)
	ana := r.call(report.Report{Reporter: "ana", Text: "We are trapped at 30 Ash Street"})
	site.shows(ana, call.Open)
	site.decide(ana, `{"state": "acknowledged", "owner": "Boat 3", "by": "Shelter"}`)
	r.crest("operation", "start", "storm", "--wait", "0s")
	heal()
	r.awaitFollowing()
	r.settled()
	knownbug.Sometimes(t, "real-answer-ends-with-the-drill", errorIf(!hasAnswer(), "Dee's receipt lacks the answer"))

	r.call(report.Report{Reporter: "ana", Text: report.NoDrill})
	r.wantText("/v1/calls/"+ana, "30 Ash Street")
	r.settled()
	knownbug.Sometimes(t, "late-denial-loses-its-decisions", errorIf(get[calls.Row](r, "/v1/calls/"+ana).Owner == "", "Ana's row has no team"))
}
