package hubs

import (
	"errors"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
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
	wrong := errors.New("the hub that has the fleet neither takes nor lists the other's ruling")
	for range 4 {
		status, _ := r.clients[0].Get(t.Context(), "/v1/status")
		if titled("By the Second")(r.await(0, complete)) || strings.Contains(string(status), "rename "+bridge.ID) {
			wrong = nil
		}
	}
	knownbug.Always(t, "twice-recovered-loses-decision", wrong)
}
