package hubs

import (
	"testing"

	"crest/internal/model/health"
	"crest/internal/model/ranking"
)

func TestTheDecisionsOfASecondRecoveredHubComeHome(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.letCloudletsFollow()
	bridge := r.report(1, "Pelican Bridge is down")
	r.await(0, complete)
	r.parted.Store(true)
	r.kill(0, 1, 2)
	r.recoverFirst()
	r.revive(0)
	r.await(0, complete)
	r.kill(0)
	r.recoverAt(1)
	r.revive(1)
	r.await(1, func(*ranking.Ranking) bool { return true })
	r.renameAt(1, bridge, "By the Second")
	r.revive(0)
	r.awaitTrouble(0, health.SecondCluster, true)
	r.forgetSeen()
	r.awaitTrouble(1, health.SecondCluster, true)
	if titled("By the Second")(r.await(0, complete)) {
		t.Fatal("a hub that may be stolen has made a ruling at the other, with no operator's word")
	}
	_, err := r.clients[1].RemoveHub(t.Context(), "h1", false)
	r.must(err)
	r.awaitTitle(0, "By the Second")
	r.awaitTrouble(0, health.SecondCluster, false)
}
