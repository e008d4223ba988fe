package outage

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/operation"
)

func TestAnAnswerThatNobodyHasReadOutlastsASwitch(t *testing.T) {
	r := start(t, plan{})
	var hers struct{ Code string }
	r.must(json.Unmarshal(r.post(far, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`)), &hers))
	r.wantText("/v1/calls", "30 Ash Street")
	r.settled()
	r.decideOnce("C-p2-1", `{"state": "closed", "answer": "Climb to the roof", "by": "Sector 4"}`)
	r.settled()
	r.crest("operation", "start", "second")
	r.awaitFollowing()
	r.settled()
	_, body := exchange(http.MethodGet, r.layout.Cloudlets[far].URL+"/v1/receipts/"+hers.Code, nil, nil)
	if !strings.Contains(string(body), "Climb to the roof") {
		t.Errorf("her receipt lacks the answer: %s", body)
	}
}

// It shows only if no ranking comes between the first message and the switch.
func TestAClosedPossiblePleaStaysClosedAfterASwitch(t *testing.T) {
	r := start(t, plan{})
	r.settled()
	r.post(near, "application/json", []byte(`{"reporter": "dee", "text": "I feel dizzy at 16 Ash Street"}`))
	r.wantText("/v1/calls?kind=doubtful", "16 Ash Street")
	r.decideOnce("C-p1-1", `{"state": "closed", "by": "Sector 4"}`)
	r.crest("operation", "start", "second")
	r.awaitFollowing()
	r.settled()
	r.post(near, "application/json", []byte(`{"reporter": "dee", "text": "We are trapped at 90 Oak Avenue and my son is not breathing"}`))
	r.wantText("/v1/calls", "90 Oak Avenue")
	r.settled()
	open := slices.Concat(get[callsPage](r, "/v1/calls").Calls, get[callsPage](r, "/v1/calls?kind=doubtful").Calls)
	if len(open) != 1 || open[0].Name != "90 Oak Avenue" {
		t.Errorf("not just her new call is open: %+v", open)
	}
}

func TestAPleaOutlastsADrillsPurgeWhileItsDenialWaitsElsewhere(t *testing.T) {
	r := start(t, plan{})
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()
	r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`))
	r.wantText("/v1/calls", "30 Ash Street")
	heal := cut(r, far)
	r.post(far, "application/json", []byte(`{"reporter": "ana", "text": "This is not a drill"}`))
	r.without(far)
	r.crest("operation", "start", "storm", "--wait", "0s")
	r.refuses("someone at p2 may have said", "operation", "purge", "spring")
	heal()
	r.until("the purge is taken", func() bool {
		status, _ := r.request(http.MethodPost, "/v1/operations/spring/purge", `{"by": "Sector 4"}`)
		return status == http.StatusOK
	})
	r.until("the purge has reached every node", func() bool {
		return len(get[struct{ Operations []operation.Listed }](r, "/v1/operations").Operations[1].Unreached) == 0
	})
	r.wantText("/v1/calls", "30 Ash Street")
}

func TestADrillIsPurgedOnceACloudletThatIsGoneHasBeenRetired(t *testing.T) {
	r := start(t, plan{})
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()
	cut(r, far)
	r.crest("operation", "start", "storm", "--wait", "0s")
	r.wantText("/v1/status", `"operation":"storm"`)
	r.crest("retire", "p2")
	r.until("the purge is taken", func() bool {
		status, _ := r.request(http.MethodPost, "/v1/operations/spring/purge", `{"by": "Sector 4"}`)
		return status == http.StatusOK
	})
}
