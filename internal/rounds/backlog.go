package rounds

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"crest/internal/model/ranking"
)

const (
	// maxRunning is how many jobs of the backlog run at once.
	maxRunning = 4
	// restFor is how long before and after each epoch's end the queue leaves the links and the hub alone.
	restFor = 3 * time.Second
	// jobBytes is a generous guess at what one job takes of a link, each way.
	jobBytes = 3000
	// Every starvedEpochs, one job that budgets hold back starts all the same.
	starvedEpochs = 3
	// recent is how long a past ranking is revised for any cloudlet that returns, and
	// how long a cloudlet that has gone is expected back.
	recent = 30 * time.Second
	// retryAfter is the pause after a job that could not be done.
	retryAfter = time.Second
	// refusedFor is how long a cloudlet's refusal of an epoch holds.
	refusedFor = 10 * time.Second
	// reviseEvery spaces the revisions that cloudlets bring by returning one by one.
	reviseEvery = 3 * time.Second
	// A lone one waits longer: companyPerHundred for each hundred cloudlets of the fleet, up to companyAtMost.
	companyPerHundred, companyAtMost = time.Second, 20 * time.Second
	// Those that stragglers bring are stragglerGap further apart each time, so that a stream of them brings few.
	stragglerGap = 150 * time.Millisecond
	// Held-up reports wait for earlier producers for awaitedEpochs, and for at least awaitedAtLeast, or until those have been missing that long.
	awaitedEpochs, awaitedAtLeast = 24, time.Minute
)

// backlog is the queue of all rankings but the next: revisions of partial ones, epochs
// that were missed, and epochs whose reports no ranking has counted. The newest goes
// first, but an old revision waits for any epoch that has no ranking. They use the links
// only while the next ranking does not need them.
type backlog struct {
	// queue has at most one job an epoch, by falling epoch.
	queue []*job
	// asked holds the rankings on demand, in the order of their asking. They commit nothing.
	asked []*job
	// crowdedOut are the jobs that have just found no room on links that they cannot do without, and turn is the one that starts all the same.
	crowdedOut []*job
	turn       *job
	// turnIn is the regular epoch during which one last did.
	turnIn int64
	// owedTurn is true after each regular ranking, so that the queue moves even
	// if the next one is due at once.
	owedTurn bool
	way      rightOfWay
	worker   worker
	// calledAt is when each cloudlet last said Hello, and startedAt when the hub began to lead.
	calledAt  map[*peer]time.Time
	startedAt time.Time
}

func (c *Coordinator) startBacklog() {
	c.turnIn, c.calledAt, c.startedAt = c.settings.EpochOf(c.now), map[*peer]time.Time{}, c.now
	c.worker.servedIn = c.turnIn
	for _, epoch := range c.config.Ledger.Missed() {
		c.enqueue(&job{epoch: epoch})
	}
	if latest := c.config.Ledger.Latest(); latest != nil && c.config.Ledger.LeastRevision(latest.Epoch) == 1 {
		c.reopen(&job{epoch: latest.Epoch}, latest)
		c.reopenBefore(latest)
	}
}

// reopenBefore takes over the partial rankings that the last leader still held open when it published one.
// A cloudlet that has been away for long is revised in only where it has reports.
func (c *Coordinator) reopenBefore(latest *ranking.Ranking) {
	if c.config.CutOff || c.now.Sub(latest.PublishedAt) > recent {
		return
	}
	isExpectedBack := func(m ranking.Missing) bool { return c.now.Sub(m.Since) < awaitedAtLeast }
	for epoch := latest.Epoch - int64(recent/c.settings.Epoch()); epoch < latest.Epoch; epoch++ {
		r, _ := c.config.Ledger.Revisable(epoch) // One that cannot be read stays as it is.
		if r != nil && slices.ContainsFunc(r.Missing, isExpectedBack) && c.config.Ledger.LeastRevision(epoch) == 1 {
			c.reopen(&job{epoch: epoch}, r)
		}
	}
}

