package rounds

import (
	"slices"
	"time"
)

// A past epoch's new events take their IDs from the newest state, so each regular commit can change its scheme and make
// its answers useless. Where epochs are a few round trips long, it would never end. So a job that has been outrun again and
// again gets the right of way after a ranking: for publishBy, the regular job commits nothing. A long epoch commits nothing then anyway.

// mostOutrun is how often a job may be outrun before it gets the right of way.
const mostOutrun = 2

type rightOfWay struct {
	job   *job
	until time.Time
	// after is the epoch whose ranking it followed.
	after int64
}

// grantWay follows a regular ranking. Two grants are starvedEpochs apart, so that the regular job can catch up.
func (c *Coordinator) grantWay() {
	at := slices.IndexFunc(c.queue, func(j *job) bool { return j.outrun >= mostOutrun && j.attempt != nil })
	if at >= 0 && c.state.Epoch >= c.way.after+starvedEpochs {
		c.way = rightOfWay{c.queue[at], c.now.Add(publishBy), c.state.Epoch}
		c.way.job.outrun = 0
	}
}

// givesWay reports whether a job has the right of way.
func (c *Coordinator) givesWay() bool {
	return c.way.job != nil && c.way.job.attempt != nil && !c.reached(c.way.until)
}
