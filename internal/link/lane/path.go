package lane

import (
	"math"
	"time"
)

const (
	// firstTimeout serves until a round trip has been measured.
	firstTimeout = 1200 * time.Millisecond
	// queueLimit is the queueing delay at which the window shrinks.
	queueLimit = 400 * time.Millisecond
	minWindow  = 2 * MaxSegment
)

// path estimates a link's round trip, and how many bytes may be under way on
// it. The window matters only where a link is slower than it was declared.
type path struct {
	least, smooth, spread time.Duration
	window                int
	probed                bool // the window has met the link's limit
	// widest is the largest segment known to have crossed whole. narrow says that large ones do not.
	widest int
	narrow bool
}

// measure takes a round trip, and the bytes that it acknowledged while more waited.
func (p *path) measure(roundTrip time.Duration, acked int) {
	if p.smooth == 0 {
		p.least, p.smooth, p.spread = roundTrip, roundTrip, roundTrip/16
	}
	// A paused process yields one huge sample, which says nothing of the link.
	roundTrip = min(roundTrip, 2*p.smooth+time.Second)
	p.least = min(p.least, roundTrip)
	p.spread += ((p.smooth - roundTrip).Abs() - p.spread) / 4
	p.smooth += (roundTrip - p.smooth) / 8
	switch {
	case roundTrip > p.least+queueLimit && acked > 0:
		p.shrink()
	case p.probed:
		p.window += acked / 4
	default:
		p.window += acked
	}
	p.window = min(p.window, span*MaxSegment)
}

func (p *path) shrink() {
	p.window, p.probed = max(p.window*7/8, minWindow), true
}

// missed notes that a segment has been lost so many times while later packets
// arrived. A path's MTU seldom falls, so a size that has crossed gets more tries. So does
// any on a crowded line, whose full queue drops large packets and has room for small ones.
func (p *path) missed(size, times int, crowded bool) {
	if size > narrowSegment && (times >= 6 || times >= 2 && size > p.widest && !crowded) {
		p.narrow = true
	}
}

// segmentSize is the most that a packet may carry on this path.
func (p *path) segmentSize() int {
	if p.narrow {
		return narrowSegment
	}
	return MaxSegment
}

// timeout is how long an acknowledgement may take before a probe is sent. The
// guess of the round trip, which may be zero, serves until one has been measured.
func (p *path) timeout(guess time.Duration) time.Duration {
	switch {
	case p.smooth > 0:
		return p.smooth + max(4*p.spread, 50*time.Millisecond) + ackDelay
	case guess > 0:
		return guess*5/4 + 50*time.Millisecond + ackDelay
	}
	return firstTimeout
}

const (
	// Codes are fitted to a loss within these bounds. A few hundred packets
	// cannot tell the lower from none, and past the higher the bytes are better
	// spent on retries.
	leastLoss, mostLoss = 0.02, 0.08
	// lossMemory is about how many packets the measured loss covers.
	lossMemory = 500
)

// lossMeter measures loss by the gaps in the peer's packet numbers. It stands
// for the other direction too.
type lossMeter struct{ lost, sent float64 }

// count takes a packet that follows so many missing ones. A long run is an
// outage, against which no code helps.
func (m *lossMeter) count(missing uint64) {
	lost := float64(min(missing, 2))
	m.lost = m.lost*(1-1.0/lossMemory) + lost
	m.sent = m.sent*(1-1.0/lossMemory) + lost + 1
}

// loss leaves out what may be bad luck.
func (m *lossMeter) loss() float64 {
	return min(max((m.lost-2*math.Sqrt(m.lost))/max(m.sent, 1), leastLoss), mostLoss)
}
