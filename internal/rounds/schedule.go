package rounds

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/tally"
)

const (
	// catchUpWithin is how far behind the hub may be before it skips epochs.
	catchUpWithin = 10 * time.Second
	// notice is how long before its cut a question should leave, to be answered on the cut.
	notice = time.Second
	// A finished ranking waits for a cloudlet that lags for grace, and at least until
	// resentBy after the cut, when a push that was lost on a satellite link has come again.
	grace, resentBy = 200 * time.Millisecond, 1250 * time.Millisecond
	// After publishBy, a ranking takes in no straggler. A revision does.
	publishBy = 4 * time.Second
)

// schedule runs the regular job: the Learn of the next epoch, and then its Rank.
type schedule struct {
	gathering
	paces
	regular *job
	// askedAhead is the last epoch whose first questions have been sent out.
	askedAhead int64
	// passedOver is the last epoch that could not even be counted.
	passedOver int64
	// eventful is true from a ranking that went without its Learn and had to count again, until the hub is on time. Where steps are dear, another count costs less than a Learn.
	eventful bool
}

func (c *Coordinator) startSchedule() {
	c.gathering = gathering{from: c.now}
	if c.steps == 0 && c.state.Epoch == 0 {
		c.regular = &job{epoch: c.settings.EpochOf(c.now), learns: true}
	}
}

// nextRegular skips to the newest epoch that has ended, if the hub is far behind.
// A few seconds, such as a deadline or a failover, are made up more cheaply in order.
func (c *Coordinator) nextRegular() *job {
	next := max(c.state.Epoch+1, c.state.Learned, c.passedOver+1)
	epoch := next
	if c.now.Sub(c.settings.End(epoch)) > catchUpWithin {
		epoch = max(epoch, c.settings.EpochOf(c.now)-1)
	}
	c.miss(next, epoch)
	// An epoch that has ended already makes do with the catalog of the one before.
	// Its guards still find whatever is new, but in more exchanges than Learn would.
	ended := !c.now.Before(c.settings.End(epoch))
	c.eventful = c.eventful && ended && !c.stepsAreDear()
	// So does one of a large fleet that has lost much of its lead, as to a new leader, since its Learn would end after the cut.
	tooLateToLearn := c.settings.End(epoch).Sub(c.now) < min(c.settings.FleetLead, c.settings.Lead())*2/3
	makesDo := (ended || tooLateToLearn) && !c.eventful && (c.state.Learned == epoch-1 || c.sparesLearn(epoch)) &&
		c.config.Ledger.RulesFor(epoch) == c.rules && c.state.Version == step.Version
	// A node that begins to rank by itself may hold rulings that no Learn of its seed has carried out.
	isSeed := c.config.CutOff && c.steps == 0
	return &job{epoch: epoch, learns: c.state.Learned < epoch && (!makesDo || isSeed)}
}

// sparesLearn reports whether a late hub leaves an epoch's Learn out for the sake of a long backlog of held-up reports.
// With short epochs and a slow disk, their revisions would otherwise never get to commit.
func (c *Coordinator) sparesLearn(epoch int64) bool {
	catalogIsFresh := c.settings.End(epoch).Sub(c.settings.End(c.state.Learned)) < catchUpWithin
	isOwed := func(p *peer) bool { return p.linked() && p.mark != nil && len(p.mark.Gaps) > 0 }
	return catalogIsFresh && len(c.queue) > maxRunning && slices.ContainsFunc(c.peers, isOwed)
}

