package budget

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFourthLeaderCanGreetOnAnIdleLinkWithNoDailyCap(t *testing.T) {
	silenced := func(leaders int) (wrong error) {
		synctest.Test(t, func(t *testing.T) {
			hubs := &hubsLog{nil, [][]byte{nil}, []time.Time{time.Now()}}
			for leader := range leaders {
				book, err := OpenShared(hubs, epoch, map[string]Limits{"a": Limits{Epoch: 100_000}.Leading()}, false, nil)
				if err != nil {
					t.Fatal(err)
				}
				if synctest.Wait(); !book.Account("a").Spend(Control, 200) {
					wrong = fmt.Errorf("leader %d cannot send its first packet", leader+1)
				}
				synctest.Wait()
				_ = book.Close()
				time.Sleep(epoch / 10)
			}
		})
		return wrong
	}
	if err := silenced(3); err != nil {
		t.Fatal(err)
	}
	if err := silenced(4); err != nil {
		t.Error(err)
	}
}

func TestAThirdLeaderCanGreetOnTheSmallestBudgetThoughTwoSpentTheirGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hubs := &hubsLog{nil, [][]byte{nil}, []time.Time{time.Now()}}
		for leader := range 3 {
			book, err := OpenShared(hubs, epoch, map[string]Limits{"a": Limits{Epoch: 12_000}.Leading()}, false, nil)
			if err != nil {
				t.Fatal(err)
			}
			if synctest.Wait(); !book.Account("a").Spend(Control, 100) {
				t.Errorf("leader %d cannot send its first packet", leader+1)
			}
			for synctest.Wait(); book.Account("a").Spend(Control, 100); synctest.Wait() {
			}
			_ = book.Close()
			time.Sleep(epoch / 10)
		}
	})
}
