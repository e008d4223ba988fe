package outage

import (
	"net/http"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// TestSayingThatItIsNoDrillReachesACallAtAnotherCloudletAfterTheSwitch is the same, with her words before the purge.
func TestAPleaOutlastsADrillsPurgeThoughItsDenialComesAfterIt(t *testing.T) {
	r := start(t, plan{})
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()
	r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`))
	r.wantText("/v1/calls", "30 Ash Street")
	r.settled()
	r.crest("operation", "start", "storm")
	r.awaitFollowing()
	r.until("the purge is taken", func() bool {
		status, _ := r.request(http.MethodPost, "/v1/operations/spring/purge", `{"by": "Sector 4"}`)
		return status == http.StatusOK
	})
	r.until("the purge has reached every node", func() bool {
		return len(get[struct{ Operations []operation.Listed }](r, "/v1/operations").Operations[1].Unreached) == 0
	})
	r.call(report.Report{Reporter: "ana", Text: report.NoDrill})
	r.wantText("/v1/calls", `"ana"`)
	r.settled()
	_, rows := r.request(http.MethodGet, "/v1/calls", "")
	knownbug.Sometimes(t, "denial-after-a-purge", errorIf(!strings.Contains(string(rows), "30 Ash Street"), "her plea is in no row"))
}

func TestACallThatASiteHasReopenedOutlastsARestoreAcrossTwoSwitches(t *testing.T) {
	r := start(t, plan{})
	site := r.deskAt(far)
	id := r.call(report.Report{Reporter: "ana", Text: "My baby is not breathing, 30 Ash Street"})
	r.call(report.Report{Reporter: "ana", Text: "We have a dog with us"})
	r.wantText("/v1/calls/"+id, "dog")
	site.shows(id, call.Open)
	r.settled()
	heal := cut(r, far)
	r.decide(id, call.Closed)
	site.decide(id, `{"state": "closed", "by": "Shelter"}`)
	r.crest("operation", "start", "between", "--carry", "--wait", "0s")
	heal()
	r.awaitFollowing()
	r.wantText("/v1/calls?state=all", "30 Ash Street")
	restore := r.backUp()
	site.shows(id, call.Closed)
	site.decide(id, `{"state": "open", "owner": "Boat 3", "by": "Shelter"}`)
	r.wantText("/v1/calls", "Boat 3")
	r.crest("operation", "start", "last", "--carry")
	r.awaitFollowing()
	r.wantText("/v1/calls", "30 Ash Street")
	restore()
	r.awaitFollowing()
	r.settled()
	_, rows := r.request(http.MethodGet, "/v1/calls", "")
	knownbug.Sometimes(t, "restore-loses-a-reopened-call", errorIf(!strings.Contains(string(rows), "not breathing"), "her plea is in no open row"))
}