func (c *Coordinator) find(epoch int64) (at int, found bool) {
	return slices.BinarySearchFunc(c.queue, epoch, func(j *job, epoch int64) int { return cmp.Compare(epoch, j.epoch) })
}

func (c *Coordinator) enqueue(j *job) {
	if at, found := c.find(j.epoch); !found {
		c.queue = slices.Insert(c.queue, at, j)
	}
}

// miss queues the epochs that the regular job skips, from one up to another.
func (c *Coordinator) miss(from, to int64) {
	for epoch := max(from, c.settings.OldestOwed(to)); epoch < to; epoch++ {
		c.enqueue(&job{epoch: epoch})
	}
}

// reopen turns a job that has given a ranking into that of the next revision, if there can be one.
func (c *Coordinator) reopen(j *job, r *ranking.Ranking) {
	j.abandon()
	if at, found := c.find(j.epoch); found {
		c.queue = slices.Delete(c.queue, at, at+1)
	}
	if len(r.Missing) == 0 {
		return
	}
	next := &job{epoch: j.epoch, openUntil: cmp.Or(j.openUntil, c.now.Add(recent)), script: j.script}
	next.keptUntil = j.keptUntil // It may have gone ahead without a cloudlet that still waits for room.
	if r.Revision > 1 {
		next.revisedAt, next.notBefore = c.now, c.now.Add(min(time.Duration(r.Revision-2)*stragglerGap, retryAfter))
	}
	c.follow(next, r)
	c.enqueue(next)
}

func (c *Coordinator) advanceBacklog() (*Proposal, error) {
	if c.gathers() {
		if isBlackout := c.linked == 0 && c.reached(c.startedAt.Add(2*gatherFor)); isBlackout {
			c.advanceAsked()
		}
		return nil, nil
	}
	if c.advanceAsked(); c.worker.running.Load() > 0 {
		return nil, nil
	}
	c.worker.hasJob = false
	proposal, err := c.advanceQueue()
	c.followWorker(proposal != nil)
	return proposal, err
}

// advanceQueue carries the jobs on in their turn, until one has a proposal or has given the worker something to do.
func (c *Coordinator) advanceQueue() (*Proposal, error) {
	if c.lostTheLatest() || c.draftSpreads() {
		return nil, nil
	}
	if c.keepsBacklogOut() && c.racing(c.dearLead()) {
		c.owedTurn = false
		return nil, nil
	}
	// The queue rests around the cut. Revisions also wait for a ranking that is late, unless rankings
	// take longer than epochs: then the links are never free, and the queue must move all the same.
	rest := min(restFor+c.commitTakes, c.settings.Epoch()/4)
	yields := c.racing(rest) && !c.owedTurn && !c.racing(-publishBy-c.settings.Epoch())
	if j := c.mostOutrun(); yields && j != nil && c.restsHalfTheTime() {
		if proposal, err := c.advanceQueued(j); proposal != nil || err != nil || c.worker.hasJob {
			return proposal, err
		}
	}
	if yields && !c.racing(-rest) {
		return nil, nil
	}
	if err := c.sortQueue(); err != nil {
		return nil, err
	}
	c.crowdedOut, c.turn = nil, nil
	for _, j := range c.inTurn() {
		if yields && j.revision > 0 {
			continue
		}
		if proposal, err := c.advanceQueued(j); proposal != nil || err != nil || c.worker.hasJob {
			return proposal, err
		}
	}
	if c.owedTurn = false; c.running() == 0 {
		c.worker.servedIn = c.regular.epoch
	}
	if len(c.crowdedOut) == 0 || c.running() > 0 || c.regular.epoch < c.turnIn+starvedEpochs {
		return nil, nil
	}
	c.turn, c.turnIn = slices.MinFunc(c.crowdedOut, c.byNeed), c.regular.epoch
	c.turn.turns++
	return c.advanceQueued(c.turn)
}

