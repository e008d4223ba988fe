package rounds

import (
	"sync/atomic"
	"time"
)

// Steps are committed in one order, and each begins from the state of the one before. So a revision that commits while the next ranking is
// being prepared makes that begin again. Where steps are cheap nobody notices. Where they are dear, in a large fleet or on a starved hub,
// the backlog keeps out from the learning cut until the ranking. The rounds read no clock, and measure by the times that they are called at.

const (
	// Steps are dear once a piece of computing has taken dearFrom in this epoch or the last, unless epochs are under dearEpoch.
	dearFrom, dearEpoch = 500 * time.Millisecond, 10 * time.Second
	// After leastShareEpochs in which it has got nowhere, the backlog runs as if they were cheap, until it has made a step.
	leastShareEpochs = 6
	// It waits only promptShareEpochs while rankings are out within promptWithin of their cuts, since the hub then has time to spare.
	promptShareEpochs, promptWithin = 2, 2 * time.Second
	// A ranking that is ready lets a cheap revision end, if that began at most finishWithin ago.
	finishWithin = 100 * time.Millisecond
)

// costs is what the hub's own work has lately taken.
type costs struct {
	// computing is the longest piece since the latest regular ranking, and in the epoch before.
	computing [2]time.Duration
	// behindBy is how much of the time since the regular job's epoch ended has gone on the hub's own work, or on waiting for a core.
	behindBy    time.Duration
	turnEndedAt time.Time
	// lineBehindBy is how long after that end a question about the epoch was still on its way, for having waited for the hub's own line or its Learn.
	lineBehindBy time.Duration
	// learnLateBy is how much the hub's own work on the regular job's Learn has taken of the lead's second half, which is the links'. learntAt is when that ended.
	learnLateBy time.Duration
	learntAt    time.Time
	// commitTakes is the time of the last commit. The one since began at proposedAt, unless that is zero.
	commitTakes   time.Duration
	proposedAt    time.Time
	proposedLearn bool
	// rankingCommitTakes is what a ranking's commit is likely to take. A long Learn's says nothing of that, since its entry is far larger.
	rankingCommitTakes time.Duration
	// wasPrompt is of the latest regular ranking.
	wasPrompt bool
}

// worker computes the backlog's steps, one at a time, since each commit makes any other begin again.
type worker struct {
	// running counts its pieces of work that have yet to end. hasJob is true from the start of one until a turn of the backlog finds none.
	running atomic.Int32
	hasJob  bool
	// busySince is zero unless it has had work ever since then.
	busySince time.Time
	// servedIn is the last regular epoch in which the backlog has made a step, or has had none under way.
	servedIn int64
}

func (c *costs) noteComputing(took time.Duration) { c.computing[0] = max(c.computing[0], took) }

func (c *Coordinator) noteCommitted(now time.Time) {
	if c.proposedAt.IsZero() {
		return
	}
	c.commitTakes, c.proposedAt = max(now.Sub(c.proposedAt), 0), time.Time{}
	if !c.proposedLearn || c.commitTakes <= patience {
		c.rankingCommitTakes = c.commitTakes
	}
	if own := c.computing[0] + c.commitTakes; c.proposedLearn && own > patience {
		c.learnLateBy, c.learntAt = min(own, now.Sub(c.settings.End(c.regular.epoch).Add(-c.settings.Lead()/2))), now
	}
}

// noteLateCatalog follows the sending of a question. One that had to wait for a late Learn may reach a slow link only after the cut.
func (c *Coordinator) noteLateCatalog(p *peer, q *question) {
	if c.learnLateBy > 0 && c.regular != nil && q.Epoch == c.regular.epoch && q.under != nil && c.now.Sub(c.learntAt) < notice && p.missingSince.IsZero() {
		arrives := q.sent.Add(max(p.roundTrip(), p.pace().RoundTrip) / 2)
		c.noteOwnLine(earlier(arrives, c.settings.End(q.Epoch).Add(c.learnLateBy)))
	}
}

// nextEpoch follows a regular ranking, which came so long after its cut.
func (c *costs) nextEpoch(delay time.Duration) {
	c.wasPrompt = delay < promptWithin
	c.computing, c.behindBy, c.lineBehindBy, c.learnLateBy = [2]time.Duration{0, c.computing[0]}, 0, 0, 0
}

// noteOwnLine notes that the hub's line has held a question of the regular job until some time.
func (c *Coordinator) noteOwnLine(until time.Time) {
	c.lineBehindBy = max(c.lineBehindBy, min(until.Sub(c.settings.End(c.regular.epoch)), c.settings.Epoch(), gatherAtMost))
}

// noteBehind notes that the rounds have stood still for a while, up to now.
func (c *Coordinator) noteBehind(took time.Duration, now time.Time) {
	if c.regular != nil {
		sinceEnd := max(now.Sub(c.settings.End(c.regular.epoch)), 0)
		c.behindBy = min(c.behindBy+max(took, 0), sinceEnd)
	}
}

// ownDelay returns how much later than after its cut a ranking stops taking in stragglers. Where steps are dear, they
// would wait long for a revision, and the hub's own delay is no fault of theirs.
func (c *Coordinator) ownDelay() time.Duration {
	delay := c.lineBehindBy
	if c.stepsAreDear() {
		delay = max(delay, c.behindBy)
	}
	if delay < dearFrom {
		return 0
	}
	return delay
}

func (c *Coordinator) stepsAreDear() bool {
	return c.longestComputing() >= dearFrom && c.settings.Epoch() >= dearEpoch
}

func (c *costs) longestComputing() time.Duration { return max(c.computing[0], c.computing[1]) }

// keepsBacklogOut reports whether steps are dear, and the backlog has had its least share.
func (c *Coordinator) keepsBacklogOut() bool {
	epochs := int64(leastShareEpochs)
	if c.wasPrompt {
		epochs = promptShareEpochs
	}
	return c.stepsAreDear() && c.state.Epoch < c.worker.servedIn+epochs
}

// dearLead returns how long before an epoch's end the backlog then stops, so that its last step is in before Learn begins.
func (c *Coordinator) dearLead() time.Duration {
	return min(c.settings.Lead()+notice+c.commitTakes, c.settings.Epoch()*2/3)
}

// followWorker ends a turn of the backlog.
func (c *Coordinator) followWorker(madeStep bool) {
	w := &c.worker
	if !w.busySince.IsZero() {
		c.noteComputing(c.now.Sub(w.busySince))
	}
	switch {
	case madeStep || !w.hasJob:
		w.busySince = time.Time{}
	case w.busySince.IsZero():
		w.busySince = c.now
	}
	if madeStep {
		w.servedIn = c.regular.epoch
	}
}

// letsRevisionEnd reports whether the regular job holds its commit back for that. With short epochs, it could else outrun every revision.
func (c *Coordinator) letsRevisionEnd() bool {
	since := c.worker.busySince
	return !since.IsZero() && !c.keepsBacklogOut() && !c.reached(since.Add(finishWithin))
}

// inTime returns how long after a cut a ranking may wait for cloudlets, and still be committed in time, after its Learn if that is owed.
func (c *Coordinator) inTime() time.Duration {
	commits := c.rankingCommitTakes
	if c.regular.learns {
		commits *= 2
	}
	return max(publishBy-commits, patience) + c.ownDelay()
}
