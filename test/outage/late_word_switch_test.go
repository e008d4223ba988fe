package outage

import (
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestAWordThatWaitsAcrossASwitchReopensItsCallAtAnotherCloudlet(t *testing.T) {
	r := start(t, plan{})
	r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`))
	r.wantCalls(map[string]call.State{"C-p1-1": call.Open})
	heal := cut(r, far)
	r.call(report.Report{Reporter: "ana", Text: "The gate code is 4417"})
	r.decide("C-p1-1", call.Closed)
	r.without(far)
	r.crest("operation", "start", "second", "--wait", "0s")
	heal()
	r.awaitFollowing()
	r.settled()
	rows := get[callsPage](r, "/v1/calls").Calls
	knownbug.Always(t, "late-word-leaves-call-closed", errorIf(len(rows) == 0, "her word is in no row"))
}
