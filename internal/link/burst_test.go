package link

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// answerAtOnce has a fleet answer at one moment. Its hub's line and queue are a region's, 10 Mbit/s and 32 KiB, in proportion. It returns how long each answer took.
func answerAtOnce(r *rig, fleet, size int) []time.Duration {
	line := newPath(0, shape{})
	line.up.set(shape{kbps: 5 * float64(fleet), queue: 32 << 10 * fleet / 2000})
	line.down.set(shape{kbps: float64(fleet), queue: 32 << 10})
	r.addFleet(fleet, 0.02, 0)
	for _, s := range r.sites {
		s.beyond = line
	}
	r.hubKbps = float64(fleet)
	c := &crowd{rig: r}
	r.startHub()
	c.connectInTurn()
	took, cut, random := make([]time.Duration, fleet), time.Now(), rand.New(rand.NewPCG(1, 2))
	var all sync.WaitGroup
	for i, up := range c.ups {
		clockError, answer := time.Duration(random.Int64N(int64(60*time.Millisecond))), junk(1, size/2+random.IntN(size))
		all.Go(func() {
			time.Sleep(clockError)
			up.Stagger()
			must(0, up.SendUrgent(answer))
			up.RepeatIfLate()
			r.expect(c.downs[i], answer, time.Minute)
			took[i] = time.Since(cut)
		})
	}
	all.Wait()
	return took
}

func TestAFleetsAnswersAtTheCutDoNotOverflowAShortQueue(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		const givenUpAfter = 1250 * time.Millisecond
		if took := answerAtOnce(r, 250, 100); quantile(took, 0.98) > givenUpAfter {
			t.Errorf("half of the answers take %v, and the last 2%% over %v", quantile(took, 0.5), quantile(took, 0.98))
		}
	})
}

// A follower's queue holds under a third of a region's knocks, and the leader's packets must find room there just before the cut.
func TestAFleetsKnocksBeforeTheCutAreSpread(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		const fleet, slice = 100, 50 * time.Millisecond
		r.hubKbps = fleet
		r.standingBy(fleet, 0, 0)
		r.sleepToCut(1)
		var all, busiest int
		for from := time.Now().Add(-2 * time.Second); from.Before(time.Now()); from = from.Add(slice) {
			bytes := 0
			for _, s := range r.sites {
				bytes += s.up.since(from) - s.up.since(from.Add(slice))
			}
			all, busiest = all+bytes, max(busiest, bytes)
		}
		if all < fleet*ackCost || 3*busiest > all {
			t.Errorf("%d of %d bytes left within %v", busiest, all, slice)
		}
	})
}
