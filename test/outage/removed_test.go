package outage

import (
	"encoding/json"
	"net/http"
	"os"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/ops/cluster"
)

func TestTheDecisionsOfARemovedHubComeHome(t *testing.T) {
	t.Run("it restarts", func(t *testing.T) { removeACutOffHub(t, (*rig).kill, (*cluster.Process).Revive) })
	t.Run("it still works alone", func(t *testing.T) {
		removeACutOffHub(t, func(_ *rig, p *cluster.Process) { p.Pause() }, (*cluster.Process).Resume)
	})
}

func removeACutOffHub(t *testing.T, leave func(*rig, *cluster.Process), comeBack func(*cluster.Process)) {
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
	leave(r, r.nodes.Hubs[2])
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
	comeBack(r.nodes.Hubs[2])
	r.until("the removed hub answers", func() bool {
		status, _ := alone.request(http.MethodGet, "/calls/"+id, "")
		return status != 0
	})
	r.tell(far, library, 9)
	r.ranked(library)
	r.settled()

	r.until("the others have its decision", func() bool { return get[calls.Row](r, "/v1/calls/"+id).Owner == "Boat 3" })
}

func TestAVersionOfACutOffHubClosesNoUnseenMessageAtAnother(t *testing.T) {
	r := start(t, plan{hubs: 3})
	alone := desk{r, r.layout.Hubs[2]}
	id := r.call(household(0, attic))
	var ana struct{ Token string }
	_, made := r.request(http.MethodPost, "/v1/tokens", `{"name": "Ana", "role": "commander"}`)
	r.must(json.Unmarshal(made, &ana))
	r.settled()
	awaitAt(alone, "/calls/"+id, id, func(calls.Row) bool { return true })

	r.kill(r.nodes.Hubs[0])
	r.kill(r.nodes.Hubs[1])
	awaitAt(alone, "/calls/"+id, "a row of its own", func(row struct{ Provisional bool }) bool { return row.Provisional })
	alone.decide(id, `{"state": "acknowledged"}`)
	awaitAt(alone, "/calls/"+id, "its own version 2", func(row calls.Row) bool { return row.Version == 2 })
	r.kill(r.nodes.Hubs[2])
	r.nodes.Hubs[0].Revive()
	r.nodes.Hubs[1].Revive()
	r.tell(near, market, 12)
	r.ranked(market)
	r.call(household(0, "The baby is cold"))
	r.until("the others have another version 2", func() bool { return get[calls.Row](r, "/v1/calls/"+id).Version == 2 })

	const closing = `{"state": "closed", "seen": 2}`
	for _, step := range []struct {
		method string
		want   int
	}{{http.MethodPost, http.StatusConflict}, {http.MethodPost, http.StatusConflict}, {http.MethodGet, http.StatusOK}, {http.MethodPost, http.StatusOK}} {
		if status, reply := exchange(step.method, r.layout.Hubs[0].URL+"/v1/calls/"+id, http.Header{"Authorization": {"Bearer " + ana.Token}}, []byte(closing)); status != step.want {
			t.Fatalf("%s got %d in place of %d: %s", step.method, status, step.want, reply)
		}
	}
}
