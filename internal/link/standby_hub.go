package link

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/config"
)

// The hubs' side of standby sessions, which standby.go describes.

// copyFor is how long a copy is of use to a new leader.
const copyFor = time.Minute

// standing is what a hub has been sent in a standby session.
type standing struct {
	// newest is the number of the last datagram, and zero until the cloudlet has proved the session.
	newest uint64
	// serial names the last copy, whose parts are nil until they come.
	serial   uint64
	parts    [][]byte
	copiedAt time.Time
}

// takeStandby reports whether the cloudlet has sealed a datagram of kindStandby, and it is no repeat. isWhole says that it completes a copy.
func (h *handshake) takeStandby(d datagram, from route) (ok, isWhole bool) {
	number, n := binary.Uvarint(d.body)
	if n <= 0 || number <= h.newest {
		return false, false
	}
	plain, err := h.keys.in.Decrypt(nil, standbyNonce|number, nil, d.body[n:])
	if err != nil {
		return false, false
	}
	h.newest, h.from, h.heardAt = number, from, time.Now()
	in := wire.NewReader(plain)
	serial, place, part := in.Uint(), int(in.UintUpTo(mostParts*mostParts)), in.Rest()
	index, count := place/mostParts, place%mostParts+1
	if in.End() != nil || index >= count { // a knock
		return true, false
	}
	if serial != h.serial || count != len(h.parts) {
		h.serial, h.parts = serial, make([][]byte, count)
	}
	isNew := h.parts[index] == nil
	h.parts[index], h.copiedAt = part, time.Now()
	return true, isNew && h.copy() != nil
}

// copy returns the last one, or nil if that is old or incomplete.
func (s *standing) copy() []byte {
	if len(s.parts) == 0 || time.Since(s.copiedAt) > copyFor || slices.ContainsFunc(s.parts, func(part []byte) bool { return part == nil }) {
		return nil
	}
	return bytes.Join(s.parts, nil)
}

// hearStandby takes a datagram of kindStandby at a hub that does not lead.
func (p *Port) hearStandby(d datagram, from route) {
	v := p.visitor(d.session.hint())
	if v == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	h := v.handshakes.find(d.session)
	if h == nil {
		if v.work.Allow() {
			v.unknown = &notice{d.session, from}
			p.tellLeader(d.session, nil)
		}
	} else if ok, _ := h.takeStandby(d, from); ok {
		v.handshakes.remove(h)
		v.handshakes, v.noticeAt = append(v.handshakes, h), nil
		v.heard.note(kindVisit, time.Now())
		v.heard.overTCP = false
	}
}

// Copy returns what a Listener that began now would give to HandleCopies for the cloudlet with a key, or nil if that came before a time.
func (p *Port) Copy(publicKey string, since time.Time) []byte {
	key, err := config.ParsePublicKey(publicKey)
	if err != nil {
		return nil
	}
	v := p.visitorWith(key)
	if v == nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if h := v.handshakes.toSpeakBy(); h != nil && h.copiedAt.After(since) {
		return h.copy()
	}
	return nil
}

// tellLeader has the leader pass on a welcome, or none for a session that this hub lacks.
func (p *Port) tellLeader(id sessionID, welcome []byte) {
	if t := p.toLeader.Load(); t != nil {
		_ = t.write(datagram{kindWelcome, id, welcome}.bytes(), route{}) // never fails
	}
}

// offerWelcomes gives a new leader those of the visits that came before there was a way to it.
func (p *Port) offerWelcomes() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range p.visitors {
		v.mu.Lock()
		if n := len(v.handshakes); n > 0 && v.heard.isVisiting() && v.handshakes[n-1].newest == 0 {
			p.tellLeader(v.handshakes[n-1].id, v.handshakes[n-1].welcome)
		}
		v.mu.Unlock()
	}
}

