package rounds

import (
	"testing"
	"time"
)

// Both cloudlets return in time. One link gets room long before the other, and its revisions go ahead.
func TestARevisionThatGoesAheadWithoutAFullLinkStaysOpenForIt(t *testing.T) {
	for _, roomAt := range []time.Duration{0, 50 * time.Second, 70 * time.Second} {
		f := newIdleFleet(t, 5, epochsOf(5*time.Second))
		f.config.Link = func(id string) LinkState {
			if id == "p2" || id == "p1" && f.clock.Before(benchStart.Add(roomAt)) {
				return LinkState{Received: 58_000}
			}
			return LinkState{}
		}
		f.runUntil(11 * time.Second)
		f.hangUp("p1")
		f.hangUp("p2")
		f.runUntil(41 * time.Second)
		f.call("p1")
		f.call("p2")
		f.runUntil(4 * time.Minute)
		for n := int64(2); n < 8; n++ {
			if !f.newest(n).Complete {
				t.Errorf("with room after %v, epoch %d ends at %v producers and missing", roomAt, n, f.sizes(n))
			}
		}
	}
}
