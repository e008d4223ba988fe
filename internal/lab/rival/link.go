package rival

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	reallink "crest/internal/link"
	"crest/internal/link/lane"
	"crest/internal/ops/netem"
)

const (
	// A real link adds sealBytes to a lane's packet above UDP, or up to fullHeader
	// more. aliveBytes is its keep-alive, of which so many in a row draw no answer.
	sealBytes       = reallink.PacketOverhead
	fullHeader      = 7
	aliveBytes      = 9
	quietKeepAlives = reallink.QuietKeepAlives
	// hopeless is how long an exchange may take before the replay gives up.
	hopeless = 24 * time.Hour
)

// link is an open connection: the real ranking lane at each end of two paths.
// Links affect each other only through the start of a round, so each has a clock
// of its own.
type link struct {
	id            string
	now           time.Time
	hub, cloudlet *end
	keepAlive     time.Duration
	redundant     bool
	err           error
}

type end struct {
	lane *lane.Lane
	out  *netem.Wire
	// bytes counts all that it has sent, at IP level.
	bytes int
	// received counts the messages delivered to it.
	received            int
	lastSent, lastHeard time.Time
}

// newLink gives cloudlet i's link the same seed of losses under every method.
func (t *trial) newLink(i int, now time.Time, c Condition, redundant bool) *link {
	l := &link{id: t.logs[i].ID, now: now, redundant: redundant, keepAlive: min(max(t.settings.Epoch()/3, time.Second), 25*time.Second)}
	shape := t.logs[i].shape()
	if shape.Fade = c.Burst; c.Loss != nil {
		shape.Loss = *c.Loss
	}
	newEnd := func(direction netem.Direction) *end {
		return &end{
			lane:     lane.New(lane.Options{BytesPerSecond: shape.Kbps * 1000 / 8, Overhead: netem.HeaderBytes + sealBytes, MaxProbeGap: l.keepAlive}),
			out:      netem.NewWire(shape, t.Seed<<32+uint64(i), direction),
			lastSent: now, lastHeard: now,
		}
	}
	l.hub, l.cloudlet = newEnd(netem.Down), newEnd(netem.Up)
	return l
}

// exchange plays its part of a round that starts at start, and returns when the
// hub has the last reply.
func (l *link) exchange(x exchange, start, epochEnd time.Time) time.Time {
	l.runUntil(start)
	if x.request.bytes > 0 {
		l.send(l.hub, x.request)
		l.await(l.cloudlet, l.cloudlet.received+1)
	}
	all := l.hub.received + len(x.replies)
	for _, m := range x.replies {
		l.runUntil(epochEnd.Add(-m.ahead))
		l.send(l.cloudlet, m)
	}
	l.await(l.hub, all)
	return l.now
}

func (l *link) send(from *end, m parcel) {
	l.err = cmp.Or(l.err, from.lane.Queue(make([]byte, m.bytes), m.urgent && l.redundant))
	l.emit(from)
}

func (l *link) runUntil(t time.Time) {
	for next := l.next(); !next.After(t) && l.err == nil; next = l.next() {
		l.step(next)
	}
	l.now = later(l.now, t)
}

func (l *link) await(at *end, received int) {
	for giveUp := l.now.Add(hopeless); at.received < received && l.err == nil; {
		if l.step(l.next()); l.now.After(giveUp) {
			l.err = fmt.Errorf("a message did not cross the link of %s in %v: lower its loss", l.id, hopeless)
		}
	}
}

// next returns when something next happens.
func (l *link) next() time.Time {
	next := l.cloudlet.lastSent.Add(l.keepAlive)
	for _, e := range [...]*end{l.hub, l.cloudlet} {
		arrival, _ := e.out.Next()
		next = lane.Earlier(next, lane.Earlier(arrival, e.lane.Wake(l.now)))
	}
	return later(next, l.now)
}

func (l *link) step(now time.Time) {
	l.now = now
	l.deliver(l.hub.out, l.cloudlet)
	l.deliver(l.cloudlet.out, l.hub)
	if c := l.cloudlet; now.Sub(c.lastSent) >= l.keepAlive {
		if now.Sub(c.lastHeard) > quietKeepAlives*l.keepAlive {
			c.lane.Poke()
			c.lane.Ask()
		} else {
			c.bytes, c.lastSent = c.bytes+netem.HeaderBytes+aliveBytes, now
		}
	}
	l.emit(l.hub)
	l.emit(l.cloudlet)
}

func (l *link) deliver(w *netem.Wire, to *end) {
	w.Drain(l.now, func(data []byte) {
		packet, err := lane.Decode(binary.BigEndian.Uint64(data), data[sealBytes:])
		if err != nil {
			l.err = err
			return
		}
		arrival, err := to.lane.Absorb(l.now, packet)
		to.received, to.lastHeard, l.err = to.received+len(arrival.Messages), l.now, cmp.Or(l.err, err)
	})
}

// emit puts a packet's number where a real link has its header and seal.
func (l *link) emit(from *end) {
	for {
		packet, _ := from.lane.Emit(l.now, lane.MaxPacket)
		if packet == nil {
			return
		}
		data := append(make([]byte, sealBytes), packet.Encode()...)
		binary.BigEndian.PutUint64(data, packet.Number)
		from.out.Offer(data, l.now)
		from.bytes, from.lastSent = from.bytes+netem.HeaderBytes+len(data), l.now
		if from == l.cloudlet && (packet.Ask || from.lane.Retrying()) {
			from.bytes += fullHeader
		}
	}
}

// shape returns each direction of the cloudlet's link.
func (l *log) shape() netem.Shape {
	return netem.OwnShape(l.Producer)
}

func airtime(shape netem.Shape, bytes int) time.Duration {
	return time.Duration(float64(bytes) * 8 / shape.Kbps * float64(time.Millisecond))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
