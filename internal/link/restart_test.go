package link

import (
	"fmt"
	"testing"
	"time"
)

// Each packet of the old session draws a notice, and those must leave room for a welcome.
func TestABusyCloudletReturnsSoonThoughTheFirstNoticesAreLost(t *testing.T) {
	for _, c := range []struct {
		epoch, roundTrip time.Duration
		budget           int64
	}{
		{2 * time.Second, 40 * time.Millisecond, 12_000},
		{2 * time.Second, 600 * time.Millisecond, 0},
		{daily, 40 * time.Millisecond, 0},
		{daily, 600 * time.Millisecond, 0},
	} {
		simulateAs(t, fmt.Sprint(c.epoch, " epoch, ", c.roundTrip, " round trip"), c.epoch, func(t *testing.T, r *rig) {
			working := shape{kbps: 256, delay: c.roundTrip / 2}
			s := r.add(256, c.budget, working)
			r.startHub()
			up, down := s.connect(3 * time.Second)
			time.Sleep(time.Minute)
			flood(up, down)
			time.Sleep(3 * time.Second)
			if err := up.SendUrgent(junk(1, 6000)); err != nil {
				t.Fatal(err)
			}
			r.killHub()
			s.set(shape{cut: true})
			r.startHub()
			for range quickReplies {
				r.hub.fleet.named(s.ID).sayUnknown(up.id, down.currentRoute())
			}
			time.Sleep(100 * time.Millisecond)
			s.set(working)
			if _, err := r.hub.Accept(r.within(3 * time.Second)); err != nil {
				t.Fatal(err)
			}
		})
	}
}
