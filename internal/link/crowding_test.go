package link

import (
	"testing"
	"time"
)

func TestAGuestsCallsPassRankingsThatOverfillItsHost(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		sites := r.street(12_000, 0)
		sites[1].set(shape{cut: true})
		r.startHub()
		sites[0].connect(5 * time.Second)
		up, down := sites[1].connect(15 * time.Second)
		_ = up.Send(make([]byte, 1<<20))
		time.Sleep(r.epoch)
		for n := range 5 {
			_ = up.SendDispatch(make([]byte, 900), false)
			if _, err := down.ReceiveDispatch(r.within(2 * r.epoch)); err != nil {
				t.Fatalf("call %d: %v", n, err)
			}
		}
	})
}
