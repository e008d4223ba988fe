package ranker

import (
	"testing"
	"time"

	machineclock "crest/internal/cloudlet/clock"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/rules"
)

func TestOnlyALongLinkWithoutWaitingCallsShowsThatNoneAreLeft(t *testing.T) {
	l := must(ledger.Open(t.TempDir(), rules.Default()))
	defer l.Close()
	r := New(l, nil, nil, nil, fleetclock.New(0, time.Time{}, machineclock.Process().Uptime), nil)
	r.HasCallsAt = func(id string) bool { return id == "busy" }
	for id, age := range map[string]time.Duration{"busy": time.Hour, "done": time.Hour, "new": 0} {
		r.conns[id], r.linkedAt[id] = new(link.Conn), r.clock.Now().Add(-age)
	}
	for _, id := range []string{"busy", "done", "new", "away"} {
		if may := r.mayHaveCallsAt(id); may != (id != "done") {
			t.Errorf("%s may have calls: %t", id, may)
		}
	}
}
