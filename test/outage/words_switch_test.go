package outage

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestWordsThatWereRankedBeforeASwitchJoinTheirCallAfterIt(t *testing.T) {
	r := start(t, plan{})
	heal := cut(r, far)
	r.post(far, "application/json", []byte(`{"reporter": "ana", "text": "My mother is trapped, the water is rising"}`))
	r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "It is the blue house behind the bakery"}`))
	r.post(near, "application/json", []byte(`{"reporter": "bo", "text": "The gate code is 4417"}`))
	r.await("both words are ranked", func(p published) bool {
		return len(p.Producers) > 0 && p.Producers[0].ID == "p1" && p.Producers[0].Cut == 2
	})
	r.crest("operation", "start", "second", "--carry", "--wait", "0s")
	heal()
	r.awaitFollowing()
	r.post(near, "application/json", []byte(`{"reporter": "bo", "text": "We are trapped, please send a boat"}`))
	r.wantText("/v1/calls/C-p2-1", "blue house")
	r.wantText("/v1/calls/C-p1-3", "gate code")
}

func TestAnAnswerToAClosedCallOutlastsASwitchThatItsCloudletMisses(t *testing.T) {
	for _, isDrill := range []bool{false, true} {
		t.Run(fmt.Sprint("in a drill: ", isDrill), func(t *testing.T) { answerAcrossSwitches(t, isDrill) })
	}
}

func answerAcrossSwitches(t *testing.T, isDrill bool) {
	r := start(t, plan{})
	if isDrill {
		r.crest("operation", "start", "spring", "--drill")
		r.awaitFollowing()
	}
	var hers struct{ Code string }
	r.must(json.Unmarshal(r.post(far, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street. This is not a drill"}`)), &hers))
	r.wantText("/v1/calls", "30 Ash Street")
	r.settled()
	heal := cut(r, far)
	r.without(far)
	r.decideOnce("C-p2-1", `{"state": "closed", "answer": "Walk to the school", "by": "Sector 4"}`)
	r.crest("operation", "start", "second", "--wait", "0s")
	r.crest("operation", "start", "third", "--wait", "0s")
	heal()
	r.until("her receipt has the answer", func() bool {
		_, body := exchange(http.MethodGet, r.layout.Cloudlets[far].URL+"/v1/receipts/"+hers.Code, nil, nil)
		return strings.Contains(string(body), "Walk to the school")
	})
	r.awaitFollowing()
	r.settled()
	if rows := get[callsPage](r, "/v1/calls").Calls; len(rows) > 0 {
		t.Fatalf("her closed call is back: %+v", rows)
	}
}
