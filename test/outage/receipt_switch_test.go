package outage

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
)

func TestAReceiptTakesNothingBackAtASwitch(t *testing.T) {
	r := start(t, plan{})
	var hers struct{ Code string }
	r.must(json.Unmarshal(r.post(far, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`)), &hers))
	r.wantText("/v1/calls", "30 Ash Street")
	r.decideOnce("C-p2-1", `{"state": "acknowledged", "answer": "Go to the roof", "by": "Sector 4"}`)
	receipt := func() (status int, tellsAll bool) {
		status, body := exchange(http.MethodGet, r.layout.Cloudlets[far].URL+"/v1/receipts/"+hers.Code, nil, nil)
		text := string(body)
		return status, strings.Contains(text, `"left":true`) && strings.Contains(text, `"seen":true`) && strings.Contains(text, "Go to the roof")
	}
	r.until("her receipt tells all", func() bool { _, tellsAll := receipt(); return tellsAll })
	followed := make(chan struct{})
	looked := make(chan bool)
	go func() {
		for {
			select {
			case <-followed:
				looked <- true
				return
			default:
				if status, tellsAll := receipt(); status == http.StatusNotFound || status == http.StatusOK && !tellsAll {
					<-followed
					looked <- false
					return
				}
			}
		}
	}()
	r.crest("operation", "start", "second", "--carry")
	r.awaitFollowing()
	if close(followed); !<-looked {
		t.Fatal("her receipt has taken something back")
	}
}
