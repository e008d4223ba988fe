// Package lane carries messages in order and exactly once over datagrams that
// may be lost, repeated or reordered. It is built for a few small messages whose
// delay matters: it can add an erasure code rather than wait for a timer, and its
// timers recover at once from a silence of any length.
//
// A Lane does no I/O and is not safe for concurrent use. Its owner passes each
// authenticated packet to Absorb, and calls Emit until it returns nil after
// every other call and whenever the time given by Wake arrives.
package lane

import (
	"errors"
	"fmt"
	"time"
)

const (
	// MaxMessage is the size of the largest message.
	MaxMessage = 8 << 20
	// MaxQueued bounds the bytes that wait to be sent.
	MaxQueued = 2 * MaxMessage
	// span is how many segments may be under way, which is what one Ack describes.
	span = 64
	// ackDelay lets a quick reply carry the acknowledgement of its request.
	ackDelay = 20 * time.Millisecond
)

var (
	// ErrTooLarge refuses a message, and leaves the lane as it was.
	ErrTooLarge = fmt.Errorf("a message may have at most %d bytes; split it", MaxMessage)
	// ErrOverflow means that messages come faster than they are taken away.
	ErrOverflow = errors.New("too many messages are waiting; the link or its reader is too slow")
)

// Lane is one end of a connection.
type Lane struct {
	out    sender
	in     receiver
	number uint64 // of the last packet sent
	poked  bool
}

// Options describe the link under a lane.
type Options struct {
	// BytesPerSecond is the link's declared rate.
	BytesPerSecond float64
	// Overhead is what the layers below add to each packet.
	Overhead int
	// MaxProbeGap is the longest wait between probes of a silent peer. QuietProbeGap, if set and shorter, is that on a line that is not crowded.
	MaxProbeGap, QuietProbeGap time.Duration
	// RetryBytes, if set, raises what may go on repeating an urgent message that seems lost.
	RetryBytes int
	// RoundTrip, if set, serves until the lane has measured one.
	RoundTrip time.Duration
	// Hold, if set, is how long the acknowledgement of a message that is not urgent may
	// wait to ride on a reply. PeerHold is the peer's, which timeouts allow for.
	Hold, PeerHold time.Duration
	// Line may be nil.
	Line Line
}

// New returns a lane that has sent and received nothing.
func New(o Options) *Lane {
	if o.Line == nil {
		o.Line = alone{}
	}
	l := &Lane{
		out: sender{Options: o, path: path{window: o.quickBytes()}},
		in:  receiver{hold: o.Hold, early: map[uint64][]byte{}, parts: map[uint64][]*Piece{}},
	}
	l.out.choose = func(size int) code { return fit(size, l.in.loss.loss()) }
	return l
}

// Queue adds a copy of msg to what is to be sent. If it is urgent and small, it
// goes in pieces of which some may be lost, and what it waits behind is repeated.
func (l *Lane) Queue(msg []byte, urgent bool) error { return l.out.queue(msg, urgent) }

// Stagger holds the next message back for a random moment, because the whole of a large fleet sends one now.
func (l *Lane) Stagger(now time.Time) {
	l.out.heldUntil = now.Add(upTo(l.out.spread(l.out.Line.Crowd(now)) / 2))
}

// Poke has a packet sent, if only an empty one.
func (l *Lane) Poke() { l.poked = true }

// Ask has the peer probed until it answers. It does nothing while the lane is
// waiting for an answer anyway.
func (l *Lane) Ask() { l.out.ask = l.out.ask || l.out.probeAt.IsZero() }

// Probe is Ask at once, whatever the lane waits for. An urgent one is repeated, in case of loss.
func (l *Lane) Probe(now time.Time, urgent bool) {
	if l.out.ask = true; urgent {
		l.out.pings, l.out.pingAt = probePings, now
	}
}

// Repeat sends each urgent segment once more, as a spare piece, if all of its pieces have left and no timeout has passed.
func (l *Lane) Repeat(now time.Time) {
	for _, f := range l.out.flights {
		if f.urgent && len(f.pieces) == 0 && !l.Retrying() {
			f.pieces, f.dueAt = []Piece{f.whole}, now
		}
	}
}

// Resume has a lane that has given up resending probe at once, since the link has healed.
func (l *Lane) Resume() { l.out.resume() }

// Limit sets the bytes that may be under way, for an owner that judges the link's rate itself.
func (l *Lane) Limit(bytes int) { l.out.limit = bytes }

// Narrow reports whether the path loses large packets, so that the lane sends small ones.
func (l *Lane) Narrow() bool { return l.out.path.narrow }

// Unsent returns the bytes that have yet to be sent for the first time.
func (l *Lane) Unsent() int { return len(l.out.unsent) }

// Retrying reports whether a timeout has passed since the last acknowledgement.
func (l *Lane) Retrying() bool { return l.out.timeouts > 0 }

