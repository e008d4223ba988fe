package outage

import (
	"os"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

func TestACallersAddressArrivesAfterTheirCloudletHasLostItsDisk(t *testing.T) {
	r, plea := start(t, plan{}), household(0, attic)
	r.lost = true
	id := r.call(plea)
	r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == 1 })
	r.settled()
	heal := kill(r, far)
	r.must(os.RemoveAll(r.layout.Cloudlets[far].Dir))
	heal()
	r.await("the loss is noticed", func(p published) bool { return len(p.Missing) == 1 && p.Missing[0].Reason == ranking.DataLost })
	r.crest("accept-loss", r.layout.Cloudlets[far].ID)
	r.settled()
	r.call(report.Report{ID: "later", Reporter: plea.Reporter, Text: "It is 45 Elm Avenue", Contact: "555 0101"})
	r.call(household(1, attic))
	r.callsUntil("a later call has come", func(p callsPage) bool { return len(p.Calls) >= 2 })
	r.until("the row has the address and the contact", func() bool {
		row := get[calls.Row](r, "/v1/calls/"+id)
		return row.Contact == "555 0101" && row.Name == "45 Elm Avenue"
	})
}
