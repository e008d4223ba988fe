package alarm

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// However the call itself got ahead: past a backlog of calls, or past a log that has yet to be read.
func TestWhatItsSenderWroteBeforeAGraveCallComesAsSoon(t *testing.T) {
	const address = "18 Ash Road"
	for _, first := range []string{address, "We are trapped at " + address} {
		for _, isUnread := range []bool{false, true} {
			t.Run(fmt.Sprint(first, " unread ", isUnread), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const backlog = 1500
					b := newBench(t)
					b.Uplink.BudgetBytes, b.Rules().Settings.EpochMs = 12_000, 300_000
					if b.restart(); isUnread {
						b.alarm.reports = slowLog{b.Log}
					}
					b.save(ordinaryCalls(backlog, false)...)
					b.save(says("mother", first, ""), says("mother", dyingBaby, ""))
					link := b.stream(6000)
					time.Sleep(30 * time.Second)
					if !link.arrival(fmt.Sprint("phone-", backlog-1)).IsZero() {
						t.Fatal("the backlog has gone too soon to show anything")
					}
					if got := link.textsOf("mother"); !slices.Contains(got, first) || !slices.Contains(got, dyingBaby) {
						t.Errorf("the hubs have only %q", got)
					}
				})
			})
		}
	}
}
