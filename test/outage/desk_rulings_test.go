package outage

import "testing"

func TestACloudletsOwnBoardObeysTheHubsRulingsFromItsFirstRanking(t *testing.T) {
	r := start(t, plan{})
	r.tellAtOnce(far, market, 12)
	r.tellAtOnce(far, library, 9)
	r.tellAtOnce(far, depot, 5)
	ids := r.ranked(market, library, depot)
	r.rule("mark-false", ids[0])
	r.rule("merge", ids[1], ids[2])
	r.tell(far, market, 2)
	r.await("both rulings hold", func(p published) bool { return p.Complete && len(p.Events) == 1 })
	r.settled()
	cut(r, far)
	var first int64
	awaitAt(r.deskAt(far), "/ranking", "three epochs", func(p published) bool {
		if len(p.Producers) == 0 {
			return false
		}
		if len(p.Events) != 1 || p.Events[0].ID != ids[1] || p.Events[0].Reporters != 14 {
			t.Fatalf("it ranks %+v", p.Events)
		}
		if first == 0 {
			first = p.Epoch
		}
		return p.Epoch >= first+2
	})
}
