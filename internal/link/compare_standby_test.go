package link

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The measurement of journal/standby.md: the region's 2,000 links, to hubs that are 600 ms apart behind thin lines.

const (
	// farElection is measured, from the leader's death until its successor leads.
	farElection = 2980 * time.Millisecond
	hubsApart   = 300 * time.Millisecond
	// A push follows its draft. One that is resumed has no draft, and comes behind a Hello. A new leader greets each link.
	pushBytes, resumedBytes, helloBytes, greetingBytes = 140, 1500, 120, 100
)

// standbyDesign is a way to have every push at a new leader.
type standbyDesign struct {
	// hasSessions gives the followers standby sessions, and copies has the cloudlets copy their pushes to the successor.
	hasSessions, copies bool
	// hasState means that the successor has been handed what a push builds on, so that one need only be repeated.
	hasState bool
	// One in moving of the links ended at the leader. The others' hubs pass their pushes on again once they know the new one.
	moving int
}

func (d standbyDesign) cloudlet(ctx context.Context, s *site) {
	for conn, err := s.dialer.Dial(ctx); err == nil; conn, err = s.dialer.Dial(ctx) {
		switch _ = conn.SendUrgent(make([]byte, helloBytes)); {
		case d.hasState:
			_ = conn.SendUrgent(make([]byte, pushBytes))
		case d.copies: // It resumes its push only if it is asked.
			conn.Handle(func([]byte, error) { _ = conn.SendUrgent(make([]byte, resumedBytes)) })
		default:
			_ = conn.SendUrgent(make([]byte, resumedBytes))
		}
		for conn.Err() == nil && ctx.Err() == nil {
			select {
			case <-conn.Done():
			case <-time.After(time.Until(time.Now().Truncate(daily).Add(daily))):
				if _ = conn.SendUrgent(make([]byte, pushBytes)); d.copies {
					conn.CopyToSuccessor(make([]byte, pushBytes), false)
				}
			}
		}
	}
}

// awaitPushes returns when the leader has that of each cloudlet. If it asks, it does so on a Hello.
func (r *rig) awaitPushes(asks bool) {
	var left sync.WaitGroup
	arrived := map[string]func(){}
	for _, s := range r.sites {
		left.Add(1)
		arrived[s.ID] = sync.OnceFunc(left.Done)
	}
	go func(hub *Listener) {
		for conn, err := hub.Accept(r.t.Context()); err == nil; conn, err = hub.Accept(r.t.Context()) {
			var hasPush atomic.Bool
			take := func(msg []byte, _ error) {
				if len(msg) >= pushBytes {
					hasPush.Store(true)
					arrived[conn.Peer()]()
				} else if asks && !hasPush.Load() {
					_ = conn.SendUrgent([]byte{1})
				}
			}
			_ = conn.SendDispatch(make([]byte, greetingBytes), false)
			conn.Handle(take)
			conn.HandleCopies(take)
		}
	}(r.hub)
	left.Wait()
}

func (d standbyDesign) play(r *rig, failovers int) (delays []time.Duration, steadyBytes, failoverBytes int) {
	r.hubKbps, r.network.lines = 2000, map[int]*path{}
	for hub := range 3 {
		r.network.lines[hubPort+hub] = newPath(1, shape{kbps: 10_000, queue: 256 << 10})
		r.network.lines[hubPort+hub].down.set(shape{kbps: 2000, queue: 256 << 10})
	}
	r.addFleet(2000/d.moving, 0.02, 0)
	for i, s := range r.sites {
		if i%20 == 0 {
			s.set(shape{kbps: 22, delay: 900 * time.Millisecond, loss: 0.02})
			s.Kbps = 22
		}
		s.restart(hubPort, hubPort+1, hubPort+2)
		go d.cloudlet(r.t.Context(), s)
	}
	c := &council{standsBy: d.hasSessions}
	r.elect(c, 0)
	r.awaitPushes(d.copies)
	for n := range failovers {
		if r.sleepToCut(1); n == 0 {
			time.Sleep(daily / 2)
			began := time.Now()
			time.Sleep(daily)
			steadyBytes = r.meanBytes(began)
			r.sleepToCut(1)
		}
		cut, old := time.Now(), r.hub
		c.seat(-1)
		old.Close()
		time.Sleep(farElection)
		r.elect(c, (n+1)%3)
		if r.awaitPushes(d.copies); d.moving > 1 {
			time.Sleep(time.Until(cut.Add(farElection + 2*hubsApart)))
		}
		delays = append(delays, time.Since(cut))
		time.Sleep(20 * time.Second)
		failoverBytes += r.meanBytes(cut) / failovers
	}
	return delays, steadyBytes, failoverBytes
}

func TestCompareStandbys(t *testing.T) {
	for name, d := range map[string]standbyDesign{
		"held handshakes":       {moving: 1},
		"state from hub to hub": {hasSessions: true, hasState: true, moving: 1},
		"links on every hub":    {hasSessions: true, hasState: true, moving: 3},
		"sessions and copies":   {hasSessions: true, copies: true, moving: 1},
	} {
		measurement(t, name, func(t *testing.T, r *rig) {
			delays, steady, failover := d.play(r, 3)
			t.Logf("%s: the last push after a median of %v, at worst %v; %d bytes in a steady epoch, %d in a failover", name, quantile(delays, 0.5), slices.Max(delays), steady, failover)
		})
	}
}