// inTurn returns the queue, with the revisions that only wait for room on a link last.
func (c *Coordinator) inTurn() []*job {
	var first, waiting []*job
	for _, j := range c.queue {
		if j.keptUntil.IsZero() || j.revision == 0 || j.holdsUpReports() {
			first = append(first, j)
		} else {
			waiting = append(waiting, j)
		}
	}
	slices.SortStableFunc(waiting, c.overdueFirst)
	return append(first, waiting...)
}

// holdsUpReports reports whether a job has found no room on the link of a cloudlet whose reports no ranking has counted.
func (j *job) holdsUpReports() bool {
	return slices.ContainsFunc(j.full, func(p *peer) bool { return p.hasGapIn(j.epoch) })
}

// byNeed orders the jobs that want the turn. Reports that no ranking has counted go first, and then overdue revisions, since a
// full link always has a newer revision waiting. A job that has had turns in vain holds up no other.
func (c *Coordinator) byNeed(a, b *job) int {
	owedSince := func(j *job) int64 {
		if j.holdsUpReports() {
			return j.epoch
		}
		return math.MaxInt64
	}
	return cmp.Or(cmp.Compare(a.turns, b.turns), cmp.Compare(owedSince(a), owedSince(b)), c.overdueFirst(a, b))
}

// overdueFirst puts the revisions that are no longer recent before the others, the oldest first.
func (c *Coordinator) overdueFirst(a, b *job) int {
	overdueSince := func(j *job) int64 {
		if j.revision == 0 || c.now.Before(j.openUntil) {
			return math.MaxInt64
		}
		return j.epoch
	}
	return cmp.Compare(overdueSince(a), overdueSince(b))
}

// draftSpreads is true while a large fleet gets Learn's draft of the catalog. A revision would change
// the state under that Learn, which would then group the whole sample again, and send another draft.
func (c *Coordinator) draftSpreads() bool {
	a, hasLongLead := c.regular.attempt, c.settings.Lead() > recent
	return hasLongLead && a != nil && a.optional && !a.pastEnd()
}

// lostTheLatest is true from a restore until the next regular ranking. A past epoch would have no later
// ranking's catalog to go by, and would show what a Learn or a ruling has changed before that is announced.
func (c *Coordinator) lostTheLatest() bool {
	latest := c.config.Ledger.Latest()
	return c.state.Epoch > 0 && (latest == nil || latest.Epoch < c.state.Epoch)
}

func (c *Coordinator) advanceQueued(j *job) (*Proposal, error) {
	proposal, err := c.carryOn(j)
	if errors.Is(err, ranking.ErrUnreadable) { // The hub may yet get it from another.
		j.notBefore, err = c.now.Add(retryAfter), nil
		c.wakeAt(j.notBefore)
	}
	return proposal, err
}

func (c *Coordinator) carryOn(j *job) (*Proposal, error) {
	if !c.lendOwnWords(j) {
		return nil, nil
	}
	if j.attempt == nil && !c.now.Before(j.notBefore) && j.epoch < c.state.Epoch {
		if ready, err := c.answerForAway(j); !ready {
			return nil, err
		}
	}
	c.catchUp(j)
	peers := c.startWith(j)
	if peers == nil {
		return nil, nil
	}
	done, err := c.driveQueued(j, peers)
	if done {
		j.clearDoubts()
	}
	switch {
	case err != nil:
		return nil, err
	case done && j.attempt.err != nil:
		c.fail(j, j.attempt.err)
	case done && j.revision > 0 && !c.improves(j, j.attempt.peers): // another ranking has counted what it was for
		j.abandon()
	case done && c.givesWay(j):
	case done && j.keepsCuts():
		return c.propose(j), nil
	case j.attempt == nil:
		j.notBefore = c.now.Add(retryAfter)
		c.wakeAt(j.notBefore)
	}
	return nil, nil
}

