package link

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
	"crest/internal/link/share"
)

// overhead bounds what a lane's packet gains on its way to the link.
func (c *Conn) overhead() int { return sealOverhead + c.end.extra(c) + c.route.overhead() }

// wakeIn needs the lock.
func (c *Conn) wakeIn(wait time.Duration) {
	now := time.Now()
	c.noticePause(now)
	if c.dueAt = now.Add(max(wait, 0)); c.timer == nil {
		c.timer = time.AfterFunc(wait, func() { c.locked(c.pump) })
	} else {
		c.timer.Reset(wait)
	}
}

// pausedFrom is how late a timer must be to show that this node has stood still.
const pausedFrom = 2 * time.Second

func (c *Conn) noticePause(now time.Time) {
	if c.timer != nil && now.Sub(c.dueAt) > pausedFrom {
		c.flow.Resumed(now)
	}
}

// pump needs the lock. It sends what is due, and sets the timer for the rest.
func (c *Conn) pump() {
	if c.Err() == nil {
		if next := c.sendDue(time.Now()); c.Err() == nil {
			c.wakeIn(time.Until(next))
		}
	}
}

func (c *Conn) sendDue(now time.Time) (next time.Time) {
	for {
		if next = c.tick(now); c.Err() != nil {
			return next
		}
		if wait, capped := c.account.Wait(budget.Control, lane.MaxBare+c.overhead()); wait > 0 {
			if capped {
				c.setHeld(now, true)
			}
			return now.Add(wait)
		}
		if c.mustHearFirst(now) || !c.proven && !c.mayGreet(now) {
			return next
		}
		if retry, sent := c.sendOne(now); !sent {
			return lane.Earlier(next, retry)
		}
	}
}

// mayGreet has a new leader's first calls all go through the queue, since it makes the whole fleet's at one moment.
func (c *Conn) mayGreet(now time.Time) bool {
	if e, atHub := c.end.(*hubEnd); atHub && e.waitsForKnock() && e.calledAt.IsZero() {
		return c.flow.HasTurn(now, c.greetingRank(now))
	}
	return c.flow.MaySend(now, c.greetingRank(now))
}

// greetingRank is for a Conn that has yet to hear its peer. A new leader greets the whole fleet
// at once, so even packets without data wait their turn. Repeats go last, and so do the cloudlets whose pushes it has, unless it has more to ask them.
func (c *Conn) greetingRank(now time.Time) share.Rank {
	l := c.lanes[rankingLane]
	if e, atHub := c.end.(*hubEnd); atHub && e.standby != nil && time.Since(e.standby.copiedAt) < provePatience && l.Pending() == 0 && !e.member.isAwaited.Load() {
		return share.Spare
	}
	if l.Due(now).Piece || l.Unanswered().IsZero() {
		return share.Ranking
	}
	return share.Spare
}

// tick ends a Conn that has run out of time, and else returns when to look again.
func (c *Conn) tick(now time.Time) time.Time {
	next, giveUp := c.end.tick(c, now)
	if !giveUp.IsZero() && giveUp.Before(c.excusedTo) {
		giveUp = c.excusedTo
	}
	expiry := c.keys.madeAt.Add(expireAfter)
	switch {
	case !giveUp.IsZero() && !now.Before(giveUp):
		c.abort(errSilent)
	case !now.Before(expiry):
		c.abort(errExpired)
	}
	return lane.Earlier(lane.Earlier(next, giveUp), expiry)
}

// sendOne sends a packet of the first lane that has one, or else returns when one may.
func (c *Conn) sendOne(now time.Time) (retry time.Time, sent bool) {
	behind := false // a lane before has a packet that waits for the link
	for id := range laneCount {
		paced, from := id >= dispatchLane, c.pacer.dispatchAt
		if id == photoLane && (c.lanes[id] != nil || len(c.streams.sending) > 0) {
			from = later(c.pacer.idleAt, c.end.photosFrom(c, now))
		}
		mayGo := !paced || c.proven && !behind && !now.Before(from)
		if id == photoLane && mayGo && (len(c.guests[id]) == 0 || rand.IntN(2) == 0) { // a host's photos share the lane with its guests'
			c.feedPhotos()
		}
		l := c.lanes[id]
		if paced && now.Before(from) && (len(c.streams.sending)+len(c.guests[id]) > 0 || l != nil && l.Pending() > 0) {
			retry = lane.Earlier(retry, from)
		}
		if l == nil {
			continue
		}
		if paced {
			l.Limit(c.pacer.window())
		}
		wait := c.budgetWait(now, id)
		if c.emit(now, id, mayGo) || mayGo && c.emitGuest(now, id) {
			return time.Time{}, true
		}
		if retry = lane.Earlier(retry, l.Wake(now)); wait > 0 {
			retry = lane.Earlier(retry, now.Add(wait))
		} else if l.Backlog() > 0 {
			behind, retry = true, lane.Earlier(retry, now.Add(recheckAfter))
		}
	}
	return retry, false
}

// recheckAfter bounds the wait of a packet for which the budget had no room a moment ago.
const recheckAfter = 250 * time.Millisecond

// budgetWait returns how long the budget holds a lane's backlog, and notes it if that is the ranking's.
func (c *Conn) budgetWait(now time.Time, id laneID) time.Duration {
	size := c.lanes[id].Backlog()
	if size == 0 && id != rankingLane {
		return 0
	}
	wait, capped := c.account.Wait(c.classOf(id), size+c.overhead())
	if id == rankingLane {
		c.setHeld(now, capped || (c.held && size > 0))
	}
	return wait
}

func (c *Conn) setHeld(now time.Time, held bool) {
	if held {
		c.excuse(now)
	}
	if held != c.held {
		c.held = held
		c.lanes[rankingLane].Poke()
	}
}

// excuse allows for a silence until a spent budget has refilled.
func (c *Conn) excuse(now time.Time) {
	c.excusedTo = now.Add(budget.Window(c.epoch)*9/8 + 2*c.keepAlive())
}

// emit sends one packet, if the lane has any. Only acknowledgements and probes go without withData.
func (c *Conn) emit(now time.Time, id laneID, withData bool) bool {
	l, room := c.lanes[id], 0
	if withData && l.Pending() > 0 {
		room = max(min(min(c.account.Room(c.classOf(id)), c.route.room())-c.overhead(), lane.MaxPacket-c.end.extra(c)), 1)
	}
	p, answers := c.flow.Emit(now, l, rankOf[id], room)
	if p == nil {
		return false
	}
	if p.Held = c.held; id == rankingLane {
		p.Clock = c.end.clock(p, answers)
	}
	class := budget.Control
	if p.Piece != nil {
		class = c.classOf(id)
	}
	// A cloudlet's probes of a silent hub leave the reserve to its next process, which may be a clone that must be noticed.
	if !c.streams.atHub && p.Ask && l.Retrying() && !answers {
		class = budget.Ranking
	}
	// If another sender has just taken the room, this is a lost packet like any other.
	size := c.transmit(id, class, p)
	c.pacer.sent(now, size, id, p.Piece != nil)
	c.lastSent = now
	return true
}

func (c *Conn) transmit(id laneID, class budget.Class, p *lane.Packet) (ipSize int) {
	c.end.flag(c, id, p)
	d := c.end.frame(c, c.lanes[id], p, c.keys.current.seal(id, p))
	_ = c.send(class, d, c.route) // a cloudlet's search reports routes that fail
	return d.ipSize(c.route)
}

func logNarrow(peer string) {
	slog.Warn("the link loses large packets, so it now sends smaller ones", "peer", peer)
}
