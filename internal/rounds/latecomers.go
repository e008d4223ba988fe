package rounds

import (
	"slices"
	"sync"
	"time"

	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// A revision mostly asks what the ranking before it did, and the hub still has the answers of that one's producers.
// So a latecomer gets all of those questions at once, and joins only when it has answered them. It then costs
// one exchange, on its own link, and its failure holds up nobody. journal/latecomers.md has the figures.

// script is what a ranking has needed of each producer.
type script struct {
	scheme *tally.Scheme
	// push lists every event, and opens each bucket that could get hot, so that no pull follows.
	push func() *bounds.Request
	sampling
}

// sampling is the samples that a step has taken up to the learning cut, and how it drew those after it.
type sampling struct {
	early  []tally.Query
	latest *bounds.Draw
}

// nextScript returns that of a finished attempt. Only districts, and loads too small for guards, need samples in every revision.
func (a *attempt) nextScript() *script {
	s, plan := &script{scheme: a.result.Scheme}, a.result.Snapshot.Plan
	switch before := a.job.script; {
	case a.in.Rules.Districts == nil && plan.Guards:
	case a.sampled.latest != nil:
		s.sampling = a.sampled
	case before != nil:
		s.sampling = before.sampling
	}
	outlook, partials := bounds.Outlook{Forecast: a.expected, Densest: a.c.densest, Recount: true}, a.partials(s.scheme)
	outlook.Threshold = a.threshold()
	s.push = sync.OnceValue(func() *bounds.Request {
		if outlook.Guards {
			outlook.Warm = bounds.Warm(partials, outlook.Least(outlook.Threshold, outlook.Unmatched), mostWarmAgain)
		}
		return bounds.FirstPush(outlook)
	})
	return s
}

// owed returns the questions of a script that a cloudlet has yet to answer.
func (c *Coordinator) owed(s *script, p *peer, k *knowledge, r *rules.Rules) (owed []*question) {
	if k.whole != nil {
		return nil
	}
	partial, draw := k.partials[s.scheme.Digest], p.drawOf(s.latest, r)
	if partial == nil || draw != nil && partial.Latest(*draw) == nil {
		request := *s.push()
		request.Latest = draw
		owed = append(owed, c.pushQuestion(p, k, s.scheme, &request))
		if forAllVotes := owed[0].Sample != nil; forAllVotes {
			return owed
		}
	}
	for _, q := range s.early {
		if q.Unmatched != nil {
			q.Unmatched = s.scheme
		}
		if !k.hasSample(keyOf(sampleOf(p.Budget, r, q), q.Unmatched), q) {
			owed = append(owed, sampleQuestion(p.Budget, k, r, q))
		}
	}
	return owed
}

// followsScript reports whether a job's latecomers catch up before they join.
func (c *Coordinator) followsScript(j *job) bool {
	return j.script != nil && c.isOpen(j)
}

// catchUp asks the latecomers of a job for what they owe. For the latest ranking it
// also asks the producers that have called again, since their answers went with their links.
func (c *Coordinator) catchUp(j *job) {
	if !c.followsScript(j) {
		return
	}
	r, isLatest := c.config.Ledger.RulesFor(j.epoch), j.epoch == c.state.Epoch
	for _, p := range c.peers {
		if j.counts(p) && (!isLatest || p.pushed(j.epoch)) || !j.takes(p) || !p.available(j.epoch, c.now) {
			continue
		}
		k := c.about(p, j.epoch, r)
		if p.lags(c.now) || !p.link.holds(k.vocabulary) {
			continue
		}
		unasked := slices.DeleteFunc(c.owed(j.script, p, k, r), func(q *question) bool { return p.asking(j.epoch, q.Topic()) != nil })
		switch {
		case len(unasked) == 0:
		case isLatest || c.mayCatchUp(p):
			for _, q := range unasked {
				c.outbox.post(p, k, q, c.now)
			}
			p.caughtUpAt = c.now
		default:
			c.keepOpen(j)
		}
	}
}

// mayCatchUp reports whether a link can carry the questions of a past epoch now. A full one carries those of one in each epoch.
func (c *Coordinator) mayCatchUp(p *peer) bool {
	behind := map[int64]bool{}
	for _, q := range p.link.asked {
		if q.Epoch <= c.state.Epoch {
			behind[q.Epoch] = true
		}
	}
	hasTurn := len(behind) == 0 && !c.config.Link(p.ID).OverBudget && c.reached(p.caughtUpAt.Add(c.settings.Epoch()))
	return hasTurn || len(behind) < maxRunning && c.carriesJobs(p, len(behind)+1)
}

// hasCaughtUp reports whether a latecomer has answered all of a job's script.
func (c *Coordinator) hasCaughtUp(j *job, p *peer) bool {
	return p.pushed(j.epoch) && len(c.owed(j.script, p, p.epochs[j.epoch], c.config.Ledger.RulesFor(j.epoch))) == 0
}

// hasSamples reports whether a revision of the latest ranking starts from the samples, as that ranking did. It then learns only if a guard is heavy.
func (c *Coordinator) hasSamples(j *job, from *step.Snapshot) bool {
	return j.script != nil && j.script.latest != nil && !j.withoutSamples && j.epoch == c.state.Epoch && from.Plan.Guards
}

// makeDo readies a revision of the latest ranking to ask less of a producer that has gone: first no samples, and then
// no guards either. The scores are as exact, and the ranking says what is unexamined. It returns the cloudlets
// to try again with, or nil.
func (c *Coordinator) makeDo(j *job, peers []*peer) []*peer {
	switch {
	case j.script == nil || j.epoch != c.state.Epoch || j.countsOnly:
		return nil
	case j.script.latest != nil && !j.withoutSamples:
		j.withoutSamples = true
		return peers
	}
	j.withoutSamples, j.countsOnly = true, true
	return slices.DeleteFunc(peers, func(p *peer) bool { return !j.counts(p) && !c.nextExamines(p) })
}

// nextExamines reports whether the next ranking will count all that a latecomer has held up at half its value or more.
func (c *Coordinator) nextExamines(p *peer) bool {
	halfWindow := time.Duration(c.settings.Window/2) * c.settings.Epoch()
	return c.settings.Window == rules.WindowAll || c.settings.End(c.state.Epoch).Sub(p.missingSince) < halfWindow
}
