package budget

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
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
	for _, leaders := range []int{3, 4} {
		if err := overspent(t, leaders); err != nil {
			t.Error(err)
		}
	}
}

// The model: the leaders and a stand-in, which cannot confer, send no more than the budget in any epoch between them.
func TestNoNumberOfLeadersExceedsABudget(t *testing.T) {
	rapid.Check(t, func(draws *rapid.T) {
		limits := Limits{
			Epoch: rapid.SampledFrom([]int64{2000, 6000, 12_000, 30_000, 64_000, 100_000, 300_000, 1_000_000}).Draw(draws, "budget"),
			Day:   rapid.SampledFrom([]int64{0, 100_000, 5_000_000}).Draw(draws, "day"),
		}
		rapid.SyncTest(draws, func(t *rapid.T) {
			type sending struct {
				at    time.Time
				bytes int64
			}
			var sent []sending
			packet := limits.Epoch/1000 + rapid.Int64Range(30, 200).Draw(t, "packet")
			send := func(book *Book, most int64) {
				s := sending{at: time.Now()}
				for synctest.Wait(); s.bytes < most && book.Account("a").Spend(Control, int(packet)); synctest.Wait() {
					s.bytes += packet
				}
				sent = append(sent, s)
			}
			open := func(log Shared, limits Limits) *Book {
				book, err := OpenShared(log, epoch, map[string]Limits{"a": limits}, false, nil)
				if err != nil {
					t.Fatal(err)
				}
				return book
			}
			newLog := func() *mortalLog { return &mortalLog{hubsLog: &hubsLog{nil, [][]byte{nil}, []time.Time{time.Now()}}} }
			hubs := newLog()
			for range rapid.IntRange(1, 40).Draw(t, "leaders") {
				hubs.dead = false
				book := open(hubs, limits.Leading())
				send(book, rapid.SampledFrom([]int64{limits.Epoch, limits.Epoch, limits.Epoch / 20, 300}).Draw(t, "wants"))
				hubs.dead = rapid.Bool().Draw(t, "crashes")
				_ = book.Close()
				time.Sleep(rapid.SampledFrom([]time.Duration{epoch / 100, epoch / 100, epoch / 20, epoch / 4}).Draw(t, "pause"))
			}
			standIn := open(newLog(), limits.Aside())
			defer standIn.Close()
			standIn.Account("a").Answered(false, time.Now().Add(ClaimTime(epoch)))
			send(standIn, limits.Epoch)
			var total int64
			for _, s := range sent {
				if time.Since(s.at) < epoch {
					total += s.bytes
				}
			}
			if total > limits.Epoch {
				t.Fatalf("%d bytes were sent in an epoch, on a budget of %d", total, limits.Epoch)
			}
		})
	})
}

// mortalLog saves nothing for a leader that has crashed.
type mortalLog struct {
	*hubsLog
	dead bool
}

func (l *mortalLog) SaveBudgets(record []byte, whole bool) error {
	if l.dead {
		return errors.New("it has crashed")
	}
	return l.hubsLog.SaveBudgets(record, whole)
}
