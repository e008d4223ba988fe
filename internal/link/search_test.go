package link

import (
	"fmt"
	"testing"
	"time"
)

// The simulated network has no TCP, so the test keeps the margin that a link by TCP keeps.
func TestASearchOfAnyLengthLeavesTheLeastBudgetRoomForACall(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 20 * time.Second, 45 * time.Second, 140 * time.Second, 280 * time.Second, 400 * time.Second, time.Hour} {
		simulateAs(t, fmt.Sprint(outage), daily, func(t *testing.T, r *rig) {
			s := r.add(64, 12_000, satellite(64, 0))
			r.startHub()
			s.restart(hubPort, hubPort+1, hubPort+2)
			up, down := s.connect(5 * time.Second)
			r.pass(up, down, 1000, 10*time.Second)
			up.Close()

			cut := satellite(64, 0)
			cut.cut = true
			s.up.set(cut)
			time.AfterFunc(outage, func() { s.up.set(satellite(64, 0)) })
			up, down = s.connect(outage + 80*time.Second)
			defer s.dialer.account.KeepMargin()()
			must(0, up.Send(junk(1, 800)))
			must(0, up.SendDispatch(junk(2, 300), false))
			if _, err := down.ReceiveDispatch(r.within(5 * time.Second)); err != nil {
				t.Errorf("with %d bytes spent, the call waits", s.dialer.Usage().SentEpoch)
			}
		})
	}
}
