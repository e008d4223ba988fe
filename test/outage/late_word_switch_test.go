package outage

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestAWordThatWaitsAcrossASwitchReopensItsCallAtAnotherCloudlet(t *testing.T) {
	r := start(t, plan{})
	var hers struct{ Code string }
	r.must(json.Unmarshal(r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`)), &hers))
	r.post(near, "application/json", []byte(`{"reporter": "ben", "text": "We are trapped at 40 Oak Avenue"}`))
	r.post(near, "application/json", []byte(`{"reporter": "ben", "text": "It is the blue house"}`))
	r.wantCalls(map[string]call.State{"C-p1-1": call.Open, "C-p1-2": call.Open})
	r.wantText("/v1/calls/C-p1-2", "blue house")
	heal := cut(r, far)
	r.call(report.Report{Reporter: "ana", Text: "The gate code is 4417"})
	r.decide("C-p1-1", call.Closed)
	r.decide("C-p1-2", call.Closed)
	r.without(far)
	r.crest("operation", "start", "second", "--wait", "0s")
	heal()
	r.wantText("/v1/calls", "30 Ash Street")
	rows := get[callsPage](r, "/v1/calls?state=all").Calls
	if len(rows) != 1 || rows[0].State != call.Open {
		t.Fatalf("the next operation has %+v", rows)
	}
	r.wantText("/v1/calls/"+rows[0].ID, "4417")
	r.decideOnce(rows[0].ID, `{"answer": "A boat is on its way", "by": "Sector 4"}`)
	r.until("her call's receipt has the answer", func() bool {
		_, body := exchange(http.MethodGet, r.layout.Cloudlets[near].URL+"/v1/receipts/"+hers.Code, nil, nil)
		return strings.Contains(string(body), "A boat is on its way")
	})
}
