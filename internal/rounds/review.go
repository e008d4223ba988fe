package rounds

import (
	"slices"
	"sync/atomic"
	"time"
)

// Taking in a message costs the same in any fleet. A review, in which Advance carries every job on, looks at the whole fleet. So in a large
// fleet reviews are spaced, and their number depends neither on its size nor on its messages. One comes at once when a step has
// its last answer, so the spacing can delay only the decision to go on without a cloudlet. journal/newest-ranking-first.md has the figures.

const (
	// For each hundred cloudlets, reviews are urgentGap apart around a cut, and otherwise calmGap, up to a calmShare of the epoch.
	urgentGap, calmGap = time.Millisecond, 25 * time.Millisecond
	calmShare          = 300
	// pollEvery is the longest gap while a job or a delivery may wait for something that sends no message, such as room in a budget.
	pollEvery = time.Second
)

// reviews decides when the next one is due.
type reviews struct {
	// nextReview is the earliest, unless pressed is true or an exchange is over.
	nextReview time.Time
	pressed    atomic.Bool
	// exchanges hold, for each attempt that the last review left waiting, the questions that may be unanswered.
	exchanges [][]posted
	// reviewed is true from a review until Outbox has followed it up.
	reviewed bool
	// delivers is true if a vocabulary was then on its way to some cloudlet.
	delivers bool
}

// expect notes the questions that an attempt pauses for.
func (r *reviews) expect(peers []*peer, waiting []int, posed []*question) {
	var exchange []posted
	for _, i := range waiting {
		if posed[i] != nil && !posed[i].due.IsZero() { // A request's question may have yet to be admitted.
			exchange = append(exchange, posted{peer: peers[i], question: posed[i]})
		}
	}
	if len(exchange) > 0 {
		r.exchanges = append(r.exchanges, exchange)
	}
}

// isPressed reports whether a review is due however recent the last one is. It looks at each answered question once.
func (r *reviews) isPressed() bool {
	for i, open := range r.exchanges {
		for len(open) > 0 && !open[0].peer.awaits(open[0].question) {
			open = open[1:]
		}
		if r.exchanges[i] = open; len(open) == 0 {
			return true
		}
	}
	return r.pressed.Load()
}

// startReview reports whether one is due. If not, the hub is woken when it is.
func (c *Coordinator) startReview(now time.Time) bool {
	if c.committing != nil {
		return false
	}
	if now.Before(c.nextReview) && !now.Before(c.now) && !c.isPressed() {
		c.wake = c.nextReview
		return false
	}
	c.pressed.Store(false)
	c.exchanges, c.reviewed, c.nextReview = nil, true, time.Time{}
	return true
}

// again has the next review follow at once.
func (c *Coordinator) again() {
	c.wake = c.now
	c.pressed.Store(true)
}

// endReview sets the time of the next.
func (c *Coordinator) endReview() {
	c.reviewed = false
	c.eachQuestion(func(q *question) {
		c.wakeAt(q.lagsAt)
		c.wakeAt(q.deadline)
	})
	if !c.isIdle() {
		c.wakeAt(c.now.Add(pollEvery))
	}
	hundreds := time.Duration(len(c.peers) / 100)
	c.nextReview = c.now.Add(hundreds * urgentGap)
	if c.regular != nil && !c.delivers && !c.gathers() && c.now.Sub(c.settings.End(c.state.Epoch)) > gatherBy {
		calm := c.now.Add(min(hundreds*calmGap, c.settings.Epoch()/calmShare))
		c.nextReview = later(c.nextReview, earlier(calm, c.settings.End(c.regular.epoch).Add(-notice)))
	}
	if !c.wake.IsZero() && !c.isPressed() {
		c.wake = later(c.wake, c.nextReview)
	}
}

// isIdle reports whether only a message, a change in the ledger or a time that is set can bring work.
func (c *Coordinator) isIdle() bool {
	if c.regular == nil || c.delivers || c.gathers() || len(c.asked)+len(c.heldBack)+len(c.standIns.stalled) > 0 || c.racing(c.settings.Lead()+notice) {
		return false
	}
	hasWork := func(j *job) bool {
		couldJoin := func(p *peer) bool { return p.link != nil && !p.lost && !j.counts(p) }
		return j.epoch != c.state.Epoch || j.attempt != nil || slices.ContainsFunc(c.peers, couldJoin)
	}
	return !slices.ContainsFunc(c.queue, hasWork)
}
