package outage

import (
	"cmp"
	"testing"
)

func TestACloudletsOwnBoardKeepsOutAFalseEventThatOthersHadHeard(t *testing.T) {
	r := start(t, plan{})
	r.tellAtOnce(near, market, 12)
	r.rule("mark-false", r.ranked(market)[0])
	r.await("the ruling holds", func(p published) bool { return p.Complete && len(p.Events) == 0 })
	r.tell(far, market, 2)
	r.settled()
	cut(r, far)
	var first int64
	own := awaitAt(r.deskAt(far), "/ranking", "three epochs", func(p published) bool {
		if len(p.Producers) == 0 {
			return false
		}
		first = cmp.Or(first, p.Epoch)
		return p.Epoch >= first+2
	})
	if len(own.Events) > 0 {
		t.Errorf("2 reporters outnumber 12: %v", own)
	}
}
