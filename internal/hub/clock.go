package hub

import (
	"sync"
	"time"

	"crest/internal/ranking"
)

// clock is the time that the whole fleet keeps. It follows the machine's wall
// clock, but never goes back: while that is behind, it runs on by the
// monotonic clock.
type clock struct {
	mu sync.Mutex
	// The clock read base at the instant at.
	base, at time.Time
}

// newClock starts no earlier than the latest ranking, if there is one.
func newClock(latest *ranking.Ranking) *clock {
	c := &clock{at: time.Now()}
	if latest != nil {
		c.base = latest.PublishedAt
	}
	return c
}

func (c *clock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	machine := time.Now()
	now := c.base.Add(machine.Sub(c.at))
	if wall := machine.Round(0); wall.After(now) {
		c.base, c.at, now = wall, machine, wall
	}
	return now
}
