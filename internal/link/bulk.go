package link

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"crest/internal/base/wire"
	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

// The photo lane's messages are frames: a varint of the stream's ID and the
// frame's kind, and then data. A stream gets its ID with its first frame. A hub's IDs are odd.
const (
	frameData = iota
	frameLast
	frameAbort
	frameKinds
)

const (
	// maxFrame leaves room in one packet for the frame's length and header.
	maxFrame = lane.MaxSegment - 6
	// writeBuffer is how much may wait in a stream before a write blocks.
	writeBuffer = 32 << 10
	// streamCost is what a stream weighs until it is accepted.
	streamCost = 4 << 10
	// gatherFor lets a Close share a packet with the Write before it.
	gatherFor = time.Millisecond
	// Short requests and replies are coded while the photos' budget has codeAbove bytes left.
	codeAbove = 20_000
)

var (
	errAborted     = errors.New("the stream was aborted")
	errWriteClosed = errors.New("the stream is closed for writing")
)

// streams holds a Conn's streams, under its lock.
type streams struct {
	atHub        bool
	byID         map[uint64]*Bulk
	sending      []*Bulk // those with a frame to send
	unaccepted   []*Bulk
	ours, theirs uint64 // the highest ID that each end has used
	// urged is a stream whose request has yet to be acknowledged, or nil.
	urged *Bulk
}

// Bulk is a two-way stream on the photo lane. One goroutine may read while
// another writes. Its bytes are paced, and wait while the budget is down to the
// ranking reserve. Of several streams, the one with the least left goes first.
type Bulk struct {
	conn           *Conn
	id             uint64
	unsent, unread []byte
	closed         bool // by Close
	sentAll        bool
	gotAll         bool
	aborted        bool
	// readable is what AfterReadable has yet to start.
	readable func()
}

// OpenBulk opens a stream. The peer learns of it with the first write.
func (c *Conn) OpenBulk(ctx context.Context) (*Bulk, error) {
	if err := errors.Join(c.Err(), ctx.Err()); err != nil {
		return nil, err
	}
	return &Bulk{conn: c}, nil
}

// RequestBulk opens a stream with a request of a few bytes, for data that comes the other way.
// The request is sent even while calls leave photos none of this end's budget.
func (c *Conn) RequestBulk(ctx context.Context, request []byte) (*Bulk, error) {
	b, err := c.OpenBulk(ctx)
	if err == nil {
		c.locked(func() {
			b.unsent, c.streams.urged = slices.Clone(request), b
			b.schedule()
			c.pump()
		})
	}
	return b, err
}

// isUrging reports whether the photo lane serves only a request, and the frames that were ahead of it.
func (c *Conn) isUrging() bool {
	s := &c.streams
	if s.urged != nil && !slices.Contains(s.sending, s.urged) && c.lane(photoLane).Pending() == 0 {
		s.urged = nil
	}
	return s.urged != nil
}

func (c *Conn) classOf(id laneID) budget.Class {
	if id == photoLane && c.isUrging() {
		return budget.Request
	}
	if id == photoLane && c.hasGuests() {
		return budget.HostPhoto
	}
	return classOf[id]
}

// AcceptBulk returns the next stream that the peer has opened.
func (c *Conn) AcceptBulk(ctx context.Context) (*Bulk, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.streams
	if err := c.await(ctx, func() bool { return len(s.unaccepted) > 0 }); err != nil {
		return nil, err
	}
	b := s.unaccepted[0]
	s.unaccepted = slices.Delete(s.unaccepted, 0, 1)
	c.unread -= streamCost
	return b, nil
}

// AfterReadable starts f in a goroutine once Read would not wait, so that a stream
// which may be silent for hours needs none meanwhile.
func (b *Bulk) AfterReadable(f func()) {
	once := sync.OnceFunc(func() { go f() })
	stop := context.AfterFunc(b.conn.ctx, once)
	b.conn.locked(func() {
		b.readable = func() { stop(); once() }
		b.notify()
	})
}

func (b *Bulk) mayRead() bool { return len(b.unread) > 0 || b.gotAll || b.aborted }

func (b *Bulk) notify() {
	if b.readable != nil && b.mayRead() {
		b.readable()
		b.readable = nil
	}
}

func (b *Bulk) Read(p []byte) (int, error) {
	c := b.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.await(context.Background(), b.mayRead)
	switch {
	case err != nil:
		return 0, err
	case b.aborted:
		return 0, errAborted
	case len(b.unread) == 0:
		return 0, io.EOF
	}
	n := copy(p, b.unread)
	b.unread, c.unread = b.unread[n:], c.unread-n
	return n, nil
}

