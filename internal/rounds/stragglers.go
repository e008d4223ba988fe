package rounds

import (
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// A straggler is a cloudlet that the newest ranking is being worked out without. laggards.go decides that early, so that
// the others' exchanges need not wait. Whether the ranking is also published without it is decided here, and goes
// by signs of life: a silent one is given up soon, and one that is heard has until the ranking is due.
// journal/who-is-waited-for.md has the figures.

// lastExchange is the time that a ranking keeps for a pull, after it has taken in its last straggler.
const lastExchange = time.Second

func (c *Coordinator) isLastCall(j *job) bool { return c.reached(c.publishBy(j).Add(-lastExchange)) }

// stragglersToTake returns those that join the regular job now, after its cut.
func (c *Coordinator) stragglersToTake(j *job) []*peer {
	if j.learns || !c.now.Before(c.publishBy(j)) {
		return nil
	}
	mayJoin := c.mayJoin(j)
	ready := slices.DeleteFunc(without(c.peers, j.attempt.peers), func(p *peer) bool { return !mayJoin(p) || !c.hasAnswered(j, p) })
	// Each joining runs the step again. Where that is dear, they join together.
	if len(ready) > 0 && c.stepsAreDear() && !c.isLastCall(j) && c.awaitsStragglers(j) {
		return nil
	}
	return ready
}

// mayJoin returns what tells whether a cloudlet could still be counted. One that joins a recount changes the
// catalog again, unless it has helped to teach that. All must then be asked again, which is quick only if the hub has their votes.
func (c *Coordinator) mayJoin(j *job) func(*peer) bool {
	countsForItself := func(p *peer) bool {
		k := p.epochs[j.epoch]
		return (p.link == nil || p.link.standIn == nil) && (k == nil || k.whole == nil)
	}
	takesAny := !j.recounts || c.ownDelay() > 0 || !slices.ContainsFunc(j.attempt.peers, countsForItself)
	return func(p *peer) bool {
		return j.takes(p) && (p.link == nil || p.linked()) && p.refusal(j.epoch) == "" && (takesAny || j.takesBack(p))
	}
}

// hasAnswered reports whether a straggler has given what the others were first asked for.
func (c *Coordinator) hasAnswered(j *job, p *peer) bool {
	lags := func(q *question) bool { return q.Epoch == j.epoch && q.lags(c.now) }
	return p.pushed(j.epoch) && j.attempt.sampleOwedBy(p) == nil && p.available(j.epoch, c.now) && !slices.ContainsFunc(p.link.asked, lags)
}

// sampleOwedBy returns the question for a sample that the attempt has of its producers and not of a straggler,
// or nil. One that joined without it would lag at once, and be dropped again.
func (a *attempt) sampleOwedBy(p *peer) *question {
	k, r := p.epochs[a.in.Epoch], a.in.Rules
	if !a.in.Prepares || k.whole != nil {
		return nil
	}
	if len(k.loads) == 0 {
		return a.c.loadQuestion(p, r, tally.Query{At: tally.Early, Stride: a.in.Stride()})
	}
	for _, q := range a.sampled.early {
		if !k.hasSample(keyOf(sampleOf(p.Budget, r, q), q.Unmatched), q) {
			return sampleQuestion(p.Budget, k, r, q)
		}
	}
	return nil
}

// holdsForStragglers reports whether the regular job's finished step must wait for some.
func (c *Coordinator) holdsForStragglers(j *job) bool { return !j.learns && c.awaitsStragglers(j) }

// awaitsStragglers reports whether one may yet answer in time.
func (c *Coordinator) awaitsStragglers(j *job) bool {
	mayJoin, resent := c.mayJoin(j), c.resentAt(j)
	isDue, isLate := c.reached(c.cutOf(j).Add(c.inTime())), c.isLastCall(j)
	return slices.ContainsFunc(without(c.peers, j.attempt.peers), func(p *peer) bool {
		if !mayJoin(p) || c.hasAnswered(j, p) {
			return false
		}
		q := p.asking(j.epoch, message.OfCut)
		isAsked := q != nil && p.available(j.epoch, c.now)
		if !isDue && isAsked && !q.aside && (!c.reached(p.lagsAt().Add(grace)) || !c.reached(resent)) {
			return true
		}
		if isLate || !c.isInGoodStanding(j, p) {
			return false
		}
		// A question gets its time to lag when it leaves.
		return isAsked && (q.lagsAt.IsZero() || !c.reached(q.lagsAt.Add(grace))) || c.showsLife(j, p)
	})
}

// isInGoodStanding reports whether a cloudlet is worth a longer wait. It is not if it has only just
// returned, if its budget holds it back, or if the last ranking has waited for it in vain.
func (c *Coordinator) isInGoodStanding(j *job, p *peer) bool {
	hasJustReturned := !p.missingSince.IsZero() && c.calledAt[p].After(c.settings.LearnAt(j.epoch))
	return !hasJustReturned && !p.outlastedWait && !c.overBudget(p)
}

// showsLife reports whether more is to be expected of a straggler: it has lately been heard, since the cut, or
// the hub's queue has lately let its packets go. A link repeats a lost packet within a round trip and lagAfter.
func (c *Coordinator) showsLife(j *job, p *peer) bool {
	pace, link := p.pace(), c.config.Link(p.ID)
	trip, last := max(pace.RoundTrip, p.roundTrip()), c.now.Add(-link.SilentFor)
	if !link.WasHeard || !last.After(c.cutOf(j)) {
		last = time.Time{}
	}
	if p.awaitsHello() { // It is on its way to a link, as to a new leader, which could not call it before it started.
		return p.missingSince.IsZero() && !last.IsZero() && !c.reached(later(last, c.startedAt).Add(relinkTime))
	}
	if pace.Held && p.available(j.epoch, c.now) {
		last = later(last, c.now.Add(-pace.HeldAgo))
	}
	isHopeless := trip > 2*patience
	return !isHopeless && !c.reached(last.Add(trip+lagAfter))
}

// noteWaitsInVain follows the commit of a regular ranking, so that one bad link does not hold up every ranking.
func (c *Coordinator) noteWaitsInVain(j *job, record *ranking.Step) {
	for _, p := range j.attempt.peers {
		p.outlastedWait = false
	}
	for _, missing := range record.Missing {
		if p := c.byID[missing.ID]; missing.Reason == ranking.Late && c.ownDelay() == 0 {
			p.outlastedWait = true
		}
	}
}

// resentAt returns when the pushes that were lost will have come again. If a full queue has lost much of the fleet's, they come in a stream.
func (c *Coordinator) resentAt(j *job) time.Time {
	const share = 10
	at := c.cutOf(j).Add(resentBy)
	if cameLate := c.where(func(p *peer) bool { return p.lateAt.After(c.cutOf(j)) }); len(cameLate) > max(few, len(c.peers)/share) {
		for _, p := range cameLate {
			at = later(at, p.lateAt.Add(2*grace))
		}
	}
	return at
}

// askLeftOut puts the latest push to the cloudlets that the job is without. One that joins then
// waits for nobody's sample before it pushes, and a revision needs no round trip of its own.
func (c *Coordinator) askLeftOut(j *job) {
	a := j.attempt
	if j.learns || a == nil {
		return
	}
	for _, p := range without(c.peers, a.peers) {
		if !j.takes(p) || !p.available(j.epoch, c.now) || p.asking(j.epoch, message.OfCut) != nil {
			continue
		}
		k := c.about(p, j.epoch, a.in.Rules)
		q := a.wholeAtOnce(p, k)
		if q == nil && j.push != nil && k.partials[j.push.under.Digest] == nil {
			q = j.pushFor(p, a.in.Rules)
		}
		if q == nil && k.hasCut {
			if sample := a.sampleOwedBy(p); sample != nil && p.asking(j.epoch, sample.Topic()) == nil {
				q = sample
			}
		}
		if q != nil && k.whole == nil && p.link.holds(k.vocabulary) {
			q.aside = true
			c.outbox.post(p, k, q, c.now)
		}
	}
}
