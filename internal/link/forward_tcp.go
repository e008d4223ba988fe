package link

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/wire"
	"crest/internal/link/budget"
)

// A follower keeps the TCP connection of a cloudlet that reaches no other hub, and forwards its datagrams. The follower's kernel
// then sends packets that the leader's budget must pay for. So the leader gives the follower credit from the margin,
// and the follower reports what it has used, and resets the connection if the credit runs out.

// tcpNote precedes each datagram of such a connection in the tunnel, after kindOverTCP, and may come alone.
// Its counts run from the connection's start, so any note makes up for those that were lost.
type tcpNote struct {
	id    uint64
	ended bool
	// passed is the bytes of the leader's datagrams: those sent, or from the follower, those that have left the tunnel.
	passed int
	// unasked is the bytes that the kernel sends of its own: those allowed, or from the follower, those sent.
	unasked int
	// room is the leader's margin, or from the follower, the bytes that its kernel holds.
	room int
}

func (n tcpNote) before(datagram []byte) []byte {
	w := wire.Writer{byte(kindOverTCP)}
	w.Uint(n.id)
	w.Bool(n.ended)
	for _, count := range []int{n.passed, n.unasked, n.room} {
		w.Uint(uint64(count))
	}
	return append(w, datagram...)
}

func parseTCPNote(data []byte) (n tcpNote, datagram []byte, ok bool) {
	if kind(data[0]) != kindOverTCP {
		return n, nil, false
	}
	in := wire.NewReader(data[1:])
	count := func() int { return int(in.UintUpTo(1 << 60)) }
	n = tcpNote{in.Uint(), in.Bool(), count(), count(), count()}
	datagram = in.Rest()
	return n, datagram, in.End() == nil
}

// keptTCP is such a connection at the follower. It is the tcpAccount of its socket.
type keptTCP struct {
	id     uint64
	socket *tcpSocket
	tunnel *tunnel

	passed, allowed, margin, used atomic.Int64

	mu   sync.Mutex
	told tcpNote
}

// keep returns the connection that a socket is, and begins to forward it if it is new.
func (t *tunnel) keep(s *tcpSocket) *keptTCP {
	if k := s.kept.Load(); k != nil {
		return k
	}
	k := &keptTCP{id: t.lastID.Add(1), socket: s, tunnel: t}
	s.kept.Store(k)
	t.overTCP.Store(k.id, k)
	stop := context.AfterFunc(t.ctx, s.end)
	context.AfterFunc(s.ctx, func() {
		stop()
		t.overTCP.Delete(k.id)
		time.AfterFunc(meterGap, func() { k.tell(true, 0, nil) }) // The socket's last look comes first.
	})
	return k
}

// tell sends the leader a datagram, or else a note if that has changed.
func (k *keptTCP) tell(ended bool, held int, datagram []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	n := tcpNote{k.id, ended, int(k.passed.Load()), int(k.used.Load()), held}
	if n != k.told || datagram != nil {
		k.told = n
		_ = k.tunnel.write(n.before(datagram), k.socket.route) // never fails
	}
}

func (k *keptTCP) forward(datagram []byte) { k.tell(false, k.socket.unacknowledged(), datagram) }

// hear takes the leader's note, and any datagram for the cloudlet.
func (k *keptTCP) hear(n tcpNote, datagram []byte) {
	if n.ended {
		k.socket.end()
		return
	}
	k.allowed.Store(int64(n.unasked))
	if k.margin.Store(int64(n.room)); n.room > 0 {
		k.socket.meter(k, 0)
	}
	if len(datagram) > 0 {
		_ = k.socket.write(datagram, route{}) // a lost packet like any other
	}
	k.passed.Store(int64(n.passed))
}

func (k *keptTCP) KeepMargin() func() { return func() {} }
func (k *keptTCP) Margin() int        { return int(k.margin.Load()) }
func (k *keptTCP) Charge(size int) bool {
	return k.used.Add(int64(size)) <= k.allowed.Load()
}

// remoteTCP is such a connection at the leader.
type remoteTCP struct {
	id     uint64
	tunnel *tunnel
	remote netip.AddrPort
	ctx    context.Context
	end    context.CancelFunc

	mu sync.Mutex
	// account is nil until the cloudlet has proved its key.
	account       *budget.Account
	sent, allowed int
	heard         tcpNote
}

// remoteTCP returns the connection that a follower's note is about.
func (t *tunnel) remoteTCP(id uint64, remote netip.AddrPort) *remoteTCP {
	if s, known := t.overTCP.Load(id); known {
		return s.(*remoteTCP)
	}
	s := &remoteTCP{id: id, tunnel: t, remote: remote}
	s.ctx, s.end = context.WithCancel(t.ctx)
	t.overTCP.Store(id, s)
	time.AfterFunc(2*tcpPatience, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.account == nil {
			s.end()
		}
	})
	context.AfterFunc(s.ctx, func() {
		_ = s.write(nil, route{}) // never fails
		time.AfterFunc(tunnelPatience, func() { t.overTCP.Delete(id) })
	})
	return s
}

func (s *remoteTCP) write(datagram []byte, _ route) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := tcpNote{id: s.id, ended: s.ctx.Err() != nil}
	if len(datagram) > 0 {
		s.sent += onWire(len(datagram)+lengthSize, s.remote)
	}
	if s.account != nil && !n.ended {
		n.room = s.account.Margin()
		s.allowed = max(s.allowed, s.heard.unasked+s.account.Credit())
	}
	n.passed, n.unasked = s.sent, s.allowed
	return s.tunnel.write(n.before(datagram), route{remote: s.remote})
}

// hear charges what the follower's kernel has sent, and renews the credit.
func (s *remoteTCP) hear(n tcpNote) {
	s.mu.Lock()
	owed, account := n.unasked-s.heard.unasked, s.account
	s.heard = n
	s.mu.Unlock()
	switch owes := owed > 0 && account != nil; {
	case owes && !account.Charge(owed) || n.ended:
		s.end()
	case owes:
		_ = s.write(nil, route{}) // never fails
	}
}

func (s *remoteTCP) room() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	margin := budget.LeastMargin
	if s.account != nil {
		margin = s.account.Margin()
	}
	return roomInMargin(margin, s.sent-s.heard.passed+s.heard.room, s.remote)
}

// chargeTo keeps the margin until the follower has had time for its last note. Without that, all the credit counts as used.
func (s *remoteTCP) chargeTo(account *budget.Account) {
	s.mu.Lock()
	if s.account != nil {
		s.mu.Unlock()
		return
	}
	s.account = account
	release := s.account.KeepMargin()
	s.mu.Unlock()
	_ = s.write(nil, route{}) // never fails
	context.AfterFunc(s.ctx, func() {
		time.AfterFunc(2*staleAfter, func() {
			defer release()
			s.mu.Lock()
			defer s.mu.Unlock()
			if !s.heard.ended {
				s.account.Charge(max(s.allowed-s.heard.unasked, 0) + s.heard.room)
			}
		})
	})
}

func (s *remoteTCP) hangUp() { s.end() }
