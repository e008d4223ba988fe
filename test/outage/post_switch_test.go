package outage

import (
	"fmt"
	"testing"

	"crest/internal/base/ports"
)

func TestAPostRanksNoEndedDrillOfANeighbourThatHasMissedTheSwitch(t *testing.T) {
	addresses, err := ports.Free(3)
	if err != nil {
		t.Fatal(err)
	}
	r := start(t, plan{neighbours: fmt.Sprintf(`{"p1": %q, "p2": %q}`, addresses[0], addresses[1]), post: addresses[2]})
	r.crest("operation", "start", "spring", "--drill")
	r.awaitFollowing()
	r.tell(far, market, 6)
	r.ranked(market)
	revive := kill(r, far)
	r.crest("operation", "start", "storm", "--wait", "0s")
	r.until("the post follows", func() bool { return !r.formSaysDrill(near) })
	r.await("the storm's ranking counts the post", func(p published) bool { return len(p.Producers) == 2 })

	cut(r, near)
	cut(r, far)
	revive()
	r.awaitReady(r.layout.Cloudlets[far])
	r.tell(far, depot, 8)
	p := r.deskAt(near).ranks(2, map[scene]uint64{depot: 8})
	if p.at(market).Reporters > 0 {
		t.Fatal("the post ranks the drill's event in the storm")
	}
}
