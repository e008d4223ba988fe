package link

import (
	"sync"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	// photoShare is the part of the declared rate that photos may reach.
	photoShare = 0.85
	// startRate, in bytes a second, is where each burst of photos begins, since
	// the link may have slowed since the last. minRate is the least it falls to.
	startRate = 7000
	minRate   = 800
	// restAfter is the pause that separates two bursts.
	restAfter = 3 * time.Second
	// queueTarget is the delay, beyond one packet's own, that shows a queue.
	queueTarget = 80 * time.Millisecond
	// smallPacket is the size up to which the socket does not pace: acknowledgements and requests.
	smallPacket = 200
	// yieldPoll is how soon photos look again while ranking messages wait.
	yieldPoll = 50 * time.Millisecond
)

// pacer keeps photos below the link's real rate. Writers wait in admit, so that
// QUIC measures the link and not our own queue; the socket waits too, for the
// sake of QUIC's resends.
type pacer struct {
	ceiling float64

	mu         sync.Mutex
	rate       float64
	limitFound bool      // by this burst
	admitAt    time.Time // when writers may add more
	idleAt     time.Time // when all that was sent will have left, at rate
	yielding   bool
	// A change of rate takes a round trip to show, and the next one waits for that.
	raiseAt, steadyAt time.Time
	last              quic.ConnectionStats
}

func newPacer(declared float64) *pacer {
	return &pacer{ceiling: declared * photoShare, rate: min(declared*photoShare, startRate)}
}

func (p *pacer) airtime(size int) time.Duration {
	return time.Duration(float64(size) / p.rate * float64(time.Second))
}

// advance moves a schedule on by size bytes. A little credit is kept, so that
// late timers do not lower the rate.
func (p *pacer) advance(at time.Time, size int) time.Time {
	if floor := time.Now().Add(-2 * time.Millisecond); at.Before(floor) {
		at = floor
	}
	return at.Add(p.airtime(size))
}

// sentRanking leaves the link to a packet of the ranking lane, which goes at the declared rate.
func (p *pacer) sentRanking(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idleAt = p.advance(p.idleAt, int(float64(size)*p.rate/p.ceiling))
}

// sent counts a QUIC datagram.
func (p *pacer) sent(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idleAt = p.advance(p.idleAt, size)
}

// yield holds photos back, or lets them go again.
func (p *pacer) yield(on bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.yielding = on
}

// socketWait returns how long a QUIC datagram must wait.
func (p *pacer) socketWait(size int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if size <= smallPacket {
		return 0
	}
	return max(time.Until(p.idleAt), 0)
}

// admit lets a writer add size bytes, or else returns how long it must wait.
func (p *pacer) admit(size int, stats quic.ConnectionStats) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.yielding {
		return yieldPoll
	}
	p.adjust(time.Now(), stats)
	if wait := max(time.Until(p.admitAt), time.Until(p.idleAt)); wait > 0 {
		return wait
	}
	p.admitAt = p.advance(p.admitAt, size)
	return 0
}

// adjust follows QUIC's round trips: up while they stay near their least, and
// down, with a pause that drains the queue, when they rise.
func (p *pacer) adjust(now time.Time, stats quic.ConnectionStats) {
	last := p.last
	p.last = stats
	if now.Sub(p.admitAt) > restAfter {
		p.rate, p.limitFound = min(p.rate, startRate), false
		p.admitAt, p.raiseAt = now, now.Add(stats.MinRTT)
		return
	}
	queue := min(stats.LatestRTT-stats.MinRTT, restAfter)
	switch {
	case queue > queueTarget+p.airtime(quicSize):
		if stats.LatestRTT == last.LatestRTT {
			return
		}
		if !now.Before(p.steadyAt) {
			p.rate, p.limitFound = max(p.rate*0.6, min(minRate, p.ceiling)), true
		}
		p.admitAt = now.Add(queue)
		p.steadyAt = p.admitAt.Add(stats.MinRTT)
		p.raiseAt = p.steadyAt
	case stats.PacketsReceived != last.PacketsReceived && !now.Before(p.raiseAt):
		growth := 1.5
		if p.limitFound {
			growth = 1.05
		}
		p.rate = min(p.rate*growth, p.ceiling)
		p.raiseAt = now.Add(stats.MinRTT + queue)
	}
}