func (c *Coordinator) advanceRegular() (*Proposal, error) {
	if c.followPaces(); c.regular == nil {
		c.regular = c.nextRegular()
	}
	j := c.regular
	if !j.learns && c.state.Learned < j.epoch && c.config.Ledger.RulesFor(j.epoch) != cmp.Or(j.unlearnt, c.rules) {
		// It cannot make do after all, since only Learn carries out a ruling.
		j.abandon()
		j.learns, j.countsOnly = true, false
	}
	c.settings = c.config.Ledger.RulesFor(j.epoch).Timing()
	c.vocabularies.aimAt(c.config.Ledger.RulesFor(c.nextToLearn()), c.peers)
	if a := j.attempt; a != nil && j.learns && a.outdated() {
		j.abandon()
	}
	c.askLeftOut(j) // before they join
	peers := c.members(j)
	c.gather(j.epoch)
	done, err := c.drive(j, peers, func([]*peer) bool { return true })
	if err != nil {
		return nil, err
	}
	// An epoch is set aside only once it has ended, or the hub would run through those to come.
	if done && j.attempt.err != nil && (!j.countsOnly || c.reached(c.cutOf(j))) {
		c.fail(j, j.attempt.err)
		return c.advanceRegular()
	}
	c.askAhead()
	c.askLeftOut(j) // the push may be new
	c.askSamples(j.attempt)
	if !c.reached(c.cutOf(j)) {
		return c.learnAgain(j)
	}
	if !done || c.gathers() || c.givesWay(j) || c.holdsForStragglers(j) || c.letsRevisionEnd() {
		return nil, nil
	}
	return c.propose(j), nil
}

func (c *Coordinator) nextToLearn() int64 {
	if c.regular.learns {
		return c.regular.epoch
	}
	return c.regular.epoch + 1
}

// cutOf returns when the reports that a job needs are all in.
func (c *Coordinator) cutOf(j *job) time.Time {
	if j.learns {
		return c.settings.LearnAt(j.epoch)
	}
	return c.settings.End(j.epoch)
}

// publishBy returns when a ranking stops taking in stragglers. A new leader's fleet has had less time, by as much as it began after the cut.
func (c *Coordinator) publishBy(j *job) time.Time {
	cut := c.cutOf(j)
	return earlier(later(cut, c.startedAt).Add(c.inTime()), cut.Add(gatherBy+c.ownDelay()))
}

// members returns the cloudlets of the regular job. Those that keep up join it until
// the cut. Later, one joins only if the step need not wait for its first answer,
// or if most of the fleet was away.
func (c *Coordinator) members(j *job) []*peer {
	a := j.attempt
	behind := func(p *peer) bool { return !j.takes(p) || !p.available(j.epoch, c.now) || p.lags(c.now) }
	switch {
	case c.isUnderstudy && a != nil:
		return a.peers
	case c.isUnderstudy:
		return c.where(func(p *peer) bool { return !behind(p) && !p.needsLink() })
	case a == nil:
		stillLags := func(p *peer) bool { return j.prepares && slices.Contains(c.state.Absent, p.ID) && p.lags(c.now) }
		available := c.where(func(p *peer) bool { return j.takes(p) && p.available(j.epoch, c.now) && !stillLags(p) })
		prompt := slices.DeleteFunc(slices.Clone(available), behind)
		if 2*len(prompt) < len(available) {
			return available
		}
		if c.ownDelay() > 0 { // The cut has passed, so there is no later moment to join at.
			return prompt
		}
		// Nobody's push should wait for the samples of those that Learn lacked, so they join a moment later.
		return slices.DeleteFunc(prompt, func(p *peer) bool { return j.prepares && slices.Contains(c.state.Absent, p.ID) })
	}
	joiners := slices.DeleteFunc(without(c.peers, a.peers), behind)
	if !c.now.Before(c.cutOf(j)) && len(joiners) <= len(a.peers) && !c.musters(a) {
		joiners = c.stragglersToTake(j)
	}
	if len(joiners) == 0 {
		return a.peers
	}
	return slices.SortedFunc(slices.Values(slices.Concat(a.peers, joiners)), byID)
}

