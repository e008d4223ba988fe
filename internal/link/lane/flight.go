package lane

import (
	"slices"
	"time"
)

const (
	// spareSpan is the time over which a coded segment's spare pieces are spread.
	// Among hundreds of links some piece is always lost, so it adds to every ranking's delay.
	spareSpan = 60 * time.Millisecond
	// On a crowded line they wait up to sparePause, so that the others' needed pieces get ahead of them.
	sparePause = 400 * time.Millisecond
	// A large fleet's pieces are spread by its Crowd.Fleet, but by no more than mostSpread, since the ranking waits for them.
	mostSpread = 500 * time.Millisecond
	// What defeats a code is most likely a fade, which may not be over. So an urgent
	// segment's first retry is repeated retryGap apart, for about retryBytes.
	retryGap   = 250 * time.Millisecond
	retryBytes = 2700
	maxRetries = 10
)

// flight is a segment that has been cut and not acknowledged.
type flight struct {
	whole Piece
	// offset is the bytes of all segments before it.
	offset int64
	// awaited says that an urgent message needs it, and urgent that the line has room to hurry it.
	awaited, urgent bool

	packet uint64 // the last one to carry any of it
	sentAt time.Time
	missed int // how often a later packet has arrived without it

	// pieces are still to be sent, the next at dueAt. The peer cannot do without
	// the first needed of them. The rest go gap apart, if the budget has room.
	pieces []Piece
	needed int
	dueAt  time.Time
	gap    time.Duration
	// pause is added before the first spare piece.
	pause time.Duration
}

// encode has the segment sent under a code, with its spare pieces over a span of time.
func (f *flight) encode(now time.Time, c code, span time.Duration) {
	f.pieces, f.needed, f.dueAt, f.gap = c.split(f.whole), c.need, now, span/time.Duration(c.spare)
}

// send has the segment sent so many times, or until it is acknowledged. It goes
// whole, unless it is larger than limit.
func (f *flight) send(at time.Time, times, limit int) {
	once := []Piece{f.whole}
	if size := len(f.whole.Data); size > limit {
		once = code{need: (size + limit - 1) / limit}.split(f.whole)
	}
	f.pieces, f.needed, f.dueAt, f.gap = slices.Repeat(once, times), len(once), at, retryGap/time.Duration(len(once))
}

// back adds copies of a segment that went without a code, if none are on their way. On
// a crowded line the segment is most likely in the queue, which copies would lengthen for all.
func (f *flight) back(now time.Time, crowded bool) {
	if !f.urgent && len(f.pieces) == 0 && !crowded {
		f.pieces, f.dueAt, f.gap = []Piece{f.whole, f.whole}, now, spareSpan
	}
	f.urgent = true
}

// next takes the piece that is due, for a packet.
func (f *flight) next(now time.Time, packet uint64) *Piece {
	piece := &f.pieces[0]
	f.pieces, f.needed, f.packet, f.sentAt = f.pieces[1:], max(f.needed-1, 0), packet, now
	switch {
	case len(f.pieces) == 0:
		f.dueAt = time.Time{}
	case f.needed == 0:
		f.dueAt, f.pause = now.Add(f.gap+f.pause), 0
	}
	return piece
}
