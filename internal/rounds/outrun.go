package rounds

import (
	"slices"
	"time"
)

// A past epoch's new events take their IDs from the newest state, so each regular commit can change its scheme and make its
// answers useless. Where epochs are a few round trips long, it would never end. So jobs that are outrun again and again get the
// right of way after a ranking: the regular job commits nothing for a while. A long epoch commits nothing then anyway.

const (
	// mostOutrun is how often a job may be outrun before it gets the right of way.
	mostOutrun = 2
	// The right of way lasts for publishBy, and ends at the latest so long after the next epoch has.
	wayPastEnd = 1500 * time.Millisecond
)

type rightOfWay struct {
	until time.Time
	// after is the epoch whose ranking it followed.
	after int64
}

func (j *job) isOutrun() bool { return j.outrun >= mostOutrun && j.attempt != nil }

// grantWay follows a regular ranking. Two grants are starvedEpochs apart, so that the regular job can catch up.
func (c *Coordinator) grantWay() {
	until := earlier(c.now.Add(publishBy), c.settings.End(c.state.Epoch+1).Add(wayPastEnd))
	if until.Sub(c.now) >= patience && c.state.Epoch >= c.way.after+starvedEpochs && slices.ContainsFunc(c.queue, (*job).isOutrun) {
		c.way = rightOfWay{until, c.state.Epoch}
	}
}

// givesWay reports whether a job has the right of way.
func (c *Coordinator) givesWay() bool {
	return c.now.Before(c.way.until) && slices.ContainsFunc(c.queue, (*job).isOutrun) && !c.reached(c.way.until)
}
