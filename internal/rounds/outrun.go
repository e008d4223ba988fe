package rounds

import "time"

// A past epoch's new events take their IDs from the newest state, so each regular commit can change its scheme and make its
// answers useless. Where epochs are a few round trips long, it would never end. So the job that is outrun most does not rest
// around the cut, and gets the right of way after a ranking: no other job commits for a while.

const (
	// outrunOften is how often a job may be outrun before it gets the right of way. Where epochs are short, once shows that it will go on.
	outrunOften = 2
	// Two grants are wayEpochs apart, so that the regular job can catch up.
	wayEpochs = 2
	// The right of way lasts for publishBy, and ends at the latest so long after the next epoch has.
	wayPastEnd = 1500 * time.Millisecond
)

type rightOfWay struct {
	until time.Time
	// after is the epoch whose ranking it followed.
	after int64
}

// restsHalfTheTime reports whether epochs are so short that the queue's rest around each cut takes that much.
func (c *Coordinator) restsHalfTheTime() bool { return c.settings.Epoch()/4 < restFor }

func (c *Coordinator) isOutrun(j *job) bool {
	return j.attempt != nil && (j.outrun >= outrunOften || j.outrun > 0 && c.restsHalfTheTime())
}

// noteOutrun comes before a job's commit changes the state, which ends the other jobs' attempts. A job that rests would notice that only an epoch later.
func (c *Coordinator) noteOutrun(by *job) {
	for _, j := range c.queue {
		if j != by && j.attempt != nil && j.attempt.in.State == c.state {
			j.outrun++
		}
	}
}

// grantWay follows a regular ranking.
// A hub that is behind already gives no way, or its next ranking would be seconds later still.
func (c *Coordinator) grantWay() {
	until := earlier(c.now.Add(publishBy), c.settings.End(c.state.Epoch+1).Add(wayPastEnd))
	isPrompt := c.now.Sub(c.settings.End(c.state.Epoch)) < promptWithin
	if isPrompt && until.Sub(c.now) >= patience && !c.keepsBacklogOut() && c.state.Epoch >= c.way.after+wayEpochs && c.mostOutrun() != nil {
		c.way = rightOfWay{until, c.state.Epoch}
	}
}

// mostOutrun returns the running job that has been outrun most often, the oldest first, or nil if none is outrun.
func (c *Coordinator) mostOutrun() (most *job) {
	for _, j := range c.queue {
		if c.isOutrun(j) && (most == nil || j.outrun >= most.outrun) {
			most = j
		}
	}
	return most
}

// givesWay reports whether a job must hold back its commit, since another has the right of way.
func (c *Coordinator) givesWay(j *job) bool {
	holder := c.mostOutrun()
	return holder != nil && holder != j && c.now.Before(c.way.until) && !c.reached(c.way.until)
}
