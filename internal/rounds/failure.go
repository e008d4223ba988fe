package rounds

import (
	"time"

	"crest/internal/model/rules"
	"crest/internal/step"
)

// A step that panics, or gives an error, would do so again at every hub and after every start. So
// it costs only itself: a Learn is skipped, a Rank only counts, and if that fails too, the epoch waits in the backlog.

// What a failure costs.
const (
	learnsNothing = "learning failed, so events are not merged or split, and new rulings wait"
	learnsOnce    = "the second Learn failed, so the ranking may come a few seconds later"
	onlyCounts    = "ranking failed, so only the known events are counted, and the other reports are unexamined"
	setAside      = "counting failed, so the epoch waits for its ranking or revision"
	unanswered    = "a ranking on demand failed, and was refused"
)

// computation is package step, unless a test plants a fault.
type computation struct {
	learn       func(step.Input, step.Source) (*step.State, error)
	rank, count func(step.Input, step.Source) (*step.Result, error)
}

// fail gives up a job's attempt, and readies the job to make do with less.
func (c *Coordinator) fail(j *job, cause error) {
	if j.second {
		c.config.Failed(j.epoch, learnsOnce, cause)
		return
	}
	r := j.attempt.in.Rules
	j.abandon()
	switch {
	case j.learns:
		j.learns, j.unlearnt = false, r
		c.config.Failed(j.epoch, learnsNothing, cause)
	case !j.countsOnly:
		j.countsOnly, j.prepares = true, false
		c.config.Failed(j.epoch, onlyCounts, cause)
	default:
		j.countsOnly, j.notBefore = false, c.now.Add(FailurePause(c.settings))
		if j == c.regular {
			c.regular, c.passedOver = nil, j.epoch
			c.enqueue(&job{epoch: j.epoch, notBefore: j.notBefore})
		}
		c.config.Failed(j.epoch, setAside, cause)
	}
	c.again()
}

// Refused tells the coordinator that the ledger will never take the proposal which Advance just returned.
func (c *Coordinator) Refused(p *Proposal, cause error) {
	c.committing = nil
	c.fail(p.job, cause)
}

// FailurePause is how long an epoch that was set aside waits for its next try.
func FailurePause(s rules.Settings) time.Duration { return max(s.Epoch(), recent) }
