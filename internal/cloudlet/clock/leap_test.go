package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// However the hub's clock is put forward, and whenever the cloudlet hears it, no stamp is further behind than the timeline says afterwards.
func TestATimelineKnowsHowFarBehindItWas(t *testing.T) {
	for seed := range uint64(50) {
		dice, line := rand.New(rand.NewPCG(seed, 0)), &Timeline{}
		uptime, hub, stamps := time.Duration(0), Stamp(time.Hour), map[Stamp]Stamp{}
		hear := func() { line.Observe(Anchor{Hub: hub, Uptime: uptime}, uptime, uint64(len(stamps))) }
		hear()
		for range 60 {
			switch uptime, hub = uptime+time.Minute, hub+Stamp(time.Minute); dice.IntN(3) {
			case 0:
				hub += Stamp(time.Duration(2+dice.IntN(600)) * time.Second)
			case 1:
				hear()
			default:
				stamps[hub] = Stamp(line.Append(uptime, uint64(len(stamps)+1)))
			}
		}
		hear()
		for saved, stamp := range stamps {
			if behind := line.BehindAt(saved); stamp+Stamp(behind) < saved {
				t.Fatalf("seed %d: a stamp is %v behind, and the timeline says %v", seed, time.Duration(saved-stamp), behind)
			}
		}
		if behind := line.BehindAt(hub + 1); behind != 0 || len(line.Leaps) > mostLeaps {
			t.Fatalf("seed %d: it is still %v behind, with %d leaps", seed, behind, len(line.Leaps))
		}
	}
}
