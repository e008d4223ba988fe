package outage

import (
	"fmt"
	"testing"

	"crest/internal/base/ports"
	"crest/internal/model/call"
	"crest/internal/ops/netem"
)

func TestACloudletWithADeadUplinkIsCountedThroughItsNeighbour(t *testing.T) {
	addresses, err := ports.Free(2)
	if err != nil {
		t.Fatal(err)
	}
	r := start(t, plan{neighbours: fmt.Sprintf(`{"p1": %q, "p2": %q}`, addresses[0], addresses[1])})
	r.settled()
	heal := cut(r, far)
	id := r.call(household(0, attic))
	r.wantCalls(map[string]call.State{id: call.Open})
	r.settled()

	heal()
	cut(r, near) // they change places
	r.settled()
}

func TestCloudletsThatReachDifferentHubsAreAllCounted(t *testing.T) {
	r := start(t, plan{hubs: 3})
	r.settled()
	for cloudlet, links := range r.links {
		links.Set(netem.Shape{Cut: true})
		links[cloudlet].Set(r.shapes[cloudlet])
	}
	id := r.call(household(0, attic))
	r.wantCalls(map[string]call.State{id: call.Open})
	r.settled()
}
