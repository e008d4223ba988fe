package link

import (
	"testing"
	"time"
)

func TestWhatACloudletHasReceivedCostsAHubThatKnowsItNothing(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 60_000, satellite(64, 0.02))
		s.DailyBytes = 1 << 20
		r.startHub()
		began := time.Now()
		for range 20 {
			s.restart(hubPort)
			up, down := s.connect(time.Minute)
			r.pass(down, up, 5000, time.Minute)
			time.Sleep(20 * time.Minute)
		}
		if charged, sent := r.hub.Usage(s.ID).SentDay, int64(s.down.since(began)); charged != sent {
			t.Errorf("%d bytes were sent, and %d charged", sent, charged)
		}
	})
}
