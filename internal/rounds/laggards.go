package rounds

import (
	"slices"
	"time"

	"crest/internal/step/tally"
)

// When an attempt stops waiting for a producer. journal/slowest-rankings.md says what each rule gains.

// More than few cloudlets are late together only for a common cause.
const few = 3

// laggards returns those of the awaited producers that the step should go on without.
func (a *attempt) laggards(waiting []int, posed []*question) []*peer {
	var gone, lagging []*peer
	var latest *question
	overdue := 0
	for _, i := range waiting {
		if q := posed[i]; q != nil {
			if a.foresee(a.peers[i], q); latest == nil || q.sent.After(latest.sent) {
				latest = q
			}
		}
		switch p, q := a.peers[i], posed[i]; {
		case q == nil, a.known[i].refusal != "", !q.lags(a.c.now) && !p.available(a.in.Epoch, a.c.now), a.meetsStall(p, q):
			gone = append(gone, p)
		case q.lags(a.c.now):
			if lagging = append(lagging, p); q.overdue(a.c.now) {
				overdue++
			}
		}
	}
	switch {
	case len(gone) == 0 && a.leavesTheLast(len(waiting), latest):
		for _, i := range waiting {
			gone = append(gone, a.peers[i])
		}
		return gone
	case len(gone) == 0 && a.fellSilent(waiting, posed):
		for _, i := range waiting {
			gone, posed[i].lagsAt = append(gone, a.peers[i]), earlier(posed[i].lagsAt, a.c.now)
		}
		return gone
	case len(gone) > 0 || len(lagging) < len(waiting) || len(waiting) == 0:
		return gone
	case a.sitsOutFades(latest):
		return nil
	case a.hurries(lagging, latest), overdue == len(lagging) && !a.bearsWith(lagging):
		return lagging
	}
	return nil
}

// meetsStall reports whether the regular ranking awaits the push of a link that had stalled by the cut. Going on without it begins
// the step again, which is then done while the others' pushes are on their way. It joins as a straggler if it has healed in time.
func (a *attempt) meetsStall(p *peer, q *question) bool {
	isPushAtTheCut := a.job == a.c.regular && !a.job.learns && q.At() == tally.Final && q.sent.Before(q.due) && !a.tentative(q)
	return isPushAtTheCut && a.c.reached(q.due) && p.pace().Stalled
}

// leavesTheLast reports whether a ranking that is late already should go without the last fiftieth of a fleet, however
// much time their links still have for q, since answers have stopped coming. A revision takes them in at no further exchange.
// At a failover's deadline it goes without any minority, since the election has used up their time.
func (a *attempt) leavesTheLast(waiting int, q *question) bool {
	c, j, share := a.c, a.job, 50
	if j != c.regular || j.learns || waiting == 0 {
		return false
	}
	if c.isFailoverDue(j) {
		share = 2
	}
	if share*waiting > len(a.peers) {
		return false
	}
	return !a.tentative(q) && c.reached(c.publishBy(j)) && c.reached(j.heard.Add(lagAfter))
}

// isFailoverDue reports whether this hub took over after a job's cut, early enough to publish in time, and must do so now.
func (c *Coordinator) isFailoverDue(j *job) bool {
	cut := c.cutOf(j)
	return !c.config.Alone && c.startedAt.After(cut) && c.startedAt.Before(cut.Add(waitBy)) && c.reached(cut.Add(gatherBy+c.ownDelay()))
}

// fellSilent reports whether a ranking lacks only the pushes of a few cloudlets whose first packet after the cut is overdue,
// while the rest of a large fleet has answered. They stand in no queue, and need no more time for their bytes.
func (a *attempt) fellSilent(waiting []int, posed []*question) bool {
	const share = 30
	c, j := a.c, a.job
	if j != c.regular || j.learns || len(waiting) == 0 || share*len(waiting) > len(a.peers) {
		return false
	}
	return !slices.ContainsFunc(waiting, func(i int) bool {
		p, q := a.peers[i], posed[i]
		isPushAtTheCut := q.At() == tally.Final && q.sent.Before(q.due) && !a.tentative(q)
		return !isPushAtTheCut || !c.reached(earlier(q.lagsAt, p.firstPacketBy(q))) || c.config.Link(p.ID).SilentFor < c.now.Sub(q.due)
	})
}

