package link

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
	"crest/internal/link/share"
)

// laneID names a lane of a Conn. One with a lower ID sends first.
type laneID int

const (
	rankingLane laneID = iota
	controlLane        // renews the keys, and carries what else the two ends tell each other
	dispatchLane
	photoLane
	laneCount
)

// A message on the control lane begins with one of these.
const (
	controlRenewal = iota
	controlTally
	controlVisit
	controlForwarded
	controlNeighbours
	controlCommon
	controlWindow
	// controlDate asks a cloudlet for the date, and answers with it in Unix seconds.
	controlDate
	// controlStandby passes on a follower's session ID and welcome, and controlSuccessor has the start of a hub's key.
	controlStandby
	controlSuccessor
	// controlFleet has a lane.Crowd's Fleet, in milliseconds.
	controlFleet
)

var classOf = [laneCount]budget.Class{budget.Ranking, budget.Control, budget.Dispatch, budget.Photo}

var rankOf = [laneCount]share.Rank{share.Ranking, share.Ranking, share.Dispatch, share.Photo}

// A cloudlet's acknowledgement of a plain dispatch waits cloudletHold for its next calls to ride on, and a hub's waits hubHold for its reply.
const cloudletHold, hubHold = 4 * time.Second, 400 * time.Millisecond

// Conn is an authenticated connection between a cloudlet and a hub. It is safe
// for concurrent use. It has a timer, and no goroutine.
type Conn struct {
	*line
	id      sessionID
	peer    string
	foreign bool
	end     end
	ctx     context.Context
	stop    context.CancelCauseFunc

	// divert, if set, takes some messages in place of Receive's caller.
	divert func(msg []byte) bool
	// handRound is set at a cloudlet that shares the common parts of messages with its neighbours.
	handRound *handRound

	mu sync.Mutex
	// changed is broadcast when something has arrived or left, or the Conn has ended.
	changed sync.Cond
	timer   *time.Timer
	dueAt   time.Time // of the timer
	route   route
	keys    keyring
	lanes   [laneCount]*lane.Lane // nil until used
	pacer   pacer
	streams streams
	guests  [laneCount][][]byte // what waits to be carried for neighbours
	guestAt time.Time           // when the last of that came
	// callLackedRoomAt is when a guest's call was last dropped.
	callLackedRoomAt time.Time
	inboxes          [laneCount]inbox
	unread           int // the weight of all that waits to be read

	proven    bool
	lastHeard time.Time
	lastSent  time.Time
	held      bool // our budget is holding back ranking messages
	peerHeld  bool
	plainTo   time.Time // until when the ranking's urgent messages go without spare pieces
	excusedTo time.Time // until when a budget may explain the peer's silence
}

// end is what differs between a hub and a cloudlet. Its methods run under the Conn's lock.
type end interface {
	// heard sees each packet that is newer than all before it on its lane.
	heard(c *Conn, now time.Time, p *lane.Packet, roundTrip time.Duration, from route, ipSize int)
	// flag sets a packet's Claim, and takeFlag reads the peer's.
	flag(c *Conn, id laneID, p *lane.Packet)
	takeFlag(c *Conn, now time.Time, id laneID, p *lane.Packet, roundTrip time.Duration)
	// alive takes a datagram of kindAlive.
	alive(c *Conn, from route)
	// relayed takes a datagram that the link has carried for a guest.
	relayed(guest byte, data []byte, from route)
	// control takes a message of the control lane.
	control(c *Conn, msg []byte) error
	// clock returns the time for a packet of the ranking lane, which may answer an Ask, or zero.
	clock(p *lane.Packet, answers bool) time.Time
	// frame returns the datagram for a sealed packet, which is at most extra bytes longer than one of kindSealed.
	frame(c *Conn, l *lane.Lane, p *lane.Packet, sealed []byte) datagram
	extra(c *Conn) int
	// probeGap is the longest wait between probes of a silent peer over a line that is not crowded, or zero for a keep-alive's.
	probeGap() time.Duration
	// photosFrom returns the end of a pause in photos, or else a time that has passed.
	photosFrom(c *Conn, now time.Time) time.Time
	// tick does timed work. It returns when to call it next, and when to give up on the peer, if ever.
	tick(c *Conn, now time.Time) (next, giveUp time.Time)
}

