package link

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"
)

// The measurements of journal/link-handshake.md and journal/ranking-lane.md.

var compare = flag.Bool("compare", false, "run the measurements")

func measurement(t *testing.T, name string, test func(*testing.T, *rig)) {
	if !*compare {
		t.Skip("a measurement; run it with -compare")
	}
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		simulate(t, daily, test)
	})
}

func TestCompareWays(t *testing.T) {
	for _, coded := range []bool{false, true} {
		for _, c := range []shape{{loss: 0.02}, {loss: 0.05}, {loss: 0.1}, {loss: 0.05, fade: 300 * time.Millisecond}, {loss: 0.1, fade: 300 * time.Millisecond}} {
			measurement(t, fmt.Sprintf("coded %v, loss %v, fades %v", coded, c.loss, c.fade), func(t *testing.T, r *rig) {
				r.addFleet(400, c.loss, c.fade)
				delays, bytes := runEpochs(r, coded, 300)
				t.Logf("median %v, p90 %v, p99 %v, %d bytes", quantile(delays, 0.5), quantile(delays, 0.9), quantile(delays, 0.99), bytes)
			})
		}
	}
}

func TestComparePhotos(t *testing.T) {
	for _, c := range [][2]float64{{64, 64}, {128, 128}, {256, 256}, {512, 512}, {512, 64}, {512, 20}} {
		measurement(t, fmt.Sprint(c[1], " of ", c[0], " kbps"), func(t *testing.T, r *rig) {
			s := r.add(c[0], 0, satellite(c[1], 0.02))
			r.startHub()
			up, down := s.connect(time.Minute)
			go servePhotos(up)
			var one, three []time.Duration
			for range 500 {
				time.Sleep(daily)
				one = append(one, r.fetch(down, 14_000, time.Minute))
				time.Sleep(daily)
				three = append(three, r.fetch(down, 3*14_000, 2*time.Minute))
			}
			time.Sleep(daily)
			const size = 1_000_000
			t.Logf("one preview %v / %v, three %v / %v, a megabyte at %.0f kbps", quantile(one, 0.5), quantile(one, 0.99),
				quantile(three, 0.5), quantile(three, 0.99), size/125/r.fetch(down, size, time.Hour).Seconds())
		})
	}
}

// electionTakes is a measured median.
const electionTakes = 1160 * time.Millisecond

// failover is a way to get every push to a new leader.
type failover struct {
	// hubAsks has the cloudlet wait for a question, where it would else push unasked.
	hubAsks bool
	// unprepared hubs hold no handshakes.
	unprepared bool
	// open stands for sessions with all hubs: the new leader has the link already.
	open bool
}

// play kills the leader at so many cuts. It returns the time from each to the last push, and the bytes of a link.
func (f failover) play(r *rig, times int) (delays []time.Duration, bytes int) {
	c, ctx := &council{commit: 50 * time.Millisecond, strangers: f.unprepared}, r.t.Context()
	for _, s := range r.sites {
		s.restart(hubPort, hubPort+1, hubPort+2)
		go f.cloudlet(ctx, s)
	}
	var conns sync.Map
	pushed := make(chan time.Time, 10*len(r.sites))
	lead := func(hub int) {
		r.elect(c, hub)
		go f.hub(ctx, r.hub, &conns, pushed)
	}
	lead(0)
	for n := range times {
		cut := time.Now().Truncate(daily).Add(2 * daily)
		time.Sleep(time.Until(cut))
		for len(pushed) > 0 {
			<-pushed
		}
		if f.open {
			time.Sleep(electionTakes)
			conns.Range(func(_, conn any) bool { return conn.(*Conn).SendUrgent(make([]byte, 100)) == nil })
		} else {
			old := r.hub
			c.seat(-1)
			old.Close()
			time.Sleep(electionTakes)
			lead((n + 1) % 3)
		}
		for range r.sites {
			<-pushed
		}
		delays = append(delays, time.Since(cut))
		time.Sleep(10 * time.Second)
		bytes += r.meanBytes(cut) / times
	}
	return delays, bytes
}

func (f failover) cloudlet(ctx context.Context, s *site) {
	for conn, err := s.dialer.Dial(ctx); err == nil; conn, err = s.dialer.Dial(ctx) {
		if _ = conn.SendUrgent(make([]byte, 100)); !f.hubAsks {
			_ = conn.SendUrgent(make([]byte, 900))
		}
		for err == nil {
			untilCut, cancel := context.WithDeadline(ctx, time.Now().Truncate(daily).Add(daily))
			if _, err = conn.Receive(untilCut); err == nil {
				_ = conn.SendUrgent(make([]byte, 900))
			} else if ctx.Err() == nil && conn.Err() == nil {
				err = conn.SendUrgent(make([]byte, 300)) // the usual push
			}
			cancel()
		}
	}
}

func (f failover) hub(ctx context.Context, l *Listener, conns *sync.Map, pushed chan time.Time) {
	for conn, err := l.Accept(ctx); err == nil; conn, err = l.Accept(ctx) {
		if conns.Store(conn.Peer(), conn); f.hubAsks {
			_ = conn.SendUrgent(make([]byte, 100))
		}
		go func() {
			for msg, err := conn.Receive(ctx); err == nil; msg, err = conn.Receive(ctx) {
				if len(msg) == 900 {
					pushed <- time.Now()
				}
			}
		}()
	}
}

func TestCompareFailovers(t *testing.T) {
	for name, f := range map[string]failover{
		"held handshakes": {}, "held handshakes, the hub asks": {hubAsks: true},
		"no preparation": {unprepared: true}, "open sessions": {hubAsks: true, open: true},
	} {
		measurement(t, name, func(t *testing.T, r *rig) {
			r.addFleet(400, 0.02, 0)
			delays, bytes := f.play(r, 100)
			t.Logf("median %v, p90 %v, worst %v, %d bytes", quantile(delays, 0.5), quantile(delays, 0.9), quantile(delays, 1), bytes)
		})
	}
}
