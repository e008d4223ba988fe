package store

import (
	"errors"
	"time"

	"crest/internal/cloudlet/clock"
)

// longestBelievedOff is how far past the log's own times another clock is believed after a reboot. One that is far
// ahead in error would make every earlier report fade.
const longestBelievedOff = 24 * time.Hour

// Reckoning places reports in time for a provisional ranking. It makes no cut and writes nothing. It is safe for concurrent use.
type Reckoning struct {
	store *Store
	// guess stands in for the hub's clock until that has been heard in this boot.
	guess clock.Anchor
}

// Reckon returns a Reckoning that takes the time to be now, if no hub has given it and the log allows that.
func (s *Store) Reckon(now time.Time) Reckoning {
	t, uptime := s.current.Load().Timeline, s.machine.Uptime()
	earliest, guess := t.Floor+clock.Stamp(uptime-t.Opened), clock.StampOf(now)
	if everHeard := t.Floor != 0; everHeard && (guess < earliest || guess > earliest+clock.Stamp(longestBelievedOff)) {
		guess = earliest
	}
	return Reckoning{s, clock.Anchor{Hub: guess, Uptime: uptime}}
}

// Now returns the hub's time, or else the guess.
func (r Reckoning) Now() time.Time {
	if now, known := r.store.Now(); known {
		return now
	}
	return r.guess.At(r.store.machine.Uptime()).Time()
}

// Before returns the last report that was saved before a time of Now's. A later call may give another.
func (r Reckoning) Before(t time.Time) (uint64, error) {
	current := r.store.current.Load()
	timeline := current.Timeline
	if timeline.Anchor == nil {
		timeline.Observe(r.guess, r.store.machine.Uptime(), current.Head)
	}
	seq, err := r.store.position(&timeline, clock.StampOf(t), (*clock.Timeline).StampOf)
	if errors.Is(err, ErrNoClock) {
		err = nil
	}
	return seq, err
}
