package outage

import (
	"testing"

	"crest/internal/model/report"
)

func TestACarriedCallIsListedUnderItsEventOfTheNextOperation(t *testing.T) {
	r := start(t, plan{})
	r.tell(far, market, 6)
	ended := r.ranked(market)[0]
	r.settled()
	id := r.call(report.Report{
		Reporter: "ana", Text: market.text + ", we are trapped inside", Location: &report.Location{Lat: market.lat, Lon: market.lon, AccuracyM: 20},
	})
	r.wantText("/v1/calls?event="+ended, id)

	r.crest("operation", "start", "second", "--carry", "--wait", "0s")
	r.awaitFollowing()
	r.tell(far, market, 6)
	present := r.ranked(market)[0]
	r.wantText("/v1/calls/"+id, `"event":"`+present+`"`)
	r.wantText("/v1/calls?event="+present, id)
}
