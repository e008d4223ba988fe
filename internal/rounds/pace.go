package rounds

import (
	"math/bits"
	"slices"
	"time"

	"crest/internal/model/config"
	"crest/internal/step/tally"
)

// A question's deadline is first set for a satellite link of the declared rate. It is then
// put off by what the links have measured. journal/measured-deadlines.md has the reasons.

// Pace is what a link has measured of its delays.
type Pace struct {
	// RoundTrip is how long its packets have lately taken there and back, queues included.
	RoundTrip time.Duration
	// HeldAgo is the time since a ranking message last waited at the hub for a shared line, if Held.
	Held    bool
	HeldAgo time.Duration
	// Shared says that the link has a terminal in common with others, or meets queues as if it had.
	Shared bool
	// BehindTerminal says that a terminal holds it back more than the hub's own line does.
	BehindTerminal bool
	// Stalled says that a distant link has answered none of several probes before a cut, and has been silent since.
	Stalled bool
}

// longestTrip bounds how far a deadline is put off.
const longestTrip = time.Minute

// firstWindow is the least that a link sends before it waits for an acknowledgement.
const firstWindow = 4500

// windowsOf returns how many more round trips a long message takes, since it leaves in windows that double with each.
func windowsOf(bytes int) time.Duration { return time.Duration(bits.Len(uint(bytes / firstWindow))) }

// paces is what the Coordinator keeps of them.
type paces struct {
	followedAt time.Time
	// usualTrip is the median RoundTrip, as of usualAt.
	usualTrip time.Duration
	usualAt   time.Time
}

func (m Member) pace() Pace {
	if m.Pace == nil {
		return Pace{}
	}
	return m.Pace()
}

// followPaces looks at each question that has just been sent, or would now begin to lag, or be overdue.
func (c *Coordinator) followPaces() {
	justReached := func(t time.Time) bool { return t.After(c.followedAt) && !t.After(c.now) }
	for _, p := range c.peers {
		if p.link == nil {
			continue
		}
		for _, q := range p.link.asked {
			if !q.replaced && q.sent.After(c.followedAt) || justReached(q.lagsAt) || justReached(q.deadline) {
				c.putOff(p, q)
				c.noteLateCatalog(p, q)
			}
			c.giveUpIfStalled(p, q)
		}
	}
	c.followedAt = c.now
}

// giveUpIfStalled has a question about an epoch's own cut be overdue, once a stalled link would have been heard if it had healed by that cut.
func (c *Coordinator) giveUpIfStalled(p *peer, q *question) {
	if q.At() != tally.Final || q.lagsAt.IsZero() || !q.sent.Before(q.due) || q.overdue(c.now) || !c.reached(q.due.Add(lagAfter)) {
		return
	}
	if pace := p.pace(); pace.Stalled && c.reached(q.due.Add((pace.RoundTrip+grace)/2)) {
		q.lagsAt, q.deadline = earlier(q.lagsAt, c.now), c.now
	}
}

func (c *Coordinator) putOff(p *peer, q *question) {
	if q.overdue(c.followedAt) {
		return
	}
	pace, start := p.pace(), later(q.due, q.sent)
	// Time in the hub's own queue is no fault of the cloudlet.
	if left := c.now.Add(-pace.HeldAgo); pace.Held && left.After(start) {
		lagsAt := q.lagsAt
		q.sent, q.lagsAt, q.deadline, start = left, q.lagsAt.Add(left.Sub(start)), q.deadline.Add(left.Sub(start)), left
		if pace.BehindTerminal { // one terminal must not hold up the fleet
			q.lagsAt = later(lagsAt, earlier(q.lagsAt, q.due.Add(publishBy)))
		}
		if p.Terminal == (config.Terminal{}) && c.regular != nil && q.Epoch == c.regular.epoch {
			c.noteOwnLine(left)
		}
	}
	// A slow link is not overdue. But it lags unless most are as slow, so a few hold up nobody.
	trip, crossing := min(pace.RoundTrip, longestTrip), p.crossing(q.replyBytes)
	if trip > lagAfter {
		crossing += trip * windowsOf(q.replyBytes)
	}
	q.deadline = later(q.deadline, start.Add(2*trip+lagAfter+2*crossing))
	soonest := later(q.due.Add(trip/2), q.sent.Add(trip))
	switch {
	case trip <= lagAfter:
		// The start of the answer is here, and the rest waits for that to be acknowledged.
		if p.outgrowsWindow(q) && c.lastHeard([]*peer{p}).After(soonest) {
			q.lagsAt = later(q.lagsAt, start.Add(lagAfter+trip+crossing))
		}
	case trip <= 2*c.fleetTrip():
		q.lagsAt = later(q.lagsAt, start.Add(trip*5/4+crossing))
	case soonest.After(start.Add(patience)): // to wait would be in vain
		q.lagsAt = start.Add(lagAfter)
	default:
		q.lagsAt = later(q.lagsAt, soonest.Add(2*grace+p.crossing(q.replyBytes)))
	}
}

// outgrowsWindow reports whether q asks for the first long answer on a link, as after a change of leader.
// Nobody waits for that of a cloudlet which has been missing.
func (p *peer) outgrowsWindow(q *question) bool {
	return q.Sample != nil && q.replyBytes > firstWindow && len(p.link.received.votes) == 0 && p.missingSince.IsZero()
}

func (c *Coordinator) fleetTrip() time.Duration {
	if c.now.Sub(c.usualAt).Abs() < time.Second {
		return c.usualTrip
	}
	trips := []time.Duration{0}
	for _, p := range c.where((*peer).linked) {
		trips = append(trips, p.pace().RoundTrip)
	}
	slices.Sort(trips)
	c.usualTrip, c.usualAt = trips[len(trips)/2], c.now
	return c.usualTrip
}

// queuing reports whether more than a few of the late cloudlets share lines, over which their answers come one after another.
func queuing(late []*peer) bool {
	shared := 0
	for _, p := range late {
		if p.pace().Shared {
			if shared++; shared > few {
				return true
			}
		}
	}
	return false
}

// lastHeard returns when the latest of some cloudlets was, of those that no budget holds back.
func (c *Coordinator) lastHeard(peers []*peer) (at time.Time) {
	for _, p := range peers {
		if link := c.config.Link(p.ID); !link.OverBudget {
			at = later(at, c.now.Add(-link.SilentFor))
		}
	}
	return at
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