// newConn takes the keys of a handshake, and a guess of the round trip or zero.
// Nothing is sent until the Conn is woken.
func newConn(l *line, id sessionID, peer string, e end, k *keys, to route, roundTrip time.Duration) *Conn {
	now := time.Now()
	c := &Conn{
		line: l, id: id, peer: peer, foreign: k.foreign, end: e, route: to, keys: keyring{current: k, madeAt: now},
		pacer: newPacer(l.bytesPerSecond(), l.uplink.Terminal.Cloudlets, roundTrip), lastHeard: now, lastSent: now,
	}
	_, c.streams.atHub = e.(*hubEnd)
	c.changed.L = &c.mu
	c.ctx, c.stop = context.WithCancelCause(context.Background())
	c.lane(rankingLane).Ask() // ends the handshake, and measures the round trip
	return c
}

func (c *Conn) lane(id laneID) *lane.Lane {
	if c.lanes[id] == nil {
		o := lane.Options{
			BytesPerSecond: c.bytesPerSecond(), Overhead: PacketOverhead + c.route.overhead(), MaxProbeGap: c.keepAlive(), QuietProbeGap: c.end.probeGap(),
			RoundTrip: c.pacer.least, RetryBytes: int(min(c.uplink.BudgetBytes/8, 9000)), Line: c.flow,
		}
		if id == dispatchLane {
			if !c.foreign { // An earlier release would take it for a loss.
				o.PeerHold = min(hubHold, c.epoch/100)
			}
			if o.Hold = min(cloudletHold, c.epoch/10); c.streams.atHub {
				o.Hold, o.PeerHold = o.PeerHold, o.Hold
			}
		}
		c.lanes[id] = lane.New(o)
	}
	return c.lanes[id]
}

// locked runs f under the lock.
func (c *Conn) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// Peer returns the cloudlet's ID at a hub, and the hub's address at a cloudlet.
func (c *Conn) Peer() string { return c.peer }

// Foreign reports whether the peer has another dialect, and so speaks only the base protocol.
func (c *Conn) Foreign() bool { return c.foreign }

// Send queues a copy of msg on the ranking lane, and never blocks. Messages
// arrive in order and exactly once, for as long as the Conn lasts. A message
// above MaxMessage is refused, and a queue of twice that closes the Conn.
func (c *Conn) Send(msg []byte) error { return c.queue(rankingLane, msg, false) }

// SendUrgent is Send for a message that someone is waiting for. What the link
// carries in 1.2 s, from 4 to 11 KB, goes under an erasure code, so a few lost
// packets do not cost a timeout.
func (c *Conn) SendUrgent(msg []byte) error { return c.queue(rankingLane, msg, true) }

// SendDispatch is Send, or SendUrgent, for life-safety calls and what commanders ask for.
// Dispatches keep their own order, travel behind the ranking and ahead of photos,
// and go on when photos have spent their part of the budget. The peer must call ReceiveDispatch.
func (c *Conn) SendDispatch(msg []byte, urgent bool) error { return c.queue(dispatchLane, msg, urgent) }

func (c *Conn) queue(id laneID, msg []byte, urgent bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.Err(); err != nil {
		return err
	}
	isPlain := c.route.overTCP() || id == rankingLane && time.Now().Before(c.plainTo)
	err := c.lane(id).Queue(msg, urgent && !isPlain)
	if errors.Is(err, lane.ErrOverflow) {
		c.abort(err)
	}
	c.wakeIn(0)
	return err
}

// receive takes a datagram of the session from a socket's reader, and reports
// whether the peer sealed it. One that it did, but is malformed, ends the Conn.
func (c *Conn) receive(d datagram, from route) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.Err() != nil:
		return false
	case d.kind == kindAlive:
		c.end.alive(c, from)
		return false
	case d.kind == kindWelcome:
		d.body = d.body[min(welcomeSize, len(d.body)):]
	}
	nonce, plain, ok := c.keys.open(d.body)
	if !ok {
		return false
	}
	p, err := lane.Decode(nonce/uint64(laneCount), plain)
	if err == nil {
		err = c.absorb(time.Now(), laneID(nonce%uint64(laneCount)), p, from, d.ipSize(from))
	}
	if err != nil {
		c.abort(err)
	}
	c.pump()
	return true
}

