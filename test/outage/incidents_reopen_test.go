package outage

import (
	"net/http"
	"testing"
)

func TestFewerButNewReportersReopenAClosedIncident(t *testing.T) {
	r := start(t, plan{window: "8"})
	r.settled()
	r.tellAtOnce(near, market, 40)
	closed := r.await("the fire is ranked", func(p published) bool { return p.at(market).Reporters == 40 })
	path := "/v1/incidents/" + closed.at(market).ID
	r.request(http.MethodPost, path, `{"status": "closed"}`)
	for epoch := closed.Epoch; epoch < closed.Epoch+11; {
		r.tell(near, market, 2)
		epoch = r.await("another epoch is ranked", func(p published) bool { return p.Epoch > epoch }).Epoch
	}
	if got := get[struct{ Status string }](r, path); got.Status != "open" {
		t.Errorf("with only new reporters it is %s", got.Status)
	}
}
