package link

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/link/budget"
	"crest/internal/link/lane"
)

const (
	// A hub that speaks first puts its welcome in front of so many packets, at most welcomeGap apart.
	welcomeCopies = 3
	welcomeGap    = 20 * time.Millisecond
	// A cloudlet that is called in a standby session sends back most of a kilobyte. A hub's line is usually five times as wide inward as
	// outward, so each call is followed by a gap of so many bytes. The fleet's answers then leave room for the other hubs'.
	callGap = 2 * ackCost
	// provePatience is how long it then waits for the cloudlet, unless that may stand in a queue.
	provePatience = 12 * time.Second
)

// hubEnd follows the cloudlet's address, tells it the time, and drops it after a long silence.
type hubEnd struct {
	member *member
	// welcome is set until the cloudlet is heard, if the hub spoke first. copies are still to be sent.
	welcome []byte
	copies  int
	// standby is that of a Conn which the hub has opened by itself, until the cloudlet is heard.
	standby *handshake
	// passed are the last sessions whose welcomes it has carried for followers, under the member's lock.
	passed []sessionID
	// spentBefore is what the account had Spent when the Conn began.
	spentBefore int64
	// began is when the Conn did, calledAt when the hub first sent on it, and provedAt when the cloudlet was first heard.
	began, calledAt, provedAt time.Time
	withheld                  withheld
	// knowsWindow is set once a link aside has been told how much it may spend.
	knowsWindow bool
	askedDate   bool
	claiming
	stallCheck stallCheck
}

func (e *hubEnd) heard(c *Conn, now time.Time, p *lane.Packet, _ time.Duration, from route, _ int) {
	if !c.proven {
		e.provedAt = now
		e.member.hub.tellSuccessor(c)
		if !e.waitsForKnock() { // else the last leader has told it
			e.member.hub.tellFleet(c)
		}
	}
	if tell := e.member.hub.onClock; tell != nil {
		tell(e.member.id, p.Clock)
		if p.Piece != nil { // Only a packet without data has room for the time.
			c.lanes[rankingLane].Ask()
		}
	}
	if e.member.hub.onDate != nil && !e.askedDate && !c.foreign {
		e.askedDate = c.lane(controlLane).Queue([]byte{controlDate}, false) == nil
	}
	e.welcome, e.copies, e.standby, e.stallCheck.isOpen = nil, 0, nil, false
	e.member.noticeAt.Store(nil)
	if from != c.route {
		c.route.endTCP()
		e.takeRoute(c, from)
	}
}

func (e *hubEnd) takeRoute(c *Conn, to route) {
	if last := e.member.lastRoute.Load(); last != nil && last.socket != to.socket && !to.direct() {
		c.flow.Detoured()
	}
	c.route = to
	e.member.lastRoute.Store(&to)
	signal(e.member.hub.moved)
	if s, ok := to.socket.(tcpEnd); ok {
		s.chargeTo(c.account)
		// The pause lets a farewell out.
		context.AfterFunc(c.ctx, func() { time.AfterFunc(meterGap, s.hangUp) })
	}
}

// welcomeAgain answers a copy of the Conn's own hello.
func (e *hubEnd) welcomeAgain(c *Conn, from route) {
	if e.welcome != nil && e.member.mayReply(from, e.member.copyOf(c.id)) {
		if !from.overTCP() {
			c.route = from
		}
		e.member.replyInTurn(datagram{kindWelcome, c.id, e.welcome}, from)
	}
}

// invite shows a cloudlet whose link a follower forwards that the direct way works.
func (e *hubEnd) invite(c *Conn, to route) {
	if c.Err() == nil && c.route.forwarded() && to.direct() && e.member.mayReply(to, repeated) {
		sealed := c.keys.current.seal(rankingLane, c.lanes[rankingLane].Aside())
		_ = c.send(budget.Control, datagram{kindInvite, c.id, sealed}, to) // the next visit draws another
	}
}

func (e *hubEnd) alive(c *Conn, from route) {
	if (c.route.overTCP() || c.route.relayed()) && e.member.mayReply(from, unproven) {
		_ = c.send(budget.Control, datagram{kind: kindAlive, session: c.id}, from) // the next keep-alive draws another
	}
}

func (e *hubEnd) control(c *Conn, msg []byte) error {
	switch {
	case len(msg) == 0:
	case msg[0] == controlRenewal:
		return e.renew(c, msg[1:])
	case msg[0] == controlNeighbours:
		e.withheld.from = time.Now()
		return nil
	case msg[0] == controlCommon:
		return e.takeRequest(c, msg[1:])
	case msg[0] == controlWindow:
		return e.takeWindow(c, msg[1:])
	case msg[0] == controlDate && e.askedDate:
		seconds, _ := binary.Varint(msg[1:]) // A broken one is 1970, which no hub believes.
		e.member.hub.onDate(e.member.id, time.Unix(seconds, 0))
		return nil
	case msg[0] == controlTally:
		return c.account.Heed(msg[1:], e.spentBefore)
	}
	return wire.ErrMalformed
}

// renew takes no more handshakes than an honest cloudlet makes.
func (e *hubEnd) renew(c *Conn, hello []byte) error {
	if c.keys.next != nil || time.Since(c.keys.madeAt) < renewAfter/2 {
		return wire.ErrMalformed
	}
	welcome, next, err := answerHello(e.member.hub.port.self, e.member.key, c.id, hello)
	if err != nil {
		return err
	}
	c.keys.next = next
	return c.lane(controlLane).Queue(append([]byte{controlRenewal}, welcome...), false)
}

func (e *hubEnd) clock(_ *lane.Packet, answers bool) time.Time {
	if !answers {
		return time.Time{}
	}
	return e.member.hub.now()
}

func (e *hubEnd) frame(c *Conn, l *lane.Lane, p *lane.Packet, sealed []byte) datagram {
	if e.calledAt.IsZero() {
		if e.calledAt = time.Now(); e.waitsForKnock() {
			c.flow.LeaveGap(e.calledAt, callGap)
		}
	}
	if p.Ask {
		e.stallCheck.noteProbe(time.Now(), c.pacer.least)
	}
	isCopy := e.copies > 0
	if isCopy {
		e.copies--
	}
	if e.welcome != nil && (isCopy || p.Ask || l.Retrying()) {
		return datagram{kindWelcome, c.id, slices.Concat(e.welcome, sealed)}
	}
	return datagram{kindBrief, c.id, sealed}
}

func (e *hubEnd) photosFrom(*Conn, time.Time) time.Time { return time.Time{} }

func (e *hubEnd) probeGap() time.Duration { return 0 }

func (e *hubEnd) extra(*Conn) int { return len(e.welcome) }

// waitsForKnock reports whether the Conn is a standby session in which the cloudlet has yet to hear that this hub leads.
func (e *hubEnd) waitsForKnock() bool { return e.standby != nil && e.standby.newest > 0 }

func (e *hubEnd) tick(c *Conn, now time.Time) (next, giveUp time.Time) {
	if c.proven {
		e.claim(c, now)
		return e.checkForStall(c, now), c.lastHeard.Add(c.patience())
	}
	if e.copies > 0 {
		if next = c.lastSent.Add(welcomeGap); !now.Before(next) {
			c.lanes[rankingLane].Poke()
			next = now.Add(welcomeGap)
		}
	}
	if e.waitsForKnock() {
		return next, c.lastHeard.Add(c.standbyPatience())
	}
	if c.flow.Pace(now).Shared {
		return next, c.lastHeard.Add(c.patience())
	}
	return next, c.lastHeard.Add(provePatience)
}
