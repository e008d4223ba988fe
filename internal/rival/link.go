package rival

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"crest/internal/link/lane"
	"crest/internal/netem"
)

const (
	// packetOverhead is IPv4 and UDP, the session's header, a packet number and the cipher's tag.
	packetOverhead = netem.HeaderBytes + 9 + 2 + 16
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
	out  path
	// received counts the messages delivered to it.
	received            int
	lastSent, lastHeard time.Time
}

// newLink gives cloudlet i's link the same seed of losses under every method.
func (t *trial) newLink(i int, now time.Time, redundant bool) *link {
	l := &link{id: t.logs[i].ID, now: now, redundant: redundant, keepAlive: min(max(t.settings.Epoch()/3, time.Second), 25*time.Second)}
	shape := t.logs[i].shape()
	newEnd := func(direction netem.Direction) *end {
		return &end{
			lane:     lane.New(lane.Options{BytesPerSecond: shape.Kbps * 1000 / 8, Overhead: packetOverhead, MaxProbeGap: l.keepAlive}),
			out:      path{Shape: shape, burst: t.Burst, random: rand.New(rand.NewPCG(t.Seed, uint64(2*i)+uint64(direction)))},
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
		next = lane.Earlier(next, lane.Earlier(e.out.next(), e.lane.Wake(l.now)))
	}
	return later(next, l.now)
}

func (l *link) step(now time.Time) {
	l.now = now
	l.deliver(&l.hub.out, l.cloudlet)
	l.deliver(&l.cloudlet.out, l.hub)
	if c := l.cloudlet; now.Sub(c.lastSent) >= l.keepAlive {
		// As on a real link, most keep-alives go unanswered.
		if c.lane.Poke(); now.Sub(c.lastHeard) > 3*l.keepAlive {
			c.lane.Ask()
		}
	}
	l.emit(l.hub)
	l.emit(l.cloudlet)
}

func (l *link) deliver(p *path, to *end) {
	for ; len(p.flying) > 0 && !p.next().After(l.now); p.flying = p.flying[1:] {
		packet, err := lane.Decode(p.flying[0].number, p.flying[0].data)
		if err != nil {
			l.err = err
			return
		}
		arrival, err := to.lane.Absorb(l.now, packet)
		to.received, to.lastHeard, l.err = to.received+len(arrival.Messages), l.now, cmp.Or(l.err, err)
	}
}

func (l *link) emit(from *end) {
	for {
		packet, _ := from.lane.Emit(l.now, lane.MaxPacket)
		if packet == nil {
			return
		}
		from.out.offer(l.now, datagram{number: packet.Number, data: packet.Encode()})
		from.lastSent = l.now
	}
}
