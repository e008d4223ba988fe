package link

import (
	"sync"
	"time"

	"crest/internal/link/lane"
)

// A ranking waits for a large fleet's few distant links, and at most cuts one of them has stalled. Its silence after the cut could be mere
// loss, which takes half a second more to rule out. So the hub checks those links beforehand, with probes whose answers are in by the cut.

const (
	// A link has stalled if stallProbes go unanswered. They are stallGap apart, so that one fade does not take them all.
	stallProbes, stallGap = 4, 400 * time.Millisecond
	// The last answer is due stallSlack before the cut, and may take half of that longer.
	stallSlack = 300 * time.Millisecond
	// At most one part in checkedShare of a fleet of checkedFleet or more is checked, and only where epochs and budgets leave room.
	checkedShare, checkedFleet = 10, 100
	checkedEpoch               = 20 * time.Second
	checkedBudget              = 30_000
)

// stallCheck is that of one link, at the hub.
type stallCheck struct {
	// cut is the last epoch's end that has had its check or gone without, by the fleet's clock.
	cut time.Time
	// left are the probes that have yet to be made, the next at nextAt.
	left   int
	nextAt time.Time
	// isOpen is true until the cloudlet is heard. sent counts the probes that have left meanwhile, and the last is answered by answeredBy.
	isOpen     bool
	sent       int
	answeredBy time.Time
}

// checkedLinks counts those that are checked before one cut.
type checkedLinks struct {
	mu    sync.Mutex
	cut   time.Time
	links int
}

func (s *checkedLinks) admits(cut time.Time, most int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !cut.Equal(s.cut) {
		s.cut, s.links = cut, 0
	}
	s.links++
	return s.links <= most
}

// checkForStall makes the probe that is due, and returns when to call it next, or zero.
func (e *hubEnd) checkForStall(c *Conn, now time.Time) time.Time {
	hub, s := e.member.hub, &e.stallCheck
	fleet := int(hub.fleet.size.Load())
	hasRoom := c.epoch >= checkedEpoch && c.uplink.BudgetBytes >= checkedBudget && c.uplink.DailyBytes == 0
	if c.pacer.least < lane.DistantFrom || fleet < checkedFleet || !hasRoom {
		return time.Time{}
	}
	if s.left == 0 {
		clock := hub.now()
		if clock.IsZero() {
			return time.Time{}
		}
		cut := clock.Round(0).Add(c.epoch - time.Duration(clock.UnixNano())%c.epoch)
		wait := cut.Sub(clock) - (stallProbes-1)*stallGap - c.pacer.least - stallSlack
		if wait > 0 {
			return now.Add(wait)
		}
		if wait < -stallSlack || cut.Equal(s.cut) || !hub.checked.admits(cut, fleet/checkedShare) {
			s.cut = cut
			return now.Add(cut.Sub(clock))
		}
		*s = stallCheck{cut: cut, left: stallProbes, nextAt: now, isOpen: true}
	}
	if !now.Before(s.nextAt) {
		s.left, s.nextAt = s.left-1, now.Add(stallGap)
		if s.isOpen {
			c.lanes[rankingLane].Probe(now, false)
		}
	}
	return s.nextAt
}

// noteProbe counts one as it leaves, since it may have waited for the hub's line.
func (s *stallCheck) noteProbe(now time.Time, roundTrip time.Duration) {
	if s.isOpen && s.sent < stallProbes {
		s.sent, s.answeredBy = s.sent+1, now.Add(roundTrip+stallSlack/2)
	}
}

// hasStalled reports, at a hub, whether the link has failed its last check, and been silent since.
func (c *Conn) hasStalled(now time.Time) (has bool) {
	s := &c.end.(*hubEnd).stallCheck
	c.locked(func() { has = s.isOpen && s.sent == stallProbes && now.After(s.answeredBy) })
	return has
}
