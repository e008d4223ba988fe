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
	adjustAt   time.Time
	samples    uint64 // QUIC's count of packets received, when last looked at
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
	fresh := stats.PacketsReceived != p.samples
	p.samples = stats.PacketsReceived
	if now.Sub(p.admitAt) > restAfter {
		p.limitFound = p.rate < min(startRate, p.ceiling)
		p.rate = min(p.rate, startRate)
		p.admitAt, p.adjustAt = now, now.Add(stats.MinRTT)
	}
	if !fresh || now.Before(p.adjustAt) {
		return
	}
	queue := min(stats.LatestRTT-stats.MinRTT, restAfter)
	switch {
	case queue > queueTarget+p.airtime(quicSize):
		p.rate = max(p.rate*0.6, min(minRate, p.ceiling))
		p.limitFound = true
		p.admitAt = now.Add(queue)
		p.adjustAt = p.admitAt.Add(stats.MinRTT + queue)
		return
	case p.limitFound:
		p.rate = min(p.rate*1.05, p.ceiling)
	default:
		p.rate = min(p.rate*2, p.ceiling)
	}
	p.adjustAt = now.Add(stats.MinRTT + queue)
}
