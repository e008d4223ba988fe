package link

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/link/budget"
	"crest/internal/link/share"
	"crest/internal/model/config"
)

// member is an enrolled cloudlet, as the leading hub sees it.
type member struct {
	line
	hub      *Listener
	id       string
	enrolled config.Enrolled
	signer   // under mu
	revoked  atomic.Bool
	// isAwaited is true once a new leader has found that the cloudlet's copy does not suffice.
	isAwaited atomic.Bool
	// limits are by what a reply is to, and then for the host that it last spoke from and for all others.
	limits [asks]struct{ home, away replyLimit }
	// noticeAt is when it last said that its daily cap is spent, unless it has been heard since.
	noticeAt atomic.Pointer[time.Time]
	// notice is the last that it sent, under this enrolment or an earlier one.
	notice atomic.Pointer[notice]
	// current is the latest Conn, which may have ended.
	current    atomic.Pointer[Conn]
	lastRoute  atomic.Pointer[route]
	complaints rate.Sometimes
	// unsent is nil unless a reply waits for its turn.
	unsent atomic.Pointer[reply]

	mu         sync.Mutex
	handshakes handshakes
	hellos     []seenHello
	displaced  *displaced
}

// conn returns the open Conn, or nil.
func (m *member) conn() *Conn { return m.current.Load().ifOpen() }

// takeTurn is called when the lines that the link shares have room for it.
func (m *member) takeTurn() {
	m.sendReply()
	if conn := m.conn(); conn != nil {
		conn.locked(conn.pump)
	}
}

// reply is a datagram outside any lane, which the cloudlet asks for again if it is lost.
type reply struct {
	datagram
	to route
}

// replyInTurn sends one when the lines have room, since a fleet's hellos come together. Only the newest waits, and a welcome before any other.
func (m *member) replyInTurn(d datagram, to route) {
	if old := m.unsent.Load(); old == nil || old.kind != kindWelcome || d.kind == kindWelcome {
		m.unsent.Store(&reply{d, to})
	}
	m.sendReply()
}

func (m *member) sendReply() {
	if m.unsent.Load() != nil && m.flow.MaySend(time.Now(), share.Ranking) {
		if r := m.unsent.Swap(nil); r != nil && !m.revoked.Load() {
			if r.kind == kindWelcome {
				m.account.StretchGrace(r.ipSize(r.to))
			}
			_ = m.send(budget.Control, r.datagram, r.to) // a lost packet like any other
		}
	}
}

// shutOut closes the link for good.
func (m *member) shutOut(cause error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.revoked.Store(true)
	if conn := m.conn(); conn != nil {
		conn.closeFor(cause)
	}
}

// receive takes a datagram with a full header.
func (m *member) receive(d datagram, from route) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.revoked.Load() {
		return
	}
	conn := m.conn()
	if isFollowersOwn := from.forwarded() && !from.remote.IsValid(); isFollowersOwn {
		m.passWelcome(conn, d)
		return
	}
	m.account.Received(d.ipSize(from))
	ours := conn != nil && conn.id == d.session
	switch d.kind {
	case kindSpent:
		if _, ok := m.verify(d); ok {
			m.takeNotice(notice{d.session, from})
		}
	case kindHello, kindVisit:
		hello, ok := m.verify(d)
		switch theirs := versionIn(d.body); {
		case theirs != version:
			m.complaints.Do(func() { slog.Error(otherVersion, "cloudlet", m.id, "its_version", theirs, "our_version", version) })
			m.sayUnknown(d.session, from)
		case !ok:
		case ours:
			conn.locked(func() { conn.end.(*hubEnd).welcomeAgain(conn, from) })
		case conn != nil && conn.hasJustCalled(from):
		case (from.forwarded() || m.sharesTerminal(from)) && conn != nil && conn.heardDirectly():
		case d.kind == kindHello || conn == nil || !conn.Proven(): // else it visits its own hub, by another address
			m.greet(hello, from)
		default:
			conn.locked(func() { conn.end.(*hubEnd).invite(conn, from) })
		}
	case kindStandby:
		m.hearStandby(d, from)
	case kindChallenge:
		if challenge, ok := m.verify(d); ok && m.hub.introduce != nil && m.mayReply(from, challenged) {
			go m.answerChallenge(d.session, slices.Clone(challenge.body), from)
		}
	case kindSealed, kindAlive:
		if ours && (conn.receive(d, from) || conn.Proven()) || !ours && m.finishHandshake(d, from) {
			return
		}
		m.hearDisplaced(d)
		m.sayUnknown(d.session, from)
	}
}