// driveQueued is drive, for as long as the job would improve its epoch. If a producer has gone, it makes do with less.
func (c *Coordinator) driveQueued(j *job, peers []*peer) (done bool, err error) {
	lostProducer := false
	done, err = c.drive(j, peers, func(rest []*peer) bool {
		lostProducer = slices.ContainsFunc(without(peers, rest), j.counts)
		return c.improves(j, rest)
	})
	if j.attempt != nil || err != nil {
		return done, err
	}
	if lostProducer {
		if peers = c.makeDo(j, peers); peers != nil && c.improves(j, peers) {
			return c.driveQueued(j, peers)
		}
	}
	if j.withoutSamples {
		j.withoutSamples, j.countsOnly = false, false
	}
	return false, nil
}

// sortQueue adds a job for each gap of a cloudlet that can be reached, and removes
// those that are no longer wanted, with all that is known about their epochs.
func (c *Coordinator) sortQueue() error {
	wanted, err := c.queueGaps()
	if err != nil {
		return err
	}
	oldest := c.settings.OldestOwed(c.regular.epoch)
	c.queue = slices.DeleteFunc(c.queue, func(j *job) bool {
		open := c.isOpen(j) || j.revision == 0 && j.epoch >= oldest
		return j.attempt == nil && !open && !wanted[j.epoch] && !c.holdsLateAnswer(j)
	})
	if c.owedTurn {
		isWanted := func(epoch int64) bool {
			_, queued := c.find(epoch)
			return epoch >= c.state.Epoch || queued || c.asksAbout(epoch)
		}
		for _, p := range c.peers {
			maps.DeleteFunc(p.epochs, func(epoch int64, k *knowledge) bool { return !isWanted(epoch) && !c.keeps(k) })
			p.failures.forgetFailures(isWanted)
		}
	}
	return nil
}

// isOpen reports whether any cloudlet that returns brings a revision of a job's epoch.
func (c *Coordinator) isOpen(j *job) bool {
	return j.epoch == c.state.Epoch || c.now.Before(later(j.openUntil, j.keptUntil))
}

// keepOpen notes that a cloudlet has returned in time for a job, and waits only for room on its link.
// The job stays open although that cloudlet goes again before it has room.
func (c *Coordinator) keepOpen(j *job) {
	if c.isOpen(j) {
		j.keptUntil = earlier(c.now, j.openUntil.Add(c.longestWait())).Add(c.longestWait())
	}
}

// holdsLateAnswer reports whether a latecomer has answered for a job that other cloudlets, or other jobs, have held up for a while.
func (c *Coordinator) holdsLateAnswer(j *job) bool {
	hasAnswered := func(p *peer) bool { return !j.counts(p) && p.pushed(j.epoch) }
	return c.now.Before(j.openUntil.Add(recent)) && slices.ContainsFunc(c.peers, hasAnswered)
}

// forgetRefusals has the cloudlets asked again that refused a job's epoch a while ago.
func (c *Coordinator) forgetRefusals(j *job) {
	for _, p := range c.peers {
		c.endRest(p, j.epoch)
		k := p.epochs[j.epoch]
		if k == nil || k.refusal == "" || k.otherCut {
			continue
		}
		k.retryAt = cmp.Or(k.retryAt, c.now.Add(refusedFor))
		if c.reached(k.retryAt) {
			delete(p.epochs, j.epoch)
		}
	}
}

