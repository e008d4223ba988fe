package sim

import "time"

// longestFault is how long a link or a node stays down.
const longestFault = 20 * time.Second

// link is one connection. Like a real one it delivers in order or not at all.
type link struct {
	cloudlet *cloudlet
	closed   bool
	up, down lane
}

// lane is one direction of a link. It is busy until its last message arrives.
type lane struct{ busyUntil time.Time }

// carry delivers a message after its time on the link, unless a mishap strikes.
func (l *link) carry(lane *lane, size int, deliver func()) {
	c := l.cloudlet
	w := c.world
	roundTrip := time.Duration(c.RTTMs * float64(time.Millisecond))
	kbps := c.Kbps
	if w.now.Before(c.slowUntil) {
		kbps = 20
	}
	delay := roundTrip/2 + time.Duration(float64(size)*8/kbps*float64(time.Millisecond))
	for w.random.Float64() < c.Loss {
		delay += roundTrip
	}
	if w.now.Before(w.calmFrom) && w.random.Float64() < w.Mishap {
		switch w.random.IntN(3) {
		case 0:
			delay += w.upTo(longestFault)
		case 1:
			w.after(w.upTo(2*delay+1), l.close)
		default:
			w.after(w.upTo(2*delay+1), func() { l.close(); c.crashed = true })
		}
	}
	lane.busyUntil = later(lane.busyUntil, later(w.now, c.silentUntil).Add(delay))
	w.at(lane.busyUntil, func() {
		if !l.closed {
			deliver()
		}
	})
}

// close ends the link. The hub may not notice for a while.
func (l *link) close() {
	if l.closed {
		return
	}
	l.closed = true
	w := l.cloudlet.world
	w.after(w.upTo(longestFault), func() { w.hub.linkEnded(l) })
	w.after(w.upTo(longestFault), l.cloudlet.dial)
}