// receiveBrief reports whether a datagram with a brief header is of the cloudlet's Conn.
func (m *member) receiveBrief(d datagram, from route) bool {
	if conn := m.current.Load(); conn != nil && conn.receive(d, from) {
		m.account.Received(d.ipSize(from))
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hearDisplaced(d)
	return false
}

func (m *member) greet(d datagram, from route) {
	if _, vouches := helloIn(d.body); vouches {
		m.account.Vouch()
	}
	// With the day spent, a link would only waste the cloudlet's bytes as well.
	if m.account.DaySpent() || !m.mayReply(from, m.copyOf(d.session)) {
		return
	}
	if h := m.handshakes.answer(m.hub.port.self, m.key, d, from); h != nil {
		m.replyInTurn(datagram{kindWelcome, h.id, h.welcome}, from)
	}
}

func (m *member) sayUnknown(id sessionID, to route) {
	if m.mayReply(to, unproven) {
		m.replyInTurn(datagram{kindUnknown, id, []byte{version}}, to)
	}
}

// finishHandshake opens a Conn, if the datagram proves the cloudlet's key.
func (m *member) finishHandshake(d datagram, from route) bool {
	h := m.handshakes.find(d.session)
	if h == nil {
		return false
	}
	if _, _, ok := h.keys.open(d.body); !ok {
		return false
	}
	conn := m.open(h, from, &hubEnd{member: m})
	if conn.receive(d, from); !m.hub.aside {
		m.hub.handOver(conn)
	}
	return true
}

// speakFirst opens a Conn by the last handshake that a hub held before it led. Unless that has become a
// standby session, the welcome travels with the first messages. A stale or repeated hello only wastes those. It needs the lock.
func (m *member) speakFirst() {
	held, noticeAt, unknown := m.hub.port.takeOver(m.key)
	m.noticeAt.CompareAndSwap(nil, noticeAt)
	if m.revoked.Load() || m.current.Load() != nil || m.daySpent() {
		return
	}
	if unknown != nil {
		m.sayUnknown(unknown.session, unknown.from)
	}
	held.remove(nil)
	h := held.toSpeakBy()
	if h == nil || time.Since(h.heardAt) > m.standbyPatience() {
		return
	}
	e := &hubEnd{member: m, standby: h, copies: welcomeCopies}
	if h.newest == 0 {
		e.welcome = h.welcome
	}
	copied := h.copy()
	if copied != nil { // No ranking waits for this link, so one packet will do.
		e.copies = 0
	}
	conn := m.open(h, h.from, e)
	conn.locked(func() {
		if copied != nil {
			conn.put(controlLane, copied)
		}
		conn.wakeIn(0)
	})
	m.hub.handOver(conn)
}

// open replaces the cloudlet's Conn. A handshake opens only one, so no key seals a number twice.
func (m *member) open(h *handshake, to route, e *hubEnd) *Conn {
	m.handshakes.remove(h)
	e.spentBefore, e.began = m.account.Spent(), time.Now()
	conn := newConn(&m.line, h.id, m.id, e, h.keys, to, 0)
	if old := m.current.Swap(conn); old != nil {
		m.displace(old, h, to)
	}
	conn.locked(func() {
		if e.takeRoute(conn, to); to.forwarded() {
			_ = conn.lane(controlLane).Queue([]byte{controlForwarded}, false) // the lane is empty
		}
	})
	return conn
}

const (
	// replyCost is a welcome's size over IPv6, rounded up.
	replyCost = 160
	// quickReplies is enough for a hub's restart and a few losses.
	quickReplies = 6
)

// ask is what a reply is to. Each has limits of its own, so that strangers cannot use up the welcomes.
type ask int

const (
	// unproven is a datagram that anyone could have made.
	unproven ask = iota
	// fresh is one of the first few copies of a hello, and repeated a later one, as anyone who has seen it can send.
	fresh
	repeated
	// challenged is a signed kindChallenge.
	challenged
	asks
)

const (
	// freshCopies is enough for a few losses, and knownHellos for those of some days.
	freshCopies = 3
	knownHellos = 256
)

// seenHello counts the copies of one.
type seenHello struct {
	id     sessionID
	copies int
}

// copyOf counts a copy of a signed hello. It needs the lock.
func (m *member) copyOf(id sessionID) ask {
	at := slices.IndexFunc(m.hellos, func(h seenHello) bool { return h.id == id })
	if at < 0 {
		m.hellos = append(m.hellos[max(len(m.hellos)+1-knownHellos, 0):], seenHello{id: id})
		at = len(m.hellos) - 1
	}
	if m.hellos[at].copies == freshCopies {
		return repeated
	}
	m.hellos[at].copies++
	return fresh
}

// replyLimit bounds a hub's replies to datagrams that may come from anyone. Over time they take at most a sixth of the budget, and an eighth of the daily cap.
type replyLimit struct{ epoch, day *rate.Limiter }

func (l *line) newReplyLimit() replyLimit {
	gap := max(l.epoch/time.Duration(max(l.uplink.BudgetBytes/6/replyCost, 1)), time.Second)
	r := replyLimit{rate.NewLimiter(rate.Every(gap), quickReplies), rate.NewLimiter(rate.Inf, 0)}
	if replies := l.uplink.DailyBytes / 16 / replyCost; replies > 0 {
		r.day = rate.NewLimiter(rate.Every(budget.Day/time.Duration(replies)), int(replies))
	}
	return r
}

// mayReply takes one reply from a limit. The host that the cloudlet last spoke from has
// its own, so that copies of hellos from elsewhere cannot shut the cloudlet out.
func (m *member) mayReply(to route, a ask) bool {
	r := m.limits[a].away
	if last := m.lastRoute.Load(); last != nil && last.remote.Addr() == to.remote.Addr() {
		r = m.limits[a].home
	}
	return r.epoch.Allow() && r.day.Allow()
}
