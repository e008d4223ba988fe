package outage

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"crest/internal/hub/inquiry"
)

// reportsOf reads every page of an event's reports, and asks again for one that lacks a cloudlet.
func (r *rig) reportsOf(event, token string) (all []inquiry.Report, elsewhere int) {
	var after string
	r.until("the last page has come", func() bool {
		var page inquiry.Page
		_, body := exchange(http.MethodGet, r.layout.Hubs[r.hub].URL+"/v1/events/"+event+"/reports?after="+after, http.Header{"Authorization": {"Bearer " + token}}, nil)
		if json.Unmarshal(body, &page) == nil && page.Complete {
			all, elsewhere, after = append(all, page.Reports...), elsewhere+page.Elsewhere, page.Next
		}
		return page.Complete && after == ""
	})
	return all, elsewhere
}

func TestADistrictsTokenGetsNoReportFromAcrossItsBorder(t *testing.T) {
	r := start(t, plan{districts: halves(market.lat + 0.0008)})
	r.tell(near, market, 12)
	r.tell(far, scene{market.text, market.lat + 0.0015, market.lon}, 3)
	event := r.ranked(market)[0]
	var south struct{ Token string }
	_, made := r.request(http.MethodPost, "/v1/tokens", `{"name": "south", "role": "commander", "districts": ["south"]}`)
	r.must(json.Unmarshal(made, &south))
	all, _ := r.reportsOf(event, r.layout.Token)
	if own, elsewhere := r.reportsOf(event, south.Token); len(all) != 15 || len(own) != 12 || elsewhere != 3 {
		t.Errorf("of %d reports it gets %d, and hears of %d", len(all), len(own), elsewhere)
	}
}

func TestAReportThatIsTooLongForItsLinkComesShortened(t *testing.T) {
	r := start(t, plan{epoch: "3s", slowKbps: 20})
	r.tell(near, market, 5)
	r.tell(far, scene{strings.Repeat("we have been up since early this morning and so have all of them. ", 28) + market.text, market.lat, market.lon}, 1)
	if all, _ := r.reportsOf(r.ranked(market)[0], r.layout.Token); len(all) != 6 {
		t.Errorf("the page has %d of 6 reports", len(all))
	}
}
