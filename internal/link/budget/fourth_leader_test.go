package budget

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// overspent has so many leaders in turn send all that they may into a cut, and a stand-in then send its part, all in one epoch.
func overspent(t *testing.T, leaders int, all Limits) (wrong error) {
	const packet = 50
	budget := int(all.Epoch)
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
			lead(hubs, all.Leading(), false)
			time.Sleep(epoch / 10)
		}
		lead(newLog(), all.Aside(), true)
		if sent > budget {
			wrong = fmt.Errorf("%d leaders and a stand-in sent %d bytes in %v, on a budget of %d", leaders, sent, time.Since(began), budget)
		}
	})
	return wrong
}

func TestAFourthLeaderInOneEpochKeepsToTheBudget(t *testing.T) {
	// With a daily cap, a leader hands its lease back. Without one, forfeited leases silence the fourth on a small budget.
	for _, limits := range []Limits{{Epoch: 1_000_000}, {Epoch: 12_000}, {Epoch: 30_000, Day: 10_000_000}} {
		for leaders := mostLeaders; leaders < 10; leaders++ {
			if err := overspent(t, leaders, limits); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestOnlyACrowdOfLeadersThatHasSpentTheGracesSilencesTheNext(t *testing.T) {
	for _, c := range []struct {
		gap     time.Duration
		packets int
	}{{epoch / 10, 1}, {epoch * 6 / 10, 1e6}} {
		synctest.Test(t, func(t *testing.T) {
			hubs := &hubsLog{nil, [][]byte{nil}, []time.Time{time.Now()}}
			for leader := range 9 {
				book, err := OpenShared(hubs, epoch, map[string]Limits{"a": Limits{Epoch: 30_000, Day: 10_000_000}.Leading()}, false, nil)
				if err != nil {
					t.Fatal(err)
				}
				a := book.Account("a")
				if synctest.Wait(); a.Room(Ranking) < largestPacket {
					t.Errorf("with a leader every %v, leader %d has room for %d bytes", c.gap, leader, a.Room(Ranking))
				}
				for sent := 0; sent < c.packets && a.Spend(Control, 50); sent++ {
					synctest.Wait()
				}
				_ = book.Close()
				time.Sleep(c.gap)
			}
		})
	}
}
