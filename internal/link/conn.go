package link

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

// inboxCost is what a message weighs in the inbox beyond its bytes.
const inboxCost = 64

// Conn is an authenticated connection between a cloudlet and a hub. It is safe
// for concurrent use.
type Conn struct {
	s        *session
	peer     string
	role     role
	out, in  seal
	wake     chan struct{} // for the sending goroutine
	readable chan struct{}
	ready    chan struct{} // closed once the cloudlet has the hub's time

	photosOpen chan struct{} // closed once quic is set
	quic       *quic.Conn

	// divert, if set, takes some messages in place of Receive's caller.
	divert func(msg []byte) bool

	mu        sync.Mutex
	lane      *lane.Lane
	inbox     [][]byte
	inboxSize int
	lastHeard time.Time
	lastSent  time.Time
	held      bool // our budget is holding back messages
	peerHeld  bool
	excusedTo time.Time // until when a budget may explain the peer's silence
}

// role is what differs between the two ends. Its methods run under the Conn's lock.
type role interface {
	// heard sees each packet that is newer than all before it.
	heard(c *Conn, now time.Time, p *lane.Packet, roundTrip time.Duration, from net.Addr)
	// alive takes a datagram of kindAlive.
	alive(c *Conn, from net.Addr)
	// answering may add to a packet that answers an Ask.
	answering(c *Conn, p *lane.Packet)
	// frame returns the datagram for a sealed packet.
	frame(c *Conn, p *lane.Packet, sealed []byte) datagram
	// extra is what frame now adds beyond a header.
	extra() int
	// tick does timed work. It returns when to call it next, and when to give up on the peer, if ever.
	tick(c *Conn, now time.Time) (next, giveUp time.Time)
}

// newConn takes the keys of a handshake. Nothing is sent until run is called.
func newConn(s *session, peer string, r role, out, in seal) *Conn {
	now := time.Now()
	c := &Conn{
		s: s, peer: peer, role: r, out: out, in: in,
		wake: make(chan struct{}, 1), readable: make(chan struct{}, 1),
		ready: make(chan struct{}), photosOpen: make(chan struct{}),
		lastHeard: now, lastSent: now,
	}
	c.lane = lane.New(lane.Options{
		BytesPerSecond: s.bytesPerSecond(), Overhead: PacketOverhead + ipOverhead(s.address()), MaxProbeGap: s.keepAlive(),
	})
	c.lane.Ask() // ends the handshake, and measures the round trip
	return c
}

// await waits for ch to be closed, and fails if the Conn or ctx ends first.
func (c *Conn) await(ctx context.Context, ch <-chan struct{}) error {
	select {
	case <-ch:
		return nil
	case <-c.Done():
		return c.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Peer returns the cloudlet's ID at a hub, and the hub's address at a cloudlet.
func (c *Conn) Peer() string { return c.peer }

// Send queues a copy of msg on the ranking lane, and never blocks. Messages
// arrive in order and exactly once, for as long as the Conn lasts. A message
// above MaxMessage is refused, and a queue of twice that closes the Conn.
func (c *Conn) Send(msg []byte) error { return c.queue(msg, false) }

// SendUrgent is Send for a message that someone is waiting for. What the link
// carries in 1.2 s, from 4 to 11 KB, goes under an erasure code, so a few lost
// packets do not cost a timeout.
func (c *Conn) SendUrgent(msg []byte) error { return c.queue(msg, true) }

func (c *Conn) queue(msg []byte, urgent bool) error {
	if err := c.Err(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.lane.Queue(msg, urgent)
	if errors.Is(err, lane.ErrOverflow) {
		c.abort(err)
	}
	signal(c.wake)
	return err
}

// Receive returns the next message. Those that arrived before the Conn ended
// are still returned, and then the cause.
func (c *Conn) Receive(ctx context.Context) ([]byte, error) {
	for {
		ended := c.Err()
		if msg, ok := c.pop(); ok {
			if c.divert != nil && c.divert(msg) {
				continue
			}
			return msg, nil
		}
		if ended != nil {
			return nil, ended
		}
		select {
		case <-c.readable:
		case <-c.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Conn) pop() ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.inbox) == 0 {
		return nil, false
	}
	msg := c.inbox[0]
	c.inbox[0], c.inbox = nil, c.inbox[1:]
	c.inboxSize -= len(msg) + inboxCost
	if len(c.inbox) > 0 {
		signal(c.readable)
	}
	return msg, true
}

// LastHeard returns when the peer was last heard, by the local clock. A cloudlet
// that can reach its hub sends something every third of an epoch, within 1 to 25 s.
func (c *Conn) LastHeard() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastHeard
}

func (c *Conn) pending() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lane.Pending()
}

// Done is closed when the Conn has ended.
func (c *Conn) Done() <-chan struct{} { return c.s.ctx.Done() }

// Err returns why the Conn ended, or nil while it lasts.
func (c *Conn) Err() error { return context.Cause(c.s.ctx) }

// Close ends the Conn at once, and tells the peer. Messages still under way may be lost.
func (c *Conn) Close() error {
	c.closeFor(net.ErrClosed)
	return nil
}

func (c *Conn) closeFor(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.abort(cause)
}

// abort is closeFor for a caller that holds the lock.
func (c *Conn) abort(cause error) {
	if c.Err() == nil {
		c.transmit(budget.Control, c.lane.Farewell())
		c.s.end(cause)
	}
}

func (c *Conn) overBudget() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return (c.held || c.peerHeld) && time.Now().Before(c.excusedTo)
}