// startWith returns the cloudlets to carry a job on with, or nil if it must wait. A
// revision keeps those already counted even if they are down: their answers may be enough.
func (c *Coordinator) startWith(j *job) []*peer {
	if j.attempt != nil {
		return append([]*peer{}, j.attempt.peers...)
	}
	// Where steps are dear, older jobs can keep their places for epochs. A recent one has its answers, and needs none.
	needsPlace := j.epoch < c.state.Epoch && (!c.stepsAreDear() || !c.followsScript(j))
	if j.epoch > c.state.Epoch || !c.reached(j.notBefore) || needsPlace && c.running() >= maxRunning {
		return nil
	}
	c.forgetRefusals(j)
	straggler := false
	peers := c.where(func(p *peer) bool {
		if !j.takes(p) {
			return false
		}
		if j.counts(p) || j.revision == 0 {
			return p.available(j.epoch, c.now) || p.pushed(j.epoch)
		}
		joins := p.available(j.epoch, c.now) && (!p.lags(c.now) || p.pushed(j.epoch)) || p.pushed(j.epoch) && p.link == nil
		if c.followsScript(j) {
			joins = c.hasCaughtUp(j, p)
		}
		straggler = straggler || joins && c.isStraggler(j, p)
		return joins
	})
	if !c.improves(j, peers) {
		if !c.now.Before(j.openUntil) && j.epoch < c.state.Epoch {
			j.notBefore = c.now.Add(retryAfter)
			c.noteHeldUp(j, peers)
		}
		return nil
	}
	if !straggler && len(peers) < len(j.counted)+j.lacks && c.awaitsCompany(j, peers) {
		return nil
	}
	if j.epoch < c.state.Epoch {
		return c.admit(j, peers)
	}
	return append([]*peer{}, peers...)
}

// awaitsCompany reports whether a revision waits for more cloudlets to return. It costs as much for one as for many, and the
// more the larger the fleet is. The latest ranking waits after each revision, and a past one after the first return.
func (c *Coordinator) awaitsCompany(j *job, peers []*peer) bool {
	newcomers := slices.DeleteFunc(slices.Clone(peers), j.counts)
	if j.revision == 0 || len(newcomers) == 0 {
		return false
	}
	pause, since := min(time.Duration(len(c.peers)/100)*companyPerHundred/time.Duration(len(newcomers)), companyAtMost), j.revisedAt
	if j.epoch < c.state.Epoch {
		since = later(since, c.calledAt[slices.MinFunc(newcomers, func(a, b *peer) int { return c.calledAt[a].Compare(c.calledAt[b]) })])
	}
	return !c.reached(j.revisedAt.Add(reviseEvery)) || !c.reached(since.Add(pause))
}

// isStraggler reports whether a cloudlet has only just missed a first ranking, on a slow link or on its way to a new leader. It brings a revision of its own.
func (c *Coordinator) isStraggler(j *job, p *peer) bool {
	first := j.openUntil.Add(-recent)
	wasLinked, leaderIsNew := c.calledAt[p].Before(first), c.startedAt.After(c.settings.End(j.epoch).Add(-publishBy))
	return p.pushed(j.epoch) && c.now.Before(first.Add(gatherBy)) && (wasLinked || leaderIsNew)
}

// running counts the jobs of past epochs that have started.
func (c *Coordinator) running() (n int) {
	for _, j := range c.queue {
		if j.attempt != nil && j.epoch < c.state.Epoch {
			n++
		}
	}
	return n
}

// admit shares the links among past epochs. It returns those of a job's cloudlets whose
// budgets carry one more job and the next ranking, or nil if the job cannot do without the others.
func (c *Coordinator) admit(j *job, peers []*peer) []*peer {
	running := c.running()
	asked := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return p.pushed(j.epoch) })
	waits := func(j *job) bool { return j.revision == 0 && j.attempt == nil && j.epoch < c.state.Epoch }
	if j.revision > 0 && len(asked) > 0 && !c.now.Before(j.openUntil) && slices.ContainsFunc(c.queue, waits) {
		return nil // an epoch without any ranking goes first
	}
	j.full = slices.DeleteFunc(asked, func(p *peer) bool { return j == c.turn || c.carriesJobs(p, running+1) })
	if len(j.full) == 0 {
		return append([]*peer{}, peers...)
	}
	peers = without(peers, j.full)
	c.keepOpen(j)
	if slices.ContainsFunc(j.full, j.counts) || !c.improves(j, peers) {
		c.crowdedOut = append(c.crowdedOut, j)
		return nil
	}
	return peers
}