// musters reports whether the regular job waits for more cloudlets to call: when the
// hub has just started, or when most of the latest ranking's producers have only
// just left, as when a fleet restarts.
func (c *Coordinator) musters(a *attempt) bool {
	if a.job != c.regular || c.isUnderstudy {
		return false
	}
	expected := 0
	for _, p := range c.peers {
		if p.missingSince.IsZero() && p.serves(a.in.Epoch) {
			expected++
		}
	}
	return c.gathers() || 2*len(a.peers) < expected && !c.reached(c.settings.End(a.in.Epoch).Add(patience))
}

// askSamples sends for the samples along with the pull of a ranking that has none, as after a change
// of leader. A pull mostly means a heavy guard, and the next Learn needs nearly the same votes anyway.
// On shared lines they would hold up the pull.
func (c *Coordinator) askSamples(a *attempt) {
	if a.in.Prepares || a.job.learns || a.job.countsOnly || a.effort.Pulled == 0 || queuing(a.peers) {
		return
	}
	for i, p := range a.peers {
		if k := a.known[i]; len(k.loads) == 0 && p.available(k.epoch, c.now) && p.link.holds(k.vocabulary) && p.asking(k.epoch, message.OfAllVotes) == nil {
			c.outbox.post(p, k, c.loadQuestion(p, a.in.Rules, tally.Query{At: tally.Early, Stride: a.in.Stride()}), c.now)
		}
	}
}

// racing reports whether the next ranking is so near, or so late, that nothing else
// should use the links or the hub.
func (c *Coordinator) racing(lead time.Duration) bool {
	return c.reached(c.settings.End(c.regular.epoch).Add(-lead))
}

// askAhead sends the questions that do not depend on the catalog, for each step that
// will soon be due. With short epochs, steps that follow one another thus spare a
// round trip each.
func (c *Coordinator) askAhead() {
	const most = 6
	j := c.regular
	c.askedAhead = max(c.askedAhead, j.epoch-1)
	for !c.gathers() && c.askedAhead < j.epoch+most && c.reached(c.settings.LearnAt(c.askedAhead+1).Add(-notice)) {
		c.askedAhead++
		c.askFirstOf(j.attempt.peers, c.askedAhead)
	}
	// An epoch that ends before its samples are in gets a small load whole, which answers all the rest.
	if a := j.attempt; !c.gathers() && a.scheme == nil && !a.done && c.racing(notice) {
		c.askFirstOf(a.peers, j.epoch)
	}
	// A hub that is behind asks those too that were lagging then, or each epoch would begin with an exchange for them alone.
	for epoch := j.epoch + 1; epoch <= c.askedAhead; epoch++ {
		c.askFirstOf(c.where(func(p *peer) bool { return p.linked() && !p.lags(c.now) }), epoch)
	}
}

func (c *Coordinator) askFirstOf(peers []*peer, epoch int64) {
	r := c.config.Ledger.RulesFor(epoch)
	for _, p := range peers {
		if p.serves(epoch) && p.available(epoch, c.now) {
			c.askFirst(p, c.about(p, epoch, r))
		}
	}
}

func (c *Coordinator) askFirst(p *peer, k *knowledge) {
	// A link keeps its order, so a long sample for a later epoch would hold up the
	// answers that this one waits for, and the cloudlet would seem to lag.
	if k.epoch > c.regular.epoch && len(k.loads) == 0 && p.asking(k.epoch, message.OfAllVotes) == nil {
		if q := c.loadQuestion(p, k.reader.Rules, tally.Query{At: tally.Early, Stride: max(c.state.Stride, 1)}); p.crossing(q.replyBytes*usualVoteBytes/voteBytes) < notice {
			c.outbox.post(p, k, q, c.now)
		}
	}
	// A hub that is a whole epoch behind can then run both steps without an exchange.
	endsUnlearnt := (k.epoch > c.regular.epoch || k.hasEarlier) && c.reached(c.settings.End(k.epoch).Add(-notice))
	if q := c.wholeQuestion(p, k); q != nil && (c.settings.Lead() < 2*notice || endsUnlearnt) && p.asking(k.epoch, message.OfCut) == nil {
		c.outbox.post(p, k, q, c.now)
	}
}
