package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/wire"
)

// A hub that does not lead passes on the datagrams of cloudlets that cannot reach the leader, and
// the replies, as a NAT does. It holds none of their keys. The two hubs exchange frames on a stream:
//
//	length
//	ms since the sender opened the stream
//	the cloudlet's address, and the one that it dialled, each after its length
//	the datagram, which is empty in a frame that only shows life

const (
	// forwardFrom is how many hellos of one search a follower hears before it passes them on. The leader would have answered one by then.
	forwardFrom = 3
	// For directTrial, a cloudlet whose link is forwarded goes on trying the leader.
	directTrial = 12 * time.Second
	// forwardFor is how long a follower passes on a session's datagrams after the leader last spoke in it. It outlasts a connection's patience.
	forwardFor = 10 * time.Minute
	// A stream carries a frame every tunnelBeat, and ends after tunnelPatience without one.
	tunnelBeat, tunnelPatience = 2 * time.Second, 10 * time.Second
	// A frame that comes staleAfter late is dropped. Its bytes would else count against a later epoch's budget than they were charged to.
	// A follower's own word is kept: it has yet to be charged, and its welcomes to a whole fleet take seconds.
	staleAfter = time.Second
	// tunnelQueue holds the pushes of a thousand cloudlets.
	tunnelQueue  = 8192
	maxFrameSize = 2 * maxDatagram
)

// tunnel is one end of that stream. At the leader it is the socket of the cloudlets behind it.
type tunnel struct {
	// ctx ends with the stream.
	ctx    context.Context
	end    context.CancelFunc
	began  time.Time
	frames chan []byte
	// spoken holds, by briefID, when the leader last sent a datagram through a follower, and heard when its cloudlet did.
	spoken, heard sync.Map
	// overTCP holds, by ID, each *keptTCP at a follower, and each *remoteTCP at the leader.
	overTCP sync.Map
	lastID  atomic.Uint64
}

func newTunnel(ctx context.Context) *tunnel {
	t := &tunnel{began: time.Now(), frames: make(chan []byte, tunnelQueue)}
	t.ctx, t.end = context.WithCancel(ctx)
	return t
}

func (r route) forwarded() bool {
	switch r.socket.(type) {
	case *tunnel, *remoteTCP:
		return true
	}
	return false
}

// write loses the datagram if too many wait.
func (t *tunnel) write(data []byte, to route) error {
	var w wire.Writer
	remote, _ := to.remote.MarshalBinary() // never fails
	w.Uint(uint64(time.Since(t.began).Milliseconds()))
	w.Bytes(remote)
	w.Bytes(to.local.AsSlice())
	var frame wire.Writer
	frame.Bytes(append(w, data...))
	select {
	case t.frames <- frame:
	default:
	}
	return nil
}

func parseFrame(frame []byte) (sent time.Duration, r route, data []byte, err error) {
	in := wire.NewReader(frame)
	sent = time.Duration(in.Uint()) * time.Millisecond
	if r.remote.UnmarshalBinary(in.Bytes()) != nil || r.local.UnmarshalBinary(in.Bytes()) != nil {
		in.Fail()
	}
	data = in.Rest()
	return sent, r, data, in.End()
}

// run serves the stream until it or the tunnel ends, and closes it.
func (t *tunnel) run(stream net.Conn, take func(data []byte, r route)) {
	defer t.end()
	context.AfterFunc(t.ctx, func() { stream.Close() })
	go t.send(t.ctx, stream)
	// quickest is the shortest delay of a frame, plus the difference between the two ends' beginnings. It rises slowly, since clocks drift.
	quickest, lastAt := time.Duration(1<<62), time.Now()
	for in, buf := bufio.NewReader(stream), make([]byte, maxFrameSize); stream.SetReadDeadline(time.Now().Add(tunnelPatience)) == nil; {
		size, err := binary.ReadUvarint(in)
		if err != nil || size > uint64(len(buf)) {
			return
		}
		if _, err := io.ReadFull(in, buf[:size]); err != nil {
			return
		}
		sent, r, data, err := parseFrame(buf[:size])
		if err != nil {
			return
		}
		delay := time.Since(t.began) - sent
		quickest, lastAt = min(quickest+time.Since(lastAt)/driftDivisor, delay), time.Now()
		isFollowersOwn := len(data) > 0 && kind(data[0]) == kindWelcome && !r.remote.IsValid()
		if isFollowersOwn || len(data) > 0 && delay < quickest+staleAfter {
			take(data, r)
		}
	}
}

