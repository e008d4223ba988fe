package rounds

import "time"

// A past epoch's new events take their IDs from the newest state, so each regular commit can change its scheme and make its
// answers useless. Where epochs are a few round trips long, it would never end. So the job that is outrun most does not rest
// around the cut, and gets the right of way after a ranking: no other job commits for a while.

const (
	// outrunOften is how often a job may be outrun before it gets the right of way.
	outrunOften = 2
	// The right of way lasts for publishBy, and ends at the latest so long after the next epoch has.
	wayPastEnd = 1500 * time.Millisecond
)

type rightOfWay struct {
	until time.Time
	// after is the epoch whose ranking it followed.
	after int64
}

func (j *job) isOutrun() bool { return j.outrun >= outrunOften && j.attempt != nil }

// noteOutrun comes before a job's commit changes the state, which ends the other jobs' attempts. A job that rests would notice that only an epoch later.
func (c *Coordinator) noteOutrun(by *job) {
	for _, j := range c.queue {
		if j != by && j.attempt != nil && j.attempt.in.State == c.state {
			j.outrun++
		}
	}
}

// grantWay follows a regular ranking. Two grants are starvedEpochs apart, so that the regular job can catch up.
// One that is behind already gives no way, or its next ranking would be seconds later still.
func (c *Coordinator) grantWay() {
	until := earlier(c.now.Add(publishBy), c.settings.End(c.state.Epoch+1).Add(wayPastEnd))
	isPrompt := c.now.Sub(c.settings.End(c.state.Epoch)) < promptWithin
	if isPrompt && until.Sub(c.now) >= patience && !c.keepsBacklogOut() && c.state.Epoch >= c.way.after+starvedEpochs && c.mostOutrun() != nil {
		c.way = rightOfWay{until, c.state.Epoch}
	}
}

// mostOutrun returns the running job that has been outrun most often, the oldest first, or nil if none is outrun.
func (c *Coordinator) mostOutrun() (most *job) {
	for _, j := range c.queue {
		if j.isOutrun() && (most == nil || j.outrun >= most.outrun) {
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
