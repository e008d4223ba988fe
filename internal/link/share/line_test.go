package share

import (
	"testing"
	"time"
)

// Each of 1,000 links is sent a packet. The lost ones are heard of last.
func TestOnlyUnusualLossLowersALinesRate(t *testing.T) {
	for lost, falls := range map[int]bool{40: false, 150: false, 300: true, 900: true} {
		x, now := NewExit(250_000, nil), time.Now()
		var flows []*Flow
		for range 1000 {
			flows = append(flows, x.Join("", 0, nil))
			x.own.count(now, 200)
		}
		for i, f := range flows {
			x.own.countLoss(now, f.userOf(x.own), int64(200*i), i >= len(flows)-lost)
		}
		if fell := x.own.rate < x.own.most; fell != falls {
			t.Errorf("with %d lost, the rate is %.0f", lost, x.own.rate)
		}
	}
}
