package store

import (
	"testing"
	"time"
)

// The machine is rebooted during a cut, and its wall clock is right, or years off either way.
func TestAReckoningPlacesReportsAfterARebootAndMovesNoCut(t *testing.T) {
	for _, wrongBy := range []time.Duration{0, -hubAhead, hubAhead} {
		onSite(t, func(s *site) {
			s.hear(0)
			first := s.saveAfter(time.Minute)
			s.wantCut(first, 1, nil)
			s.reboot()
			second := s.saveAfter(time.Minute)
			r, before := s.Reckon(hubNow().Add(wrongBy)), s.current.Load()
			s.saveAfter(time.Minute)
			for ago, want := range map[time.Duration]uint64{-time.Second: 3, 30 * time.Second: 2, 90 * time.Second: 1, 150 * time.Second: 0} {
				if got, err := r.Before(r.Now().Add(-ago)); got != want || err != nil {
					t.Errorf("with a clock that is %v off, %v ago is at %d, want %d: %v", wrongBy, ago, got, want, err)
				}
			}
			if now := s.current.Load().Timeline; now.Anchor != nil || now.Floor != before.Timeline.Floor {
				t.Errorf("the timeline has become %+v", now)
			}
			s.hear(0)
			s.wantCut(second, 2, nil)
		})
	}
}
