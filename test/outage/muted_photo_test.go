package outage

import (
	"net/http"
	"strings"
	"testing"
)

func TestAMutedSendersPhotoCanBeHidden(t *testing.T) {
	r := start(t, plan{})
	r.send(far, market, "pest", true)
	r.tell(far, market, 5)
	id := r.ranked(market)[0]
	page := r.wantShown(id, market)
	mute := r.rule("mute", "pest")
	if status, reply := r.request(http.MethodPost, page.Photos[0].URL+"/full", "{}"); status != http.StatusNotFound || !strings.Contains(string(reply), "muted") {
		t.Errorf("a request for the muted photo gets %d %s", status, reply)
	}
	if status, reply := r.request(http.MethodPost, page.Photos[0].URL+"/hide", "{}"); status != http.StatusOK {
		t.Fatalf("%d %s", status, reply)
	}
	r.rule("undo", mute)
	if status, _ := r.request(http.MethodGet, page.Photos[0].URL, ""); status != http.StatusNotFound {
		t.Errorf("after the undo, the photo gets %d", status)
	}
}