func (b *Bulk) Write(p []byte) (written int, err error) {
	c := b.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for chunk := range slices.Chunk(p, writeBuffer) {
		_ = c.await(context.Background(), func() bool { return len(b.unsent) < writeBuffer || b.aborted }) // writable says why
		if err := b.writable(); err != nil {
			return written, err
		}
		b.unsent, written = append(b.unsent, chunk...), written+len(chunk)
		b.schedule()
	}
	return written, nil
}

func (b *Bulk) writable() error {
	switch {
	case b.aborted:
		return errAborted
	case b.closed:
		return errWriteClosed
	}
	return b.conn.Err()
}

// Close ends the writing side. The peer still gets what was written, then io.EOF.
func (b *Bulk) Close() (err error) {
	b.conn.locked(func() {
		if err = b.writable(); err == nil {
			b.closed = true
			b.schedule()
		}
	})
	return err
}

// Abort ends both sides at once, and drops what has not been sent or read.
func (b *Bulk) Abort() {
	b.conn.locked(func() {
		tell := b.conn.streams.byID[b.id] == b
		if !b.aborted {
			b.discard()
		}
		if tell {
			b.schedule()
		}
	})
}

func (b *Bulk) discard() {
	c := b.conn
	c.unread -= len(b.unread)
	b.aborted, b.unsent, b.unread = true, nil, nil
	b.unschedule()
	delete(c.streams.byID, b.id)
	b.notify()
	c.changed.Broadcast()
}

func (b *Bulk) schedule() {
	if s := &b.conn.streams; !slices.Contains(s.sending, b) {
		if s.sending = append(s.sending, b); len(s.sending) == 1 {
			// The timer may be set for sooner, so this has its own.
			time.AfterFunc(gatherFor, func() { b.conn.locked(b.conn.pump) })
		}
	}
}

func (b *Bulk) unschedule() {
	s := &b.conn.streams
	s.sending = slices.DeleteFunc(s.sending, func(other *Bulk) bool { return other == b })
}

func (s *streams) add(b *Bulk) {
	if s.byID == nil {
		s.byID = map[uint64]*Bulk{}
	}
	s.byID[b.id] = b
}

func (b *Bulk) forgetIfDone() {
	if b.sentAll && b.gotAll {
		delete(b.conn.streams.byID, b.id)
	}
}

// feedPhotos gives the photo lane one frame, once it has sent the last. So a stream
// that is aborted wastes no more, and a short one need not wait behind a long one.
func (c *Conn) feedPhotos() {
	if len(c.streams.sending) == 0 || c.lane(photoLane).Unsent() > 0 {
		return
	}
	b := slices.MinFunc(c.streams.sending, func(a, b *Bulk) int { return len(a.unsent) - len(b.unsent) })
	if c.isUrging() {
		if b = c.streams.urged; !slices.Contains(c.streams.sending, b) {
			return
		}
	}
	l, frame := c.lanes[photoLane], b.nextFrame()
	alone := l.Pending() == 0 && len(c.streams.sending) == 0
	_ = l.Queue(frame, alone && !c.route.overTCP() && c.account.Room(budget.Photo) > codeAbove) // one frame always fits
	c.changed.Broadcast()
}

func (b *Bulk) nextFrame() []byte {
	if s := &b.conn.streams; b.id == 0 {
		if s.ours += 2; s.atHub {
			s.ours |= 1
		}
		b.id = s.ours
		s.add(b)
	}
	kind, data := frameData, b.unsent[:min(len(b.unsent), maxFrame)]
	if b.unsent = b.unsent[len(data):]; len(b.unsent) == 0 {
		b.unsent = nil
		b.unschedule()
		if b.aborted {
			kind = frameAbort
		} else if b.closed {
			kind, b.sentAll = frameLast, true
			b.forgetIfDone()
		}
	}
	return append(binary.AppendUvarint(nil, b.id*frameKinds+uint64(kind)), data...)
}

func (c *Conn) takeFrame(frame []byte) error {
	header, n := binary.Uvarint(frame)
	if n <= 0 {
		return wire.ErrMalformed
	}
	s, id, kind, data := &c.streams, header/frameKinds, header%frameKinds, frame[n:]
	if id > s.theirs && (id%2 == 1) != s.atHub {
		b := &Bulk{conn: c, id: id}
		s.theirs, s.unaccepted, c.unread = id, append(s.unaccepted, b), c.unread+streamCost
		s.add(b)
	}
	switch b := s.byID[id]; {
	case b == nil: // it has ended here
	case kind == frameAbort:
		b.discard()
	case b.gotAll:
		return wire.ErrMalformed
	default:
		b.unread, b.gotAll, c.unread = append(b.unread, data...), kind == frameLast, c.unread+len(data)
		b.notify()
		b.forgetIfDone()
	}
	return nil
}
