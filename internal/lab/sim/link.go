package sim

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/link/lane"
	"crest/internal/link/share"
	"crest/internal/ops/netem"
	"crest/internal/step/guard"
)

const (
	// longestFault is how long a link or a node stays down.
	longestFault = 20 * time.Second
	// packetOverhead stands for the IP, UDP and cipher bytes of a datagram.
	packetOverhead = 50
)

// link is one connection: the real ranking lane at each end, over a network that
// loses, repeats and reorders packets.
type link struct {
	cloudlet *cloudlet
	closed   bool
	// Until stalledUntil the network delivers nothing.
	stalledUntil      time.Time
	atHub, atCloudlet *end
}

type end struct {
	link    *link
	lane    *lane.Lane
	peer    *end
	deliver func(message []byte)
	timer   alarm
	meter   *meter
	flow    *share.Flow
	// heard is when a packet last came, and owedSince when the first message after that was queued, if any.
	heard, owedSince time.Time
	// busyUntil is when its last packet has left.
	busyUntil time.Time
	// fades is nil unless losses come in those.
	fades *netem.Wire
}

func newLink(c *cloudlet) *link {
	l := &link{cloudlet: c}
	newEnd := func(flow *share.Flow, deliver func(*link, []byte)) *end {
		options := lane.Options{
			BytesPerSecond: c.Kbps * 1000 / 8, Overhead: packetOverhead, MaxProbeGap: longestFault / 4,
			RoundTrip: c.roundTrip(), RetryBytes: int(min(c.uplink().BudgetBytes/8, 9000)), Line: flow,
		}
		return &end{link: l, flow: flow, lane: lane.New(options), deliver: func(message []byte) { deliver(l, message) }}
	}
	l.atHub, l.atCloudlet = newEnd(c.world.hub.flows[c.ID], c.world.hub.receive), newEnd(c.uplink().flow, c.receive)
	l.atHub.peer, l.atCloudlet.peer = l.atCloudlet, l.atHub
	l.atHub.meter, l.atCloudlet.meter = &c.down, &c.up
	if w := c.world; w.Burst > 1 || w.Fade > 0 {
		shape, seed := netem.Shape{Kbps: c.Kbps, Loss: c.Loss, Burst: w.Burst, Fade: w.Fade}, w.random.Uint64()
		l.atHub.fades, l.atCloudlet.fades = netem.NewWire(shape, seed, netem.Down), netem.NewWire(shape, seed, netem.Up)
	}
	return l
}

// send queues a message, which may meet with a mishap on its way.
func (e *end) send(message []byte, urgent bool) {
	l := e.link
	c, w := l.cloudlet, l.cloudlet.world
	if w.now.Before(w.calmFrom) && w.random.Float64() < w.Mishap {
		switch soon := w.upTo(c.roundTrip() + 1); w.random.IntN(4) {
		case 0:
			l.stalledUntil = w.now.Add(w.upTo(longestFault))
		case 1:
			w.after(soon, l.close)
		case 2:
			w.after(soon, func() { c.crash(false) })
		default:
			w.after(soon, func() { c.crash(true) })
			w.after(soon+w.upTo(longestFault), func() { c.crash(true) }) // perhaps before it has heard the hub's clock
		}
	}
	if e.owedSince.IsZero() {
		e.owedSince = w.now
	}
	w.fail(e.lane.Queue(message, urgent))
	e.pump()
}

// isOverdue is as in link.State.
func (e *end) isOverdue() bool {
	return !e.owedSince.IsZero() && e.link.cloudlet.world.now.Sub(e.owedSince) > 5*time.Second
}

func (e *end) pump() {
	w := e.link.cloudlet.world
	for !e.link.closed {
		packet, _ := e.flow.Emit(w.now, e.lane, share.Ranking, min(e.room(), lane.MaxPacket))
		if packet == nil {
			if e.held() {
				e.timer.setBy(w, e.meter.charges[0].expires, e.pump)
			}
			e.timer.setBy(w, e.lane.Wake(w.now), e.pump)
			return
		}
		e.transmit(packet.Number, packet.Encode())
	}
}

func (e *end) transmit(number uint64, data []byte) {
	c, w := e.link.cloudlet, e.link.cloudlet.world
	w.result.Transcript = guard.Mix(w.result.Transcript, uint64(w.now.UnixNano()), xxhash.Sum64(data))
	if e.meter.spend(w, len(data)+packetOverhead); w.streamed != nil && e.meter.used(w.now) > c.uplink().BudgetBytes {
		w.fail(fmt.Errorf("the link of %s exceeds its budget", c.ID))
	}
	e.flow.Sent(w.now, len(data)+packetOverhead)
	traffic := w.traffic(w.settings.EpochOf(w.now.Add(-w.settings.Epoch() / 2)))
	traffic.Packets += len(data) + packetOverhead
	traffic.PacketsOf[c.ID] += len(data) + packetOverhead
	size, arrive := len(data)+packetOverhead, func() { e.peer.absorb(number, data) }
	if e == e.link.atHub {
		w.cross(c.shared, netem.Down, size, func() { e.crossOwn(size, arrive) })
	} else {
		e.crossOwn(size, func() { w.cross(c.shared, netem.Up, size, arrive) })
	}
}

// crossOwn takes a packet over the cloudlet's own link, and calls arrive for each copy that is not lost.
func (e *end) crossOwn(ipBytes int, arrive func()) {
	c, w := e.link.cloudlet, e.link.cloudlet.world
	kbps := c.Kbps
	if w.now.Before(c.slowUntil) {
		kbps = 20
	}
	e.busyUntil = later(e.busyUntil, later(w.now, c.heldUntil)).Add(time.Duration(float64(ipBytes) * 8 / kbps * float64(time.Millisecond)))
	for copies := 1; copies > 0; copies-- {
		arrival := e.busyUntil.Add(c.ownRoundTrip() / 2)
		if w.random.Float64() < w.Mishap {
			arrival, copies = arrival.Add(w.upTo(time.Second)), copies+1 // overtaken by its own copy
		}
		if !e.loses() {
			w.at(arrival, arrive)
		}
	}
}

func (e *end) loses() bool {
	if e.fades != nil {
		return e.fades.DrawLoss(e.busyUntil)
	}
	return e.link.cloudlet.world.random.Float64() < e.link.cloudlet.Loss
}

func (e *end) absorb(number uint64, data []byte) {
	l, w := e.link, e.link.cloudlet.world
	if l.closed || w.now.Before(l.stalledUntil) || w.now.Before(l.cloudlet.silentUntil) {
		return
	}
	e.heard, e.owedSince = w.now, time.Time{}
	packet, err := lane.Decode(number, data)
	if w.fail(err); err != nil {
		return
	}
	arrival, err := e.lane.Absorb(w.now, packet)
	w.fail(err)
	for _, message := range arrival.Messages {
		e.deliver(message)
	}
	e.pump()
}

// close ends the link. The hub may not notice for a while.
func (l *link) close() {
	if l.closed {
		return
	}
	l.closed = true
	w := l.cloudlet.world
	w.after(w.upTo(longestFault), func() { w.hub.linkEnded(l) })
	w.after(w.upTo(longestFault), l.cloudlet.dial)
}
