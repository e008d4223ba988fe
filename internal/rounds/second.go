package rounds

import (
	"slices"
	"time"

	"crest/internal/step/tally"
)

// The second Learn runs beside the regular Rank, which is waiting for its cut, and can always be done without. It asks each
// cloudlet once, waits for none, and is committed only if it changes the scheme. Rank then begins again under that one.

// secondNotice lets a large fleet's questions leave the hub before the second learning cut.
const secondNotice = 3 * time.Second

// secondLearn is a regular Rank's part in it. The sample is due at lateSampleBy, once it has been asked for.
type secondLearn struct {
	lateSampleBy time.Time
	learntAgain  bool
}

// learnAgain returns a proposal if the second Learn of the regular job's epoch is due, and has found something.
func (c *Coordinator) learnAgain(rank *job) (*Proposal, error) {
	cut, hasOne := c.settings.LearnAgainAt(rank.epoch)
	if !hasOne || !rank.prepares || !c.state.Plan.Guards || c.dense || rank.learntAgain || !c.reached(cut.Add(-secondNotice)) {
		return nil, nil
	}
	a, scheme := rank.attempt, c.committedScheme()
	if tooLateToSpread := c.now.Sub(cut) > c.cutOf(rank).Sub(cut)*3/5; tooLateToSpread || scheme == nil {
		return nil, nil
	}
	late := c.state.Plan.Late(scheme)
	if rank.lateSampleBy.IsZero() {
		rank.lateSampleBy = later(cut, c.now).Add(patience)
		a.askAside(late)
	}
	if hasEarlySamples := rank.push != nil; !c.reached(rank.lateSampleBy) || !hasEarlySamples {
		return nil, nil
	}
	rank.learntAgain = true
	enough := func(peers []*peer) bool { return 2*len(peers) > len(a.peers) }
	j, peers := &job{epoch: rank.epoch, learns: true, second: true}, a.givers(late)
	if !enough(peers) {
		return nil, nil
	}
	defer j.abandon()
	switch done, err := c.drive(j, peers, enough); {
	case !done:
		return nil, err
	case j.attempt.err != nil:
		c.fail(j, j.attempt.err)
	case j.attempt.result.State != c.state:
		return c.propose(j), nil
	}
	return nil, nil
}

// rankAgain follows the commit of a second Learn. The push is asked for anew at once, so that it need not wait for the
// samples under the new scheme. It lists every event, since no forecast knows the new ones.
func (c *Coordinator) rankAgain() {
	j := c.regular
	request, floors := *j.push.Sums, *j.push.Sums.Push
	request.Events, request.Push, floors.Events = nil, &floors, 0
	j.push = sumsQuestion(c.committedScheme(), &request)
	for _, p := range c.where(func(p *peer) bool { return j.takes(p) && p.available(j.epoch, c.now) }) {
		if k := c.about(p, j.epoch, c.rules); p.link.holds(k.vocabulary) {
			c.outbox.post(p, k, j.pushFor(p, c.rules), c.now)
		}
	}
}

// askAside asks for a sample of each producer whose link has room for it.
func (a *attempt) askAside(sample tally.Query) {
	for i, p := range a.peers {
		k := a.known[i]
		q := sampleQuestion(p.Budget, k, a.in.Rules, sample)
		if q.aside = true; p.available(k.epoch, a.c.now) && p.link.holds(k.vocabulary) && a.c.hasRoom(p, 0, q.replyBytes) {
			a.c.outbox.post(p, k, q, a.c.now)
		}
	}
}

// givers returns the producers that have given a sample.
func (a *attempt) givers(sample tally.Query) []*peer {
	return slices.DeleteFunc(slices.Clone(a.peers), func(p *peer) bool {
		k := p.epochs[a.in.Epoch]
		return k == nil || !k.hasSample(keyOf(sampleOf(p.Budget, a.in.Rules, sample), sample.Unmatched), sample)
	})
}