// HasRetriedInVain reports whether two have.
func (l *Lane) HasRetriedInVain() bool { return l.out.timeouts > 1 }

// Pending returns the bytes that the peer has yet to acknowledge, sent or not.
func (l *Lane) Pending() int { return len(l.out.unsent) + l.out.inFlight() }

// Delivered returns the bytes that the peer is known to have without a gap.
func (l *Lane) Delivered() int64 {
	if len(l.out.flights) == 0 {
		return l.out.cutBytes
	}
	return l.out.flights[0].offset
}

// Queued returns what Delivered will be when every message has arrived.
func (l *Lane) Queued() int64 { return l.out.cutBytes + int64(len(l.out.unsent)) }

// Unanswered returns since when the peer has owed an answer, or zero.
func (l *Lane) Unanswered() time.Time {
	if l.out.owedSince.IsZero() {
		return time.Time{}
	}
	return l.out.owedSince.Add(l.out.peerHold())
}

// Backlog returns the size of the smallest packet that would carry more of the
// waiting messages, or zero if there are none or they wait for acknowledgements.
func (l *Lane) Backlog() int { return l.out.backlog() }

// Due is what Emit would send, given room.
type Due struct {
	// Piece is one that the peer needs. Reply is an acknowledgement, or the packet of a Poke.
	Piece, Spare, Probe, Reply bool
}

// Due lets an owner that shares its line decide whether to call Emit.
func (l *Lane) Due(now time.Time) Due {
	l.out.runTimers(now)
	d := Due{Probe: l.out.ask, Reply: l.poked || due(l.in.ackAt, now)}
	if d.Piece, d.Spare = l.out.ready(now); d.Spare && l.out.Line.Crowd(now).Swamped {
		l.out.dropSpares()
		d.Spare = false
	}
	return d
}

// Emit returns the next packet to send, or nil. room is the most that a packet
// with a piece may take; one without takes at most MaxBare. Spare pieces that do
// not fit are dropped, unless room is zero, which holds all pieces back. answers says
// that the packet answers an Ask, so it is bare and fit to carry a clock reading.
func (l *Lane) Emit(now time.Time, room int) (p *Packet, answers bool) {
	l.out.runTimers(now)
	p = &Packet{Number: l.number + 1, Ask: l.out.ask}
	answers = l.in.asked
	if !answers && !p.Ask {
		p.Piece = l.out.fill(now, p.Number, room)
	}
	elicits := p.Ask || p.Piece != nil
	if !elicits && !l.poked && !due(l.in.ackAt, now) {
		return nil, false
	}
	p.Ack = l.in.ack(now)
	if elicits {
		l.out.sent(now, p)
	}
	l.number, l.poked = p.Number, false
	return p, answers
}

// Aside returns an empty packet, which calls for no acknowledgement.
func (l *Lane) Aside() *Packet {
	l.number++
	return &Packet{Number: l.number}
}

// Farewell returns the packet that closes the connection.
func (l *Lane) Farewell() *Packet {
	p := l.Aside()
	p.Close = true
	return p
}

// Feedback is what an acknowledgement shows of the link.
type Feedback struct {
	// RoundTrip is the time that it and the packet it echoes spent on the link, or zero.
	RoundTrip time.Duration
	// Acked and Lost are the bytes that it shows to have arrived, and not to have.
	Acked, Lost int
}

// Arrival is what a packet brought.
type Arrival struct {
	Feedback
	// Newest says that no packet sent after this one has arrived.
	Newest bool
	// Healed says that the packet ends a silence of several probes.
	Healed   bool
	Messages [][]byte
	Relayed  []byte
}

// Absorb takes a packet from the peer. After an error the lane is unusable.
func (l *Lane) Absorb(now time.Time, p *Packet) (Arrival, error) {
	a := Arrival{Newest: p.Number > l.in.newest, Relayed: p.Relayed}
	if !l.in.firstSight(p.Number) {
		return Arrival{}, nil
	}
	a.Healed = l.out.stalled()
	l.out.ask = l.out.ask || (a.Healed && p.Ack == nil)
	var err error
	if p.Ack != nil {
		if a.Feedback, err = l.out.acknowledge(now, p.Ack, l.number); err != nil {
			return a, err
		}
	}
	a.Messages, err = l.in.take(now, p)
	return a, err
}

// Wake returns when Emit next has work, or zero for never. It does not cover a
// backlog that waits for more room, nor what is Due.
func (l *Lane) Wake(now time.Time) time.Time {
	if due(l.in.ackAt, now) {
		return l.out.wake(now)
	}
	return Earlier(l.in.ackAt, l.out.wake(now))
}

// Earlier returns the earlier of two times, where zero means never.
func Earlier(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}

func due(at, now time.Time) bool { return !at.IsZero() && !at.After(now) }
