package link

import (
	"net"
	"time"

	"crest/internal/link/lane"
)

const (
	// firstSamples is how many readings of the hub's clock a new Conn takes in quick succession.
	firstSamples = 3
	sampleGap    = time.Second
	// sampleSlack is how much slower than the best a reading may be. It allows half that in error.
	sampleSlack = 30 * time.Millisecond
	// driftDivisor ages the best reading as if two clocks parted by 100 parts in a million.
	driftDivisor = 5000
)

type clockSample struct {
	hubTime, at time.Time
	roundTrip   time.Duration
}

// cloudletRole keeps the NAT's mapping open, notices a lost hub, and reads the hub's clock.
type cloudletRole struct {
	d       *Dialer
	greeted chan struct{} // closed when the hub is first heard
	samples chan clockSample

	askAt time.Time // when to read the clock next; zero until greeted
	taken int
	best  clockSample

	lookout lookout
}

// newCloudletRole takes the best reading of an earlier Conn, if that still holds.
func newCloudletRole(d *Dialer, known clockSample) *cloudletRole {
	r := &cloudletRole{d: d, greeted: make(chan struct{}), samples: make(chan clockSample, firstSamples), best: known}
	if known.roundTrip > 0 {
		r.taken = firstSamples
	}
	return r
}

func (r *cloudletRole) heard(_ *Conn, now time.Time, p *lane.Packet, roundTrip time.Duration, _ net.Addr) {
	if r.askAt.IsZero() {
		r.askAt = now
		close(r.greeted)
	}
	if !p.Clock.IsZero() && roundTrip > 0 {
		r.consider(clockSample{p.Clock, now.Add(-roundTrip / 2), roundTrip})
	}
}

// consider passes on a reading unless it was slow: time spent in a queue in one
// direction shifts the midpoint by half as much.
func (r *cloudletRole) consider(s clockSample) {
	bar := r.best.roundTrip + s.at.Sub(r.best.at)/driftDivisor
	if r.taken > 0 && s.roundTrip > bar+sampleSlack {
		return
	}
	if r.taken == 0 || s.roundTrip < bar {
		r.best = s
	}
	r.taken++
	r.askAt = s.at.Add(sampleGap)
	if r.taken >= firstSamples {
		r.askAt = s.at.Add(min(max(2*r.d.epoch, 10*time.Second), 5*time.Minute))
	}
	select {
	case r.samples <- s:
	default:
	}
}

// reportClock calls OnClock, which may wait for a disk, away from the socket's reader.
func (r *cloudletRole) reportClock(c *Conn) {
	for first := true; ; first = false {
		select {
		case <-c.Done():
			return
		case s := <-r.samples:
			r.d.clockMu.Lock()
			if r.d.onClock != nil && c.Err() == nil {
				r.d.onClock(s.hubTime, s.at, s.roundTrip)
			}
			r.d.clockMu.Unlock()
		}
		if first {
			close(c.ready)
		}
	}
}

func (r *cloudletRole) answering(*Conn, *lane.Packet) {}

func (r *cloudletRole) tick(c *Conn, now time.Time) (next, giveUp time.Time) {
	if r.askAt.IsZero() {
		return now.Add(r.d.patience()), time.Time{}
	}
	keepAlive := r.d.keepAlive()
	if !now.Before(r.askAt) {
		c.lane.Ask()
		r.askAt = now.Add(keepAlive)
		if r.taken == 0 {
			r.askAt = now.Add(sampleGap)
		}
	}
	// Most keep-alives go unanswered, to save bytes. A restarted hub answers any with a reset.
	next = c.lastSent.Add(keepAlive)
	if !now.Before(next) {
		c.lane.Poke()
		if now.Sub(c.lastHeard) > 3*keepAlive {
			c.lane.Ask()
		}
		next = now.Add(keepAlive)
	}
	if since := c.lane.Unanswered(); !since.IsZero() {
		giveUp = since.Add(r.d.patience())
	}
	if len(r.d.hubs) > 1 {
		next = lane.Earlier(next, r.lookout.tick(r.d, c, r.best, now))
	}
	return lane.Earlier(next, r.askAt), giveUp
}
