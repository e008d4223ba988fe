package outage

import (
	"net/http"
	"os"
	"testing"

	"crest/internal/hub/calls"
)

func TestTheDecisionsOfARemovedHubComeHome(t *testing.T) {
	r := start(t, plan{hubs: 3})
	alone := desk{r, r.layout.Hubs[2]}
	id := r.call(household(0, attic))
	r.settled()
	awaitAt(alone, "/calls/"+id, id, func(calls.Row) bool { return true })

	// The two sides run in turn, so that neither hears the other.
	r.kill(r.nodes.Hubs[0])
	r.kill(r.nodes.Hubs[1])
	awaitAt(alone, "/calls/"+id, "a row of its own", func(row struct{ Provisional bool }) bool { return row.Provisional })
	alone.decide(id, `{"state": "acknowledged", "owner": "Boat 3"}`)
	awaitAt(alone, "/calls/"+id, "its decision", func(row calls.Row) bool { return row.Owner == "Boat 3" })
	r.kill(r.nodes.Hubs[2])
	r.nodes.Hubs[0].Revive()
	r.nodes.Hubs[1].Revive()
	r.tell(near, market, 12)
	r.ranked(market)
	r.settled()

	// A hub on another machine keeps its settings.
	settings, err := os.ReadFile(alone.node.Config)
	r.must(err)
	r.crest("hubs", "remove", alone.node.ID)
	r.must(os.WriteFile(alone.node.Config, settings, 0o600))
	r.nodes.Hubs[2].Revive()
	r.until("the removed hub answers", func() bool {
		status, _ := alone.request(http.MethodGet, "/calls/"+id, "")
		return status != 0
	})
	r.tell(far, library, 9)
	r.ranked(library)
	r.settled()

	r.until("the others have its decision", func() bool { return get[calls.Row](r, "/v1/calls/"+id).Owner == "Boat 3" })
}
