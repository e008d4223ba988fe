package outage

import (
	"net/http"
	"testing"

	"crest/internal/step/feature/featuretest"
)

func TestPossiblePleasAreCountedAcrossACutAndReadOnBothSides(t *testing.T) {
	r, texts := start(t, plan{}), featuretest.Doubtful()
	r.call(household(1, texts[0]))
	r.call(household(2, texts[2]))
	r.callsUntil("both are counted", func(p callsPage) bool { return p.Counts.Doubtful == 2 && len(p.Calls) == 0 })

	heal := cut(r, far)
	r.without(far)
	if p := get[callsPage](r, "/v1/calls?kind=doubtful"); p.Counts.Doubtful != 2 || len(p.Calls) != 2 || p.Calls[0].Text != texts[0] {
		t.Errorf("during the cut the hub has %+v", p)
	}
	d := r.deskAt(far)
	likeliest := awaitAt(d, "/calls?kind=doubtful", "both texts", func(p callsPage) bool { return len(p.Calls) == 2 }).Calls[0]
	if status, reply := d.request(http.MethodPost, "/calls/"+likeliest.ID, `{"state": "acknowledged", "owner": "Boat 3", "by": "staff"}`); status != http.StatusOK {
		t.Fatalf("%d %s", status, reply)
	}

	heal()
	r.callsUntil("the one that staff have taken is among the calls", func(p callsPage) bool {
		return len(p.Calls) == 1 && p.Calls[0].Text == texts[0] && p.Calls[0].Owner == "Boat 3" && p.Counts.Doubtful == 1
	})
	r.until("the other is listed", func() bool {
		p := get[callsPage](r, "/v1/calls?kind=doubtful")
		return len(p.Calls) == 1 && p.Counts.Doubtful == 1 && p.Calls[0].Text == texts[2]
	})
}
