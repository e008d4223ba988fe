package link

import (
	"cmp"
	"time"

	"crest/internal/link/lane"
)

const (
	// pacedShare is the part of the link's rate that dispatches and photos may reach.
	pacedShare = 0.92
	// startRate, in bytes a second, is where each burst begins, since the link
	// may have slowed since the last. Dispatches fall no lower than minRate,
	// and photos than minPhotoRate, since twenty links may share what one slow one has.
	startRate    = 7500
	minRate      = 800
	minPhotoRate = 100
	// slowestPacket is a full packet's time on a link of 20 kbps. More than that is a queue.
	slowestPacket = 380 * time.Millisecond
	// restAfter is the pause that separates two bursts.
	restAfter = 3 * time.Second
	// queueTarget is the delay, beyond one packet's own, that shows a queue.
	queueTarget = 80 * time.Millisecond
	maxJitter   = 300 * time.Millisecond
	// mostDelay bounds what jitter and a packet's own time together may explain, since others' packets look like both.
	mostDelay = 650 * time.Millisecond
	// roundingSlack allows for the time that a peer holds a packet being given in whole milliseconds.
	roundingSlack = 2 * time.Millisecond
	// proofPackets is more than a shaper's token bucket usually lets through at once. A slow link has proofTime for them.
	proofPackets = 10
	proofTime    = 5 * time.Second
	// rankingShadow follows each piece of a ranking message, so that no photo gets in front of its spare pieces.
	rankingShadow = 40 * time.Millisecond
	// fullPacket is the IP size of a packet of photos.
	fullPacket = lane.MaxSegment + 60
)

// pacer keeps dispatches and photos below the link's real rate, so that no queue
// builds in front of the ranking. It goes by delay, and by loss only when that is heavy.
type pacer struct {
	declared, start float64
	// least is the shortest round trip, or a guess, or zero.
	least time.Duration

	rate       float64
	limit      float64   // the rate at which this burst last met a queue, or zero
	idleAt     time.Time // when all that was sent will have left, at rate
	dispatchAt time.Time // the same, at no less than minRate
	lastSent   time.Time
	// lastDelay is that of the last packet since the pause that ended at resumedAt. A queue
	// of ours only grows between pauses, so the falls in delay show the link's jitter.
	resumedAt         time.Time
	lastDelay, jitter time.Duration
	// lossyAt is when loss was last heavy.
	lossyAt time.Time
	// A change of rate takes a round trip to show. round holds what has been seen since the last.
	round round
}

type round struct {
	began       time.Time
	acked, lost int
	// unproven is how many more packets must cross without delay before the next rise.
	unproven int
}

// newPacer takes the number of links that share the rate, or zero. It expects half of them to send at once.
func newPacer(declared float64, sharers int, roundTrip time.Duration) pacer {
	start := min(declared*pacedShare/float64(max(sharers/2, 1)), startRate)
	return pacer{declared: declared, start: start, least: roundTrip, rate: start}
}

func airtime(size int, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}

// window bounds what is under way, which is what would queue if the link slowed suddenly.
func (p *pacer) window() int {
	return int(p.rate*(cmp.Or(p.least, time.Second)+2*queueTarget+p.jitter).Seconds()) + 2*lane.MaxSegment
}

// sent counts a packet of any lane.
func (p *pacer) sent(now time.Time, size int, id laneID, hasData bool) {
	paced := id >= dispatchLane && hasData
	if paced {
		if now.Sub(p.lastSent) > restAfter+p.least {
			p.rate, p.limit, p.round = min(max(p.rate, minRate), p.start), 0, round{began: now}
			p.resumedAt, p.lastDelay = now, 0
		}
		p.lastSent = now
	}
	// A little credit is kept, so that late timers do not lower the rate.
	from, rate := later(p.idleAt, now.Add(-2*time.Millisecond)), p.declared
	if paced {
		rate = p.rate
	}
	if p.idleAt = from.Add(airtime(size, rate)); id == rankingLane && hasData {
		p.idleAt = later(p.idleAt, now.Add(rankingShadow))
	}
	if p.dispatchAt = p.idleAt; p.rate < minRate {
		p.dispatchAt = now.Add(airtime(size, minRate))
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// measure takes an acknowledgement of any lane.
func (p *pacer) measure(now time.Time, f lane.Feedback, paced bool) {
	if f.RoundTrip == 0 {
		return
	}
	if p.least == 0 || f.RoundTrip < p.least {
		p.least = f.RoundTrip
	}
	sentAt := now.Add(-f.RoundTrip)
	if !paced || sentAt.Before(p.resumedAt.Add(-roundingSlack)) {
		return
	}
	r, delay, full := &p.round, min(f.RoundTrip-p.least, restAfter), f.Acked > lane.MaxSegment/2
	if full {
		p.jitter = min(max(p.jitter-p.jitter/256, p.lastDelay-delay), maxJitter)
		p.lastDelay = delay
	}
	r.acked, r.lost = r.acked+f.Acked, r.lost+f.Lost
	capacity := float64(min(f.Acked, fullPacket)) / max(delay, time.Microsecond).Seconds()
	heavyLoss := r.lost >= 3*lane.MaxSegment && r.lost > r.acked/3
	if heavyLoss {
		p.lossyAt = now
	}
	own := min(airtime(fullPacket, p.rate), max(slowestPacket, airtime(fullPacket, p.declared)))
	switch queue := delay - own; {
	case queue > queueTarget+min(2*p.jitter, max(mostDelay-own, 0)) || heavyLoss:
		p.slowDown(now, max(queue, 0), capacity)
	case full && !sentAt.Before(r.began.Add(-roundingSlack)) && r.acked >= 2*r.lost:
		if r.unproven--; r.unproven <= 0 {
			p.speedUp(now, capacity)
		}
	}
}

func (p *pacer) slowDown(now time.Time, queue time.Duration, capacity float64) {
	if p.rate <= minPhotoRate {
		p.least += queue / 2 // it is no queue of ours, so the path has grown longer
	}
	p.limit = p.rate
	p.rate = max(min(p.rate*0.7, max(capacity*pacedShare, p.rate*0.6)), min(minPhotoRate, p.declared*pacedShare))
	p.idleAt = later(p.idleAt, now).Add(queue) // the pause drains the queue
	if p.rate >= minRate {
		p.dispatchAt = p.idleAt
	}
	p.round, p.resumedAt, p.lastDelay = round{began: p.idleAt}, p.idleAt, 0
}

// speedUp goes toward the capacity that the delay of one packet shows. That may be too low under
// jitter, so the rate always creeps up, and too high behind a token bucket, so it at most doubles.
func (p *pacer) speedUp(now time.Time, capacity float64) {
	rate := min(max(capacity*pacedShare, p.rate*1.25), p.rate*2)
	if p.rate < p.limit*1.1 { // beyond that, the queue was only jitter
		rate = p.rate * 1.06
	}
	p.rate, p.round = min(rate, p.declared*pacedShare), round{began: now, unproven: min(proofPackets, int(rate*proofTime.Seconds()/fullPacket))}
}