// firstPacketBy returns when the start of an answer, or a spare copy of it, will have come. One that follows a draft is short.
func (p *peer) firstPacketBy(q *question) time.Time {
	const packetBytes = 1300
	trip := max(p.roundTrip(), p.pace().RoundTrip)
	at := later(q.due.Add(trip/2), q.sent.Add(trip)).Add(2 * grace)
	if q.draft == nil {
		at = at.Add(p.crossing(min(q.replyBytes, packetBytes)))
	}
	return later(at, q.due.Add(lagAfter))
}

// outOfReach returns the awaited producers that a revision cannot ask. The others are spared questions that would be in vain.
func (a *attempt) outOfReach(waiting []int) (gone []*peer) {
	for _, i := range waiting {
		if p := a.peers[i]; a.job.script != nil && !p.available(a.in.Epoch, a.c.now) && !p.owes(a.in.Epoch) {
			gone = append(gone, p)
		}
	}
	return gone
}

// foresee has a question lag, or be overdue, early if waiting out its bytes' time would be in vain.
func (a *attempt) foresee(p *peer, q *question) {
	c, early := a.c, q.At() == tally.Early
	if q.lagsAt.IsZero() || q.overdue(c.now) {
		return
	}
	// The others gave their samples to Learn. This one would still owe its push.
	if !q.lags(c.now) && early && a.job.prepares && c.reached(c.cutOf(a.job)) {
		q.lagsAt = c.now
	}
	begun := func() bool { return c.reached(q.lagsAt.Add(-p.crossing(q.replyBytes))) }
	if begun() && !q.lags(c.now) {
		c.putOff(p, q)
	}
	if !begun() {
		return
	}
	// A link acknowledges a question at once. Counting may take a while, but drawing a sample does not.
	silence := c.config.Link(p.ID).SilentFor
	if pace := p.pace(); pace.Held { // It has nothing to acknowledge while the hub's queue holds its packets.
		silence = min(silence, pace.HeldAgo)
	}
	silent := silence >= lagAfter && (early || silence >= c.now.Sub(q.sent))
	// One that was missing owes a whole sample, and Learn does as well without it once more.
	if !q.lags(c.now) && (silent || early && a.job.learns && !p.missingSince.IsZero()) {
		q.lagsAt = c.now
	}
	if isDue := a.job == c.regular && c.reached(c.settings.End(a.in.Epoch).Add(c.inTime())); silent && isDue {
		q.deadline = c.now
	}
	if silent && c.reached(q.deadline.Add(-2*p.crossing(q.replyBytes))) && c.reached(c.now.Add(patience-silence)) {
		q.deadline = c.now
	}
}

// hurries reports whether the regular job should stop waiting for a few cloudlets that lag
// while the rest have answered. The exchange of q may take a third of the time that was left
// until the epoch's end. A ranking takes back one that answers after all.
func (a *attempt) hurries(lagging []*peer, q *question) bool {
	c, quiet := a.c, 250*time.Millisecond
	if a.job != c.regular || 2*len(lagging) > len(a.peers) {
		return false
	}
	if a.awaitsQueues(lagging) {
		return false
	}
	// Where laggards turn out to be alive, as when links fade, asking all again would only find others.
	if a.tentative(q) && slices.ContainsFunc(c.peers, func(p *peer) bool { return p.lateAt.After(c.cutOf(a.job)) }) {
		quiet = 2 * lagAfter
	}
	// One that owes only its moves could be counted at once, so it gets the time to repeat a lost packet.
	if a.moved != nil {
		quiet = max(quiet, 2*lagAfter)
	}
	start := slices.MaxFunc([]time.Time{q.due, q.sent}, time.Time.Compare)
	return c.reached(start.Add(c.settings.End(a.in.Epoch).Sub(start)/3)) && c.reached(a.job.heard.Add(quiet))
}

