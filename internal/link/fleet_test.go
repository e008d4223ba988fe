package link

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

var compare = flag.Bool("compare", false, "compare ways to send the push, on 400 links for 300 epochs")

func quantile(values []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1)+0.5)].Round(time.Millisecond)
}

// carrier moves a message of a size that both ends know.
type carrier struct {
	send    func(msg []byte, urgent bool)
	receive func(size int) error
}

// way returns the carriers from the cloudlet and from the hub.
type way func(up, down *Conn) (fromCloudlet, fromHub carrier)

func overLane(repeat bool) way {
	one := func(from, to *Conn) carrier {
		return carrier{
			func(msg []byte, urgent bool) { _ = from.queue(rankingLane, msg, urgent && repeat) },
			func(int) error { _, err := to.Receive(context.Background()); return err },
		}
	}
	return func(up, down *Conn) (carrier, carrier) { return one(up, down), one(down, up) }
}

// runEpochs plays the usual epoch on every link: a request and a reply 10 s
// before the end, and a request and an urgent reply at the end. It returns each
// epoch's delay to the last reply, and the mean IP bytes of a link in an epoch.
func runEpochs(r *rig, w way, epochs int) (delays []time.Duration, bytes int) {
	r.startHub()
	delays = make([]time.Duration, epochs)
	start := time.Now().Add(time.Hour)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i, s := range r.sites {
		fromCloudlet, fromHub := w(s.connect(time.Minute))
		random := rand.New(rand.NewPCG(uint64(i), 3))
		exchange := func(at time.Time, urgent bool) {
			time.Sleep(time.Until(at.Add(-5 * time.Second)))
			fromHub.send(make([]byte, 60), false)
			err := fromHub.receive(60)
			time.Sleep(time.Until(at))
			size := 200 + random.IntN(701)
			fromCloudlet.send(make([]byte, size), urgent)
			if err != nil || fromCloudlet.receive(size) != nil {
				r.t.Errorf("%s lost its connection", s.ID)
			}
		}
		wg.Go(func() {
			for e := range epochs {
				end := start.Add(time.Duration(e+1) * r.epoch)
				exchange(end.Add(-10*time.Second), false)
				exchange(end, true)
				mu.Lock()
				delays[e] = max(delays[e], time.Since(end))
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	return delays, r.meanBytes(start) / epochs
}

func (r *rig) addFleet(size int, loss float64, burst time.Duration) {
	for i := range size {
		real := satellite(float64(int(64)<<(i%4)), loss)
		real.burst = burst
		r.add(real.kbps, 0, real)
	}
}

func TestTheUsualEpochIsQuickAndCheap(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		r.addFleet(40, 0.02, 0)
		delays, bytes := runEpochs(r, overLane(true), 20)
		if median := quantile(delays, 0.5); median > 700*time.Millisecond || quantile(delays, 1) > 2500*time.Millisecond || bytes > 4000 {
			t.Errorf("median %v, worst %v, %d bytes an epoch", median, quantile(delays, 1), bytes)
		}
	})
}

func TestCompareWays(t *testing.T) {
	if !*compare {
		t.Skip("a measurement; run it with -compare")
	}
	for name, w := range map[string]way{"once": overLane(false), "coded": overLane(true)} {
		for _, c := range []struct {
			loss  float64
			burst time.Duration
		}{{0.02, 0}, {0.05, 0}, {0.1, 0}, {0.05, 300 * time.Millisecond}} {
			t.Run(fmt.Sprintf("%s, loss %v, bursts %v", name, c.loss, c.burst), func(t *testing.T) {
				t.Parallel()
				simulate(t, daily, func(t *testing.T, r *rig) {
					r.addFleet(400, c.loss, c.burst)
					delays, bytes := runEpochs(r, w, 300)
					t.Logf("median %v, p99 %v, %d bytes", quantile(delays, 0.5), quantile(delays, 0.99), bytes)
				})
			})
		}
	}
}
