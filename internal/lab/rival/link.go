package rival

import (
	"encoding/binary"
	"time"

	reallink "crest/internal/link"
	"crest/internal/link/lane"
	"crest/internal/link/share"
	"crest/internal/ops/netem"
)

const (
	// A real link adds sealBytes to a lane's packet above UDP, or up to fullHeader
	// more. aliveBytes is its keep-alive, of which so many in a row draw no answer.
	sealBytes       = reallink.PacketOverhead
	fullHeader      = 7
	aliveBytes      = 9
	quietKeepAlives = reallink.QuietKeepAlives
)

// link is an open connection: the real ranking lane at each end of two paths.
type link struct {
	*network
	hub, cloudlet *end
	keepAlive     time.Duration
	redundant     bool
	// due is when something next happens on it, and place its index in the network's heap.
	due   time.Time
	place int
	// replies are those of its exchange that have yet to be sent, in the epoch that ends at epochEnd.
	replies  []parcel
	epochEnd time.Time
	busy     bool
}

type end struct {
	lane *lane.Lane
	// flow is nil unless the fleet shares lines.
	flow *share.Flow
	// A packet crosses shared and then out, whichever way it goes. That keeps each line's packets in order of time.
	shared []*netem.Wire
	out    *netem.Wire
	// bytes counts all that it has sent, at IP level.
	bytes int
	// awaited counts the messages that have yet to be delivered to it.
	awaited             int
	lastSent, lastHeard time.Time
}

// newLink gives cloudlet i's link the same seed of losses under every method.
func (t *trial) newLink(n *network, i int, c Condition, redundant bool) *link {
	l := &link{network: n, due: n.now, place: i, redundant: redundant, keepAlive: min(max(t.settings.Epoch()/3, time.Second), 25*time.Second)}
	shape, terminal := t.logs[i].shape(), t.logs[i].uplink.Terminal
	if terminal.ID == "" {
		shape = c.apply(shape)
	}
	newEnd := func(direction netem.Direction, flow func() *share.Flow) *end {
		e := &end{out: netem.NewWire(shape, t.Seed<<32+uint64(i), direction), lastSent: n.now, lastHeard: n.now}
		o := lane.Options{BytesPerSecond: shape.Kbps * 1000 / 8, Overhead: netem.HeaderBytes + sealBytes, MaxProbeGap: l.keepAlive}
		if n.exit != nil {
			e.flow = flow()
			o.Line = e.flow
		}
		e.lane = lane.New(o)
		return e
	}
	l.hub = newEnd(netem.Down, func() *share.Flow { return n.exit.Join(terminal.ID, terminal.Kbps*1000/8, l.step) })
	l.cloudlet = newEnd(netem.Up, func() *share.Flow { return share.AtCloudlet(terminal.Cloudlets) })
	if t.noKeepAlives {
		l.keepAlive = 2 * t.settings.Epoch()
	}
	return l
}

// begin starts the link's part of a round.
func (l *link) begin(x exchange, epochEnd time.Time) {
	l.replies, l.epochEnd, l.hub.awaited, l.busy = x.replies, epochEnd, len(x.replies), true
	if l.unfinished++; x.request.bytes > 0 {
		l.cloudlet.awaited = 1
		l.send(l.hub, x.request)
	}
	l.step()
}

func (l *link) send(from *end, m parcel) {
	l.fail(from.lane.Queue(make([]byte, m.bytes), m.urgent && l.redundant))
	l.emit(from)
}

// replyAt returns when the next reply can be sent, or zero if there is none or the request has yet to come.
func (l *link) replyAt() time.Time {
	if len(l.replies) == 0 || l.cloudlet.awaited > 0 {
		return time.Time{}
	}
	return later(l.epochEnd.Add(-l.replies[0].ahead), l.now)
}

// next returns when something next happens.
func (l *link) next() time.Time {
	next := lane.Earlier(l.cloudlet.lastSent.Add(l.keepAlive), l.replyAt())
	for _, e := range [...]*end{l.hub, l.cloudlet} {
		arrival, _ := e.out.Next()
		next = lane.Earlier(next, lane.Earlier(arrival, e.lane.Wake(l.now)))
	}
	return later(next, l.now)
}

func (l *link) step() {
	l.deliver(l.hub.out, l.cloudlet)
	l.deliver(l.cloudlet.out, l.hub)
	if c := l.cloudlet; l.now.Sub(c.lastSent) >= l.keepAlive {
		if l.now.Sub(c.lastHeard) > quietKeepAlives*l.keepAlive {
			c.lane.Poke()
			c.lane.Ask()
			c.lastSent = l.now
		} else {
			c.bytes, c.lastSent = c.bytes+netem.HeaderBytes+aliveBytes, l.now
		}
	}
	l.emit(l.hub)
	l.emit(l.cloudlet)
	for ; l.replyAt().Equal(l.now); l.replies = l.replies[1:] {
		l.send(l.cloudlet, l.replies[0])
	}
	if l.busy && l.hub.awaited+l.cloudlet.awaited == 0 {
		l.busy = false
		l.unfinished--
	}
	l.reschedule(l, l.next())
}

func (l *link) deliver(w *netem.Wire, to *end) {
	w.Drain(l.now, func(data []byte) {
		packet, err := lane.Decode(binary.BigEndian.Uint64(data), data[sealBytes:])
		if err != nil {
			l.fail(err)
			return
		}
		arrival, err := to.lane.Absorb(l.now, packet)
		to.awaited, to.lastHeard = to.awaited-len(arrival.Messages), l.now
		l.fail(err)
	})
}

// emit puts a packet's number where a real link has its header and seal.
func (l *link) emit(from *end) {
	for {
		packet := from.next(l.now)
		if packet == nil {
			return
		}
		data := append(make([]byte, sealBytes), packet.Encode()...)
		binary.BigEndian.PutUint64(data, packet.Number)
		from.offer(data, l.now)
		from.bytes, from.lastSent = from.bytes+netem.HeaderBytes+len(data), l.now
		if from == l.cloudlet && (packet.Ask || from.lane.Retrying()) {
			from.bytes += fullHeader
		}
	}
}

func (e *end) next(now time.Time) (p *lane.Packet) {
	if e.flow == nil {
		p, _ = e.lane.Emit(now, lane.MaxPacket)
	} else {
		p, _ = e.flow.Emit(now, e.lane, share.Ranking, lane.MaxPacket)
	}
	return p
}

func (e *end) offer(data []byte, at time.Time) {
	if e.flow != nil {
		e.flow.Sent(at, netem.HeaderBytes+len(data))
	}
	for _, line := range e.shared {
		var arrives bool
		if at, arrives = line.Carry(netem.HeaderBytes+len(data), at); !arrives {
			return
		}
	}
	e.out.Offer(data, at)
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