func (c *Conn) absorb(now time.Time, id laneID, p *lane.Packet, from route, ipSize int) error {
	if p.Close {
		c.finish(errPeerClosed)
		return nil
	}
	c.noticePause(now)
	l := c.lane(id)
	narrow := l.Narrow()
	a, err := l.Absorb(now, p)
	if err != nil {
		return err
	}
	if l.Narrow() != narrow {
		logNarrow(c.peer)
	}
	c.pacer.measure(now, a.Feedback, id >= dispatchLane)
	c.end.takeFlag(c, now, id, p, a.RoundTrip)
	if a.Newest {
		c.end.heard(c, now, p, a.RoundTrip, from, ipSize)
		c.proven, c.lastHeard, c.peerHeld = true, now, p.Held
		if p.Held {
			c.excuse(now)
		}
		for _, other := range c.lanes {
			if other != nil && other != l {
				other.Resume()
			}
		}
	}
	if len(a.Relayed) > 0 {
		c.end.relayed(a.Relayed[0], a.Relayed[1:], from)
	}
	for _, msg := range a.Messages {
		if err := c.deliver(id, msg); err != nil {
			return err
		}
	}
	return nil
}

func (c *Conn) deliver(id laneID, msg []byte) (err error) {
	switch id {
	case controlLane:
		err = c.end.control(c, msg)
	case photoLane:
		err = c.takeFrame(msg)
	default:
		c.put(id, msg)
	}
	if c.changed.Broadcast(); c.unread > lane.MaxQueued {
		return lane.ErrOverflow
	}
	return err
}

// Proven reports whether the peer has been heard. A new leader speaks to cloudlets
// before it has heard them, and what it says can be read only with their keys.
func (c *Conn) Proven() (proven bool) {
	c.locked(func() { proven = c.proven })
	return proven
}

// AwaitsAck reports whether the peer has yet to acknowledge something.
func (c *Conn) AwaitsAck() (awaits bool) {
	c.locked(func() { awaits = !unanswered(c).IsZero() })
	return awaits
}

// LastHeard returns when the peer was last heard, by the local clock. A cloudlet
// that can reach its hub sends something every third of an epoch, within 1 to 25 s.
func (c *Conn) LastHeard() (at time.Time) {
	c.locked(func() { at = c.lastHeard })
	return at
}

// RoundTrip returns the link's shortest round trip, or zero if none is known.
func (c *Conn) RoundTrip() (least time.Duration) {
	c.locked(func() { least = c.pacer.least })
	return least
}

func (c *Conn) currentRoute() (r route) {
	c.locked(func() { r = c.route })
	return r
}

func (c *Conn) pending() (bytes int) {
	c.locked(func() { bytes = c.lanes[rankingLane].Pending() })
	return bytes
}

func (c *Conn) overBudget() (over bool) {
	c.locked(func() { over = (c.held || c.peerHeld) && time.Now().Before(c.excusedTo) })
	return over
}

// ifOpen returns the Conn, or nil if it is nil or has ended.
func (c *Conn) ifOpen() *Conn {
	if c == nil || c.Err() != nil {
		return nil
	}
	return c
}

// Context ends with the Conn.
func (c *Conn) Context() context.Context { return c.ctx }

// Done is closed when the Conn has ended.
func (c *Conn) Done() <-chan struct{} { return c.ctx.Done() }

// Err returns why the Conn ended, or nil while it lasts.
func (c *Conn) Err() error { return context.Cause(c.ctx) }

// Close ends the Conn at once, and tells the peer. Messages still under way may be lost.
func (c *Conn) Close() error {
	c.closeFor(net.ErrClosed)
	return nil
}

func (c *Conn) closeFor(cause error) { c.locked(func() { c.abort(cause) }) }

// drop is closeFor without a word to the peer.
func (c *Conn) drop(cause error) { c.locked(func() { c.finish(cause) }) }

// abort is closeFor for a caller that holds the lock.
func (c *Conn) abort(cause error) {
	if c.Err() == nil {
		c.transmit(rankingLane, budget.Control, c.lanes[rankingLane].Farewell())
		c.finish(cause)
	}
}

func (c *Conn) finish(cause error) {
	c.stop(cause)
	if c.changed.Broadcast(); c.timer != nil {
		c.timer.Stop()
	}
	c.keys = keyring{}
	for id := range laneCount {
		c.startHandler(id)
	}
}
