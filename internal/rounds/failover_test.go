package rounds

import (
	"testing"
	"time"
)

// Its link's rate gives its answer seconds to come, which the election has used up.
func TestASlowLinkThatCallsANewLeaderLateHoldsNoRankingForTenSeconds(t *testing.T) {
	const cut = 2 * time.Minute
	for elected := time.Second; elected <= 5*time.Second; elected += time.Second {
		for called := time.Duration(0); called <= 3*time.Second; called += 500 * time.Millisecond {
			f := newIdleFleet(t, 3, epochsOf(time.Minute))
			f.runUntil(cut - time.Second)
			f.config.Fleet[0].Kbps = 1
			f.deaf = func(id string, _ int64) bool { return id == "p0" }
			f.succeed(cut + elected)
			f.runUntil(cut + elected + called)
			for _, p := range f.peers {
				f.call(p.ID)
			}
			if f.runUntil(cut + 9*time.Second); len(f.sizes(1)) == 0 {
				t.Errorf("elected %v after the cut, and called %v later: no ranking after 9 s", elected, called)
			}
		}
	}
}