func (t *tunnel) send(ctx context.Context, stream net.Conn) {
	defer stream.Close()
	out, beat := bufio.NewWriter(stream), time.NewTicker(tunnelBeat)
	defer beat.Stop()
	for _ = t.write(nil, route{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-beat.C:
			_ = t.write(nil, route{}) // never fails
		case frame := <-t.frames:
			if _, err := out.Write(frame); err != nil || len(t.frames) == 0 && out.Flush() != nil {
				return
			}
		}
	}
}

// ForwardTo has a hub that does not lead forward over a stream to the leader, until that or ctx ends.
// The leader gives its end to TakeForwarded. Both must know that the other is a hub.
func (p *Port) ForwardTo(ctx context.Context, leader net.Conn) {
	t := newTunnel(ctx)
	p.toLeader.Store(t)
	defer p.toLeader.CompareAndSwap(t, nil)
	p.offerWelcomes()
	t.run(leader, func(data []byte, to route) {
		note, inside, overTCP := parseTCPNote(data)
		if overTCP {
			data = inside
		}
		d, isDatagram := parseDatagram(data)
		if isDatagram {
			t.spoken.Store(d.session.brief(), time.Now())
		}
		if !overTCP && isDatagram {
			_ = p.replyBy.write(data, to) // a lost packet like any other
		} else if kept, found := t.overTCP.Load(note.id); found {
			kept.(*keptTCP).hear(note, data)
		}
	})
}

// TakeForwarded is the leader's side of ForwardTo. It returns when the stream or the Port has closed.
func (p *Port) TakeForwarded(follower net.Conn) {
	t := newTunnel(p.ctx)
	t.run(follower, func(data []byte, from route) {
		from.socket = t
		if note, inside, overTCP := parseTCPNote(data); overTCP {
			s := t.remoteTCP(note.id, from.remote)
			s.hear(note)
			from.socket, data = s, inside
		}
		if l := p.listener.Load(); l != nil {
			handler(l.receive).take(data, from)
		}
	})
}

// Context ends when the Port is closed.
func (p *Port) Context() context.Context { return p.ctx }

// forward passes a datagram on if its cloudlet is stranded, or has a link through this hub.
func (p *Port) forward(d datagram, from route, stranded bool) {
	t := p.toLeader.Load()
	if t == nil {
		from.endTCP()
		return
	}
	at, spoken := t.spoken.Load(d.session.brief())
	linked := spoken && time.Since(at.(time.Time)) < forwardFor && d.kind != kindHello && d.kind != kindVisit
	if linked {
		t.heard.Store(d.session.brief(), time.Now())
		p.searchedAt.Store(new(time.Now()))
	}
	switch s, overTCP := from.socket.(*tcpSocket); {
	case overTCP && (stranded && d.kind == kindHello || s.kept.Load() != nil):
		t.keep(s).forward(d.bytes())
	case overTCP:
		s.end()
	case stranded || linked:
		_ = t.write(d.bytes(), from) // never fails
	}
}

// forwardsFor reports whether this hub has lately forwarded a datagram of the cloudlet's link.
func (p *Port) forwardsFor(v *visitor) bool {
	t := p.toLeader.Load()
	if t == nil {
		return false
	}
	at, heard := t.heard.Load(sessionID(v.key).brief())
	return heard && time.Since(at.(time.Time)) < SearchGap
}

// heardDirectly reports whether the cloudlet reaches the leader itself. If it searches even so, its link is only slow, and a new connection would add to that.
func (c *Conn) heardDirectly() (heard bool) {
	c.locked(func() { heard = c.proven && c.route.direct() && time.Since(c.lastHeard) < newPortAfter })
	return heard
}

// Forwarded reports whether the link passes through a hub that does not lead.
func (c *Conn) Forwarded() bool { return c.currentRoute().forwarded() }
