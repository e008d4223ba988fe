package budget

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/knownbug"
)

// overspent has so many leaders in turn send all that they may into a cut, and a stand-in then send its part, all in one epoch.
func overspent(t *testing.T, leaders int) (wrong error) {
	const budget, packet = 1_000_000, 50 // On a small budget with no daily cap, forfeited leases silence the fourth.
	synctest.Test(t, func(t *testing.T) {
		sent, began := 0, time.Now()
		lead := func(log *hubsLog, limits Limits, isHeard bool) {
			book, err := OpenShared(log, epoch, map[string]Limits{"a": limits}, false, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer book.Close()
			if isHeard {
				book.Account("a").Answered(false, time.Now().Add(ClaimTime(epoch)))
			}
			for synctest.Wait(); book.Account("a").Spend(Control, packet); synctest.Wait() {
				sent += packet
			}
		}
		newLog := func() *hubsLog { return &hubsLog{nil, [][]byte{nil}, []time.Time{began}} }
		hubs := newLog()
		for range leaders {
			lead(hubs, Limits{Epoch: budget}.Leading(), false)
			time.Sleep(epoch / 10)
		}
		lead(newLog(), Limits{Epoch: budget}.Aside(), true)
		if sent > budget {
			wrong = fmt.Errorf("%d leaders and a stand-in sent %d bytes in %v, on a budget of %d", leaders, sent, time.Since(began), budget)
		}
	})
	return wrong
}

func TestAFourthLeaderInOneEpochKeepsToTheBudget(t *testing.T) {
	if err := overspent(t, mostLeaders); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "fourth-leader-exceeds-budget", overspent(t, mostLeaders+1))
}
