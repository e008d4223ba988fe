package netem

import "time"

// Line is both directions of one stretch of the way. Several links may share it,
// as they do a terminal or a hub's line. It is safe for concurrent use.
type Line struct{ pipes [2]*pipe }

// NewLine returns an idle line. The seed decides which packets are lost.
func NewLine(up, down Shape, seed uint64) *Line {
	return &Line{[2]*pipe{Up: {wire: NewWire(up, seed, Up)}, Down: {wire: NewWire(down, seed, Down)}}}
}

// Set changes the shape of both directions.
func (l *Line) Set(shape Shape) {
	l.SetDirection(Up, shape)
	l.SetDirection(Down, shape)
}

// SetDirection changes the shape of one direction. Packets that are still
// queued leave at the new rate.
func (l *Line) SetDirection(d Direction, shape Shape) {
	l.pipes[d].reshape(shape, time.Now())
}

// SetCut cuts or mends both directions, and leaves the rest of their shapes.
func (l *Line) SetCut(cut bool) {
	for _, p := range l.pipes {
		p.mu.Lock()
		shape := p.wire.shape
		p.mu.Unlock()
		shape.Cut = cut
		p.reshape(shape, time.Now())
	}
}

// Overflowed returns the IP bytes that have found one direction's queue full.
func (l *Line) Overflowed(d Direction) int64 {
	p := l.pipes[d]
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wire.Overflowed()
}

// Busy reports whether one direction is sending a packet.
func (l *Line) Busy(d Direction) bool {
	p := l.pipes[d]
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.wire.queued(time.Now())) > 0
}

// before returns the hop that takes a packet across the line, and then to next.
func (l *Line) before(d Direction, next hop) hop {
	return func(data []byte, at time.Time) { l.pipes[d].offer(data, at, next) }
}
