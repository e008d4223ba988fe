package rounds

import (
	"time"

	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// A link carries the questions of many requests at once, each on its request's track. They
// leave the next ranking its part of the budget, and are off the link when it needs that.

const (
	// pullTime is what an exchange takes beside its bytes.
	pullTime = time.Second
	// mostQueued is the longest that requests' questions and answers may keep a link's calls waiting, unless one alone takes longer.
	mostQueued = 5 * time.Second
)

// flight is what some unanswered questions take of a link: at most so many bytes each way, for about so long.
type flight struct {
	down, up         int
	downTime, upTime time.Duration
}

func (f flight) plus(g flight) flight {
	return flight{f.down + g.down, f.up + g.up, f.downTime + g.downTime, f.upTime + g.upTime}
}

// takes returns the time of the busier direction.
func (f flight) takes() time.Duration { return max(f.downTime, f.upTime) }

func (p *peer) requestsInFlight() (f flight) {
	for _, q := range p.link.asked {
		f = f.plus(q.flight)
	}
	return f
}

// queue notes that a question takes a flight of a link, behind those before it. Its deadline allows for them and shared lines to take twice as long.
func (p *peer) queue(q *question, own, before flight) {
	q.flight, q.queued = own, 2*before.takes()+2*max(own.takes()-p.crossing(own.down+own.up), 0)
	if q.bulk { // Without spare packets, each loss costs a timeout.
		q.queued += patience
	}
}

// crossingTerminal returns how long some bytes take of the terminal that the cloudlet shares, if any.
func (m Member) crossingTerminal(bytes int) time.Duration {
	if m.Terminal.Cloudlets == 0 {
		return 0
	}
	return Member{Kbps: m.Terminal.Kbps}.crossing(bytes)
}

// crossingAmongOthers is crossing while all who share that send as much.
func (m Member) crossingAmongOthers(bytes int) time.Duration {
	return max(m.crossing(bytes), m.crossingTerminal(bytes*m.Terminal.Cloudlets))
}

// admission is whether a link takes a question.
type admission int

const (
	admitted admission = iota
	notYet
	overBudget
)

// admit queues a request's question, if the link can take it. Any other job's always goes.
func (a *attempt) admit(p *peer, k *knowledge, q *question) admission {
	c, d := a.c, a.job.demand
	if d == nil {
		return admitted
	}
	own, before := flight{up: q.replyBytes}, p.requestsInFlight()
	if before.takes() > mostQueued || before.up > 0 && c.racing(c.settings.Lead()+before.takes()) {
		return notYet
	}
	if q.under.Filtered() && p.link.tracks[q.Track-1] != q.under.Digest {
		own.down = c.outbox.bring(p.link, q.under).Update.Size()
	}
	// replyBytes is generous. A lone request's messages go with spare packets.
	down, up := own.down, q.replyBytes/2
	if q.Sample != nil && q.Sample.Unmatched && k.hasCut {
		up = min(q.replyBytes, d.likelyVotes[p]*usualVoteBytes*p.lacks(k)/max(k.window(), 1))
	}
	if q.bulk = len(c.asked) > few; !q.bulk {
		down, up = down*3/2, up*3/2
	}
	own.downTime, own.upTime = p.crossingAmongOthers(down), p.crossingAmongOthers(up)
	// The scheme goes through the hub's one line to every cloudlet that is asked.
	if line := (Member{Kbps: float64(a.in.Rules.HubKbps)}); line.Kbps > 0 {
		own.downTime = max(own.downTime, line.crossing(own.down*d.unfetched))
	}
	switch all := before.plus(own); {
	case !c.clearFor(pullTime+all.downTime+all.upTime) && !c.cannotWait(a.job):
		return notYet
	case c.hasRoomForRequest(p, all.down, all.up):
		p.queue(q, own, before)
		k.requestsCost += own.down + own.up
		return admitted
	case before.up > 0: // The answers on their way may be shorter than was guessed.
		return notYet
	}
	d.starved[p] = true
	return overBudget
}

// preparesRanking reports whether the next ranking has begun to learn. Requests then take turns.
func (c *Coordinator) preparesRanking() bool { return c.racing(c.settings.Lead()) }

// clearFor reports whether an exchange that takes so long would be over before the next ranking needs the links.
// Where epochs are short or rankings late, they are never free, and it must go all the same.
func (c *Coordinator) clearFor(exchange time.Duration) bool {
	return !c.racing(min(exchange, c.settings.Epoch()/4)) || c.owedTurn || c.racing(-publishBy-c.settings.Epoch())
}

// cannotWait reports whether a request is the oldest, and the latest ranking came so late that the links were never clear.
func (c *Coordinator) cannotWait(j *job) bool {
	return j == c.asked[0] && c.config.Ledger.Latest().PublishedAt.After(c.settings.LearnAt(c.regular.epoch))
}

// hasRoom reports whether a link can spare so many bytes each way.
func (c *Coordinator) hasRoom(p *peer, down, up int) bool {
	link, room := c.config.Link(p.ID), p.Budget-min(max(p.Budget/10, 2*jobBytes), p.Budget/3)
	// A message takes up to half as much again, in headers and spare copies.
	return !link.OverBudget && link.Sent+int64(down*3/2) <= room && link.Received+int64(up*3/2) <= room
}

// hasRoomForRequest also leaves half of a daily cap to calls and regular rankings.
func (c *Coordinator) hasRoomForRequest(p *peer, down, up int) bool {
	link := c.config.Link(p.ID)
	sparesTheDay := link.DayCap == 0 || link.DaySpent+int64(max(down, up)*3/2) <= link.DayCap/2
	return sparesTheDay && c.hasRoom(p, down, up)
}

// bring returns the shortest update to a request's scheme from one that a cloudlet holds for the regular rankings.
func (o *outbox) bring(link *session, scheme *tally.Scheme) message.Placed {
	return o.shortest(&link.schemes, scheme.Digest, scheme.Entries)
}
