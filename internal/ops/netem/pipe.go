package netem

import (
	"sync"
	"time"
)

// hop takes a packet that has come so far at the given time.
type hop func(data []byte, at time.Time)

// pipe runs a wire in real time. It costs one timer, and nothing while idle.
type pipe struct {
	mu    sync.Mutex
	wire  *Wire
	timer *time.Timer
}

func (p *pipe) offer(data []byte, at time.Time, next hop) {
	p.queue(packet{data: data, ipBytes: len(data) + HeaderBytes, next: next}, at)
}

func (p *pipe) queue(added packet, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wire.queue(added, at)
	p.advance()
}

func (p *pipe) untilHalfEmpty() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wire.untilHalfEmpty(time.Now())
}

func (p *pipe) reshape(shape Shape, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wire.Reshape(shape, at)
	p.advance()
}

func (p *pipe) wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance()
}

// advance delivers what is due and sets the timer for the rest.
func (p *pipe) advance() {
	p.wire.drain(time.Now(), func(arrived packet, at time.Time) { arrived.next(arrived.data, at) })
	due, ok := p.wire.Next()
	switch {
	case !ok:
	case p.timer == nil:
		p.timer = time.AfterFunc(time.Until(due), p.wake)
	default:
		p.timer.Reset(time.Until(due))
	}
}
