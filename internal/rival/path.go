package rival

import (
	"math"
	"math/rand/v2"
	"time"

	"crest/internal/netem"
)

// shape returns each direction of the cloudlet's link.
func (l *log) shape() netem.Shape {
	return netem.Shape{Kbps: l.Kbps, Delay: time.Duration(l.RTTMs / 2 * float64(time.Millisecond)), Loss: l.Loss}
}

func airtime(shape netem.Shape, bytes int) time.Duration {
	return time.Duration(float64(bytes) * 8 / shape.Kbps * float64(time.Millisecond))
}

// path is one direction of a link in virtual time. As in netem, it is a bounded
// queue, a wire of fixed rate, a delay, and then loss.
type path struct {
	netem.Shape
	// burst is the mean length of a fade, or zero for independent losses.
	burst  time.Duration
	random *rand.Rand
	losing bool
	idleAt time.Time
	// flying is in order of arrival.
	flying []datagram
	// bytes counts all that was offered, at IP level.
	bytes int
}

type datagram struct {
	number  uint64
	data    []byte
	arrives time.Time
}

func (p *path) offer(now time.Time, d datagram) {
	size := len(d.data) + packetOverhead
	p.bytes += size
	sent := later(p.idleAt, now).Add(airtime(p.Shape, size))
	if sent.Sub(now) > airtime(p.Shape, netem.DefaultQueueBytes) {
		return
	}
	p.losing = p.random.Float64() < p.lossChance(sent.Sub(p.idleAt))
	p.idleAt, d.arrives = sent, sent.Add(p.Delay)
	if !p.losing {
		p.flying = append(p.flying, d)
	}
}

// lossChance is for a packet that leaves the given time after the last. The link
// fades at random moments, for Loss of all time. Bursts are timed, not counted
// in packets, or on a quiet link one would last for minutes.
func (p *path) lossChance(after time.Duration) float64 {
	if p.burst == 0 {
		return p.Loss
	}
	memory := math.Exp(-after.Seconds() / p.burst.Seconds() / (1 - p.Loss))
	if p.losing {
		return p.Loss + (1-p.Loss)*memory
	}
	return p.Loss * (1 - memory)
}

// next returns when a packet next arrives, or zero.
func (p *path) next() time.Time {
	if len(p.flying) == 0 {
		return time.Time{}
	}
	return p.flying[0].arrives
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
