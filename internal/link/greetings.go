package link

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"time"
)

// A hello costs a hub a thousand times as much as a push, and a fleet that gets no answer sends more. So hellos
// and visits wait in a queue of their own, for at most half of the cores. One that finds it full is lost like any other.

// greetingQueue holds about a second's work for one core.
const greetingQueue = 1024

type greeting struct {
	datagram
	from route
	at   time.Time
}

// greeters is that queue.
type greeters struct {
	queue chan greeting
	// takenAt is when the last greeting that was taken had come. None that waits is older.
	takenAt atomic.Pointer[time.Time]
}

func (p *Port) startGreeters() {
	p.greeters.queue = make(chan greeting, greetingQueue)
	for range max(runtime.GOMAXPROCS(0)/2, 1) {
		go func() {
			for {
				select {
				case <-p.ctx.Done():
					return
				case g := <-p.greeters.queue:
					p.greeters.takenAt.Store(&g.at)
					p.take(g.datagram, g.from)
				}
			}
		}()
	}
}

// behind returns about how long the oldest greeting has waited.
func (g *greeters) behind() time.Duration {
	if at := g.takenAt.Load(); at != nil && len(g.queue) > runtime.GOMAXPROCS(0) {
		return time.Since(*at)
	}
	return 0
}

func (g *greeters) offer(d datagram, from route) {
	d.body = bytes.Clone(d.body)
	select {
	case g.queue <- greeting{d, from, time.Now()}:
	default:
	}
}