// passWelcome is the leader's side of tellLeader. It needs the lock.
func (m *member) passWelcome(conn *Conn, d datagram) {
	if conn == nil || conn.Foreign() || !conn.Proven() {
		return
	}
	switch e := conn.end.(*hubEnd); {
	case len(d.body) == 0: // Anyone can name a session that a follower lacks.
		if !m.mayReply(route{}, unproven) {
			return
		}
	case slices.Contains(e.passed, d.session) || m.copyOf(d.session) != fresh:
		return
	default:
		e.passed = append(last(e.passed, maxHandshakes), d.session)
	}
	_ = conn.queue(controlLane, slices.Concat([]byte{controlStandby}, d.session[:], d.body), false) // the next visit or knock draws another
}

// toSpeakBy returns the handshake by which a new leader should speak, or nil. That is the last to be heard. But
// a cloudlet sends hellos during an election too, so a standby session goes first if it was in use just before them.
func (hs handshakes) toSpeakBy() *handshake {
	for _, h := range slices.Backward(hs) {
		if h.newest > 0 && time.Since(h.heardAt) < provePatience {
			return h
		}
	}
	if len(hs) == 0 {
		return nil
	}
	return hs[len(hs)-1]
}

// hasJustCalled reports whether a hello from that address has most likely crossed this hub's first word in a standby session, or that has yet to leave.
func (c *Conn) hasJustCalled(to route) (has bool) {
	e := c.end.(*hubEnd)
	c.locked(func() {
		isInLine := e.calledAt.IsZero() && c.flow.Waits()
		has = e.waitsForKnock() && c.route == to && (isInLine || time.Since(later(e.began, e.calledAt)) < quickGap)
	})
	return has
}

// hearStandby takes a datagram of kindStandby at the leader, whose Conn the session has become unless it is gone. It needs the lock.
func (m *member) hearStandby(d datagram, from route) {
	m.speakFirst() // Its turn may not have come yet.
	conn := m.conn()
	if conn == nil || conn.id != d.session {
		if conn == nil || !conn.Proven() {
			m.sayUnknown(d.session, from)
		}
		return
	}
	conn.locked(func() {
		e := conn.end.(*hubEnd)
		if e.standby == nil {
			return
		}
		ok, isWhole := e.standby.takeStandby(d, from)
		if isWhole {
			conn.put(controlLane, e.standby.copy())
		}
		if ok { // The cloudlet's NAT may have been closed until now.
			e.welcome, conn.lastHeard = nil, time.Now()
			e.takeRoute(conn, from)
			conn.lanes[rankingLane].Probe(time.Now(), false)
			conn.pump()
		}
	})
}

// HandleCopies is Handle for what the cloudlet has given to CopyToSuccessor while another hub led, or seemed to.
func (c *Conn) HandleCopies(f func(msg []byte, err error)) { c.handle(controlLane, f) }

// CallFirst has a new leader call a cloudlet as early as one whose copy it lacks.
func (l *Listener) CallFirst(id string) {
	if m := l.fleet.named(id); m != nil {
		m.isAwaited.Store(true)
		m.takeTurn()
	}
}

// NameSuccessor tells the cloudlets the public key of the hub that is most likely to lead next.
func (l *Listener) NameSuccessor(publicKey string) error {
	key, err := config.ParsePublicKey(publicKey)
	if err != nil {
		return err
	}
	l.successor.Store(new(keyHint(key)))
	for _, m := range l.fleet.all() {
		if conn := m.conn(); conn != nil {
			conn.locked(func() {
				if conn.proven {
					l.tellSuccessor(conn)
					conn.pump()
				}
			})
		}
	}
	return nil
}

// tellSuccessor needs the Conn's lock.
func (l *Listener) tellSuccessor(c *Conn) {
	if hint := l.successor.Load(); hint != nil && !c.foreign {
		_ = c.lane(controlLane).Queue(append([]byte{controlSuccessor}, hint[:]...), false) // the lane has room
	}
}