// sitsOutFades reports whether to wait on for the answers to q, for twice the patience. While links fade, asking
// all again takes as long as the longest fade, and finds other laggards, so going without one starts a chain.
func (a *attempt) sitsOutFades(q *question) bool {
	c := a.c
	if a.job != c.regular || !a.tentative(q) {
		return false
	}
	// Only late answers in this exchange show that links are fading now.
	cameLate := c.where(func(p *peer) bool { return p.lateAt.After(q.sent.Add(lagAfter)) })
	return len(cameLate) > few && !c.reached(q.deadline.Add(patience))
}

// tentative reports whether a question follows from what the attempt has learnt from its producers.
// If one of them left, all would have to be asked again.
func (a *attempt) tentative(q *question) bool {
	if q.under == nil {
		return q.At() == tally.Early && q.Sample.Stride != a.in.Stride()
	}
	if a.optional || a.job.lesson.counts(q) {
		return false
	}
	return !a.c.isCommitted(q.under)
}

// bearsWith reports whether to wait on for overdue producers, up to an epoch more,
// since without them the ranking would be of few.
func (a *attempt) bearsWith(overdue []*peer) bool {
	return (a.starving(overdue) || a.flowing(overdue) || a.takingCensuses(overdue)) && !a.c.reached(a.c.settings.End(a.in.Epoch).Add(a.c.settings.Epoch()+patience))
}

// takingCensuses reports whether most of the producers are late with questions that brought them closings. Each takes a pass over
// the window and a write to disk, and the hub has asked for that.
func (a *attempt) takingCensuses(overdue []*peer) bool {
	busy := 0
	for _, p := range overdue {
		if p.link != nil && slices.ContainsFunc(p.link.asked, func(q *question) bool { return len(q.Scopes.Scopes) > few }) {
			busy++
		}
	}
	return 2*busy > len(a.peers)
}

// flowing reports whether much of the fleet is late together and answers still come
// in, as when the hub's own link or a machine that many share is overloaded.
func (a *attempt) flowing(overdue []*peer) bool {
	const pause = 700 * time.Millisecond
	if len(overdue) == len(a.peers) { // none has answered yet
		return len(overdue) > few && !a.c.reached(a.c.settings.End(a.in.Epoch).Add(a.c.inTime()))
	}
	return a.awaitsQueues(overdue) || len(overdue) > max(few, len(a.peers)/20) && !a.c.reached(a.job.heard.Add(pause))
}

// awaitsQueues reports whether the late cloudlets seem only to be waiting for their shared lines, which still carry their packets.
func (a *attempt) awaitsQueues(late []*peer) bool {
	if !queuing(late) {
		return false
	}
	pause, heard := max(queuePause, a.c.fleetTrip()), a.job.heardInQueue
	switch {
	case !a.c.reached(a.queuesEnd()):
		heard = later(heard, a.c.lastHeard(late))
	case 2*len(late) < len(a.peers):
		return false
	case !a.c.reached(heard.Add(publishBy)): // packets alone do not show for ever that answers will come
		heard = later(heard, a.c.lastHeard(late))
	}
	return !a.c.reached(heard.Add(pause))
}

// queuePause is the silence after which no more answers are expected from a shared line's queue.
const queuePause = time.Second

// queuesEnd is when a step stops waiting for the queues of a minority, as for a mesh in the rain.
func (a *attempt) queuesEnd() time.Time {
	if a.job.learns {
		return a.c.cutOf(a.job).Add(a.c.settings.Lead() / 2)
	}
	return a.c.publishBy(a.job)
}

// starving reports whether most of the producers are held back by their budgets,
// which refill within an epoch.
func (a *attempt) starving(overdue []*peer) bool {
	starved := 0
	for _, p := range overdue {
		if a.c.config.Link(p.ID).OverBudget {
			starved++
		}
	}
	return 2*starved > len(a.peers)
}