// carriesJobs reports whether a link's budget has room for so many jobs, and for the next ranking.
func (c *Coordinator) carriesJobs(p *peer, jobs int) bool {
	link := c.config.Link(p.ID)
	return !link.OverBudget && max(link.Sent, link.Received)+int64(jobs+1)*jobBytes <= p.Budget
}

// improves reports whether a ranking of these cloudlets is worth publishing. A
// revision keeps every producer and adds one, so it waits for any that is away. It does without
// one that an operator has given up, or that it has waited for too long, if reports would otherwise never count.
func (c *Coordinator) improves(j *job, peers []*peer) bool {
	if j.revision == 0 {
		return c.mostOfFleet(j.epoch, peers)
	}
	dropsDoubted := false
	for p := range j.doubted {
		if !slices.Contains(peers, p) {
			if dropsDoubted = true; !c.givenUp(p, j.epoch) {
				return false
			}
		}
	}
	kept, fillsGap, hasWaited := 0, false, false
	for _, p := range peers {
		if j.counts(p) {
			kept++
		} else if p.hasGapIn(j.epoch) {
			fillsGap, hasWaited = true, hasWaited || p.heldUpFor > c.longestWait()
		}
	}
	if kept == len(j.counted) && !dropsDoubted {
		return len(peers) > kept
	}
	awaited := func(p *peer) bool { return j.counts(p) && !c.givenUp(p, j.epoch) && !c.longGone(p) }
	mayGoAhead := hasWaited || !slices.ContainsFunc(without(c.peers, peers), awaited)
	return fillsGap && j.epoch != c.state.Epoch && mayGoAhead && c.mostOfFleet(j.epoch, peers)
}

// noteHeldUp adds up the time for which reports wait for earlier producers. In a large fleet some producer is always away.
func (c *Coordinator) noteHeldUp(j *job, peers []*peer) {
	for _, p := range peers {
		if p.hasGapIn(j.epoch) {
			p.heldUpFor, p.heldUpAt = p.heldUpFor+min(c.now.Sub(p.heldUpAt), 2*restFor), c.now
		}
	}
}

func (c *Coordinator) longestWait() time.Duration {
	return max(awaitedEpochs*c.settings.Epoch(), awaitedAtLeast)
}

// givenUp reports whether a cloudlet is retired, or the loss of the log that it had in an epoch has been accepted.
// The log that it has instead shows another cut there, or cannot place one.
func (c *Coordinator) givenUp(p *peer, epoch int64) bool {
	k := p.epochs[epoch]
	return !p.mayCount(c.state.Epoch) || k != nil && (k.otherCut || k.refusal == ranking.Clock)
}

// longGone reports whether a cloudlet has been missing for too long to wait for. One that has only just called may count again.
func (c *Coordinator) longGone(p *peer) bool {
	longAgo := c.now.Add(-c.longestWait())
	justCalled := p.link != nil && !p.lost && c.calledAt[p].After(longAgo)
	return !p.missingSince.IsZero() && p.missingSince.Before(longAgo) && !justCalled
}

// mostOfFleet lets a past epoch, which is in no hurry, sit out a blackout.
func (c *Coordinator) mostOfFleet(epoch int64, peers []*peer) bool {
	expected := c.where(func(p *peer) bool { return c.expects(p, epoch) })
	return 2*len(peers) >= len(expected) && slices.ContainsFunc(c.peers, (*peer).linked)
}

func (c *Coordinator) expects(p *peer, epoch int64) bool {
	return (p.missingSince.IsZero() || c.now.Sub(p.missingSince) < recent) && p.serves(epoch) && p.refusal(epoch) == ""
}

// keepsCuts reports whether every former producer gave the cut that it gave before.
// One that has had its loss accepted may not, and is left out.
func (j *job) keepsCuts() bool {
	a, kept := j.attempt, true
	for i, p := range a.peers {
		if cut, counted := j.counted[p]; counted && cut != a.known[i].cuts.Cut {
			a.known[i].refusal, a.known[i].otherCut, kept = ranking.DataLost, true, false
		}
	}
	if !kept {
		j.abandon()
	}
	return kept
}
