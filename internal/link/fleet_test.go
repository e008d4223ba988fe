package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

func quantile(values []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1)+0.5)].Round(time.Millisecond)
}

// runEpochs plays the usual epoch on every link: a request and a reply 10 s
// before the end, and a request and an urgent reply at the end. It returns each
// epoch's delay to the last reply, and the mean IP bytes of a link in an epoch.
func runEpochs(r *rig, coded bool, epochs int) (delays []time.Duration, bytes int) {
	r.startHub()
	delays = make([]time.Duration, epochs)
	start := time.Now().Add(time.Hour)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i, s := range r.sites {
		up, down := s.connect(time.Minute)
		random := rand.New(rand.NewPCG(uint64(i), 3))
		exchange := func(at time.Time, urgent bool) {
			time.Sleep(time.Until(at.Add(-5 * time.Second)))
			errAsk := down.Send(make([]byte, 60))
			_, errAsked := up.Receive(context.Background())
			time.Sleep(time.Until(at))
			errPush := up.queue(rankingLane, make([]byte, 200+random.IntN(701)), urgent)
			if _, err := down.Receive(context.Background()); errors.Join(errAsk, errAsked, errPush, err) != nil {
				r.t.Errorf("%s lost its connection", s.ID)
			}
		}
		wg.Go(func() {
			for e := range epochs {
				end := start.Add(time.Duration(e+1) * r.epoch)
				exchange(end.Add(-10*time.Second), false)
				exchange(end, coded)
				mu.Lock()
				delays[e] = max(delays[e], time.Since(end))
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	return delays, r.meanBytes(start) / epochs
}

func (r *rig) addFleet(size int, loss float64, fade time.Duration) {
	for i := range size {
		real := satellite(float64(int(64)<<(i%4)), loss)
		real.fade = fade
		r.add(real.kbps, 0, real)
	}
}

func TestTheUsualEpochIsQuickAndCheap(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		r.addFleet(40, 0.02, 0)
		delays, bytes := runEpochs(r, true, 20)
		if median := quantile(delays, 0.5); median > 700*time.Millisecond || quantile(delays, 1) > 2500*time.Millisecond || bytes > 4000 {
			t.Errorf("median %v, worst %v, %d bytes an epoch", median, quantile(delays, 1), bytes)
		}
	})
}
