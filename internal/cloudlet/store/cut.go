package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"crest/internal/cloudlet/clock"
)

// longestSleep bounds each wait, because Go's timers stand still while the
// machine is suspended.
const longestSleep = 5 * time.Second

// SetClock takes a sample: the hub's clock read hubTime at the local instant at,
// the middle of an exchange that took roundTrip.
func (s *Store) SetClock(hubTime, at time.Time, roundTrip time.Duration) error {
	sample := clock.Anchor{
		Hub:    clock.StampOf(hubTime),
		Uptime: s.machine.Uptime() - max(time.Since(at), 0),
		Error:  roundTrip / 2,
	}
	return s.changeTime(context.Background(), func(next state) error {
		next.Timeline.Observe(sample, s.machine.Uptime(), next.Head)
		next.Timeline.CompareBattery(s.machine)
		if s.savedAnchor == nil || s.savedAnchor.Distance(*next.Timeline.Anchor) > clock.Slack {
			return s.commit(next)
		}
		s.publish(next)
		return nil
	})
}

// Now returns the hub's time, if the hub has been heard since the machine booted.
func (s *Store) Now() (time.Time, bool) {
	now, ok := s.current.Load().Timeline.Now(s.machine.Uptime())
	if !ok {
		return time.Time{}, false
	}
	return now.Time(), true
}

// CutAt waits until the hub's clock is known and has reached t, and returns the
// last report saved before t. That position is durable, on a mirror
// that is in step too, and never changes.
//
// ErrNoClock means that reports saved before t may lie after the position, so
// the cloudlet cannot vouch for an epoch that ends at t. The position is
// returned with it, and still tells which reports belong to later epochs.
func (s *Store) CutAt(ctx context.Context, t time.Time) (uint64, error) {
	return s.cutAt(ctx, clock.StampOf(t), (*clock.Timeline).StampOf)
}

// dating gives a report one of its times, which never decrease along the log.
type dating func(*clock.Timeline, uint64, clock.Reading) clock.Stamp

func (s *Store) cutAt(ctx context.Context, cut clock.Stamp, date dating) (uint64, error) {
	// Promising the cut ahead of time takes the fsync off the ranking's path. The
	// lead varies so that cloudlets which share a disk do not all sync at once.
	lead := clock.MaxLead - rand.N(clock.MaxLead*3/4)
	for term := s.term.Load(); ; lead = 0 {
		if err := s.waitFor(ctx, cut, lead); err != nil {
			return 0, err
		}
		if s.current.Load().Timeline.Stranded(s.machine.Uptime()) {
			if err := s.changeTime(ctx, s.recall); err != nil {
				return 0, err
			}
		}
		if s.current.Load().Timeline.Floor < cut || s.Held() > 0 {
			err := s.changeTime(ctx, func(state) error { return s.approach(cut) })
			if err != nil && lead == 0 {
				return 0, err
			}
		}
		if now := s.current.Load(); lead == 0 && now.Timeline.Floor >= cut {
			s.awaitTwinCut(cut)
			seq, err := s.position(&now.Timeline, cut, date)
			if term.mode != Numbering || term != s.term.Load() {
				return 0, ErrPaused
			}
			return max(seq, s.scope().Floor), err
		}
	}
}

// AgeCutAt is CutAt for a cut that only gives reports their ages, and so is always
// placed: see clock.Timeline.LastPlaced.
func (s *Store) AgeCutAt(ctx context.Context, t time.Time, epoch time.Duration) (uint64, error) {
	cut, err := s.CutAt(ctx, t)
	if errors.Is(err, ErrNoClock) {
		cut, err = s.cutAt(ctx, s.current.Load().Timeline.LastPlaced(clock.StampOf(t), epoch), (*clock.Timeline).SavedBy)
	}
	if errors.Is(err, ErrNoClock) {
		return cut, nil
	}
	return cut, err
}

// recall brings a stranded timeline back to the hub's time. Only a request for a
// cut leads here: it comes from the hub that publishes, whose clock is never
// behind its rankings, so none of them rests on a later cut.
func (s *Store) recall(next state) error {
	t, uptime := &next.Timeline, s.machine.Uptime()
	if !t.Stranded(uptime) {
		return nil
	}
	now, _ := t.Now(uptime)
	sound, err := s.position(t, now, (*clock.Timeline).StampOf)
	if err != nil && !errors.Is(err, ErrNoClock) {
		return err
	}
	stamp, err := s.stampOf(t, sound, (*clock.Timeline).StampOf)
	if err != nil {
		return err
	}
	slog.Warn("a hub once gave a time far ahead; reports stamped by it count from now", "gave", t.Floor.Time(), "reports", t.Stamped-sound)
	s.twin.cut.Store(0)
	t.Recall(now, sound, stamp)
	return s.commit(next)
}

// stampOf returns the stamp of a report, or for a void that of the report before.
func (s *Store) stampOf(t *clock.Timeline, seq uint64, date dating) (clock.Stamp, error) {
	for seq > 0 {
		r, err := s.record(seq)
		if err != nil || !r.void() {
			return date(t, seq, r.reading), err
		}
		seq = min(uint64(r.reading), seq-1)
	}
	return 0, nil
}

// approach promises a cut, or makes it final. No cut passes over acknowledged
// reports that are still outside the log.
func (s *Store) approach(cut clock.Stamp) error {
	if err := s.admitHeld(); err != nil {
		return err
	}
	next := s.current.Load().state
	if next.Timeline.Approach(cut, s.machine.Uptime()) {
		return s.commit(next)
	}
	s.publish(next)
	return nil
}

// waitFor returns when the hub's clock is within lead of the cut, or is unknown
// but not needed because the cut is final.
func (s *Store) waitFor(ctx context.Context, cut clock.Stamp, lead time.Duration) error {
	for {
		current := s.current.Load()
		wait := longestSleep
		if now, ok := current.Timeline.Now(s.machine.Uptime()); ok {
			wait = min(wait, time.Duration(cut-now)-lead)
		} else if cut <= current.Timeline.Floor {
			wait = 0
		}
		if wait <= 0 {
			return nil
		}
		select {
		case <-time.After(wait):
		case <-current.reanchored:
		case <-ctx.Done():
			return ctx.Err()
		case <-s.closing:
			return ErrClosed
		}
	}
}

// position finds the last report stamped before a final cut. It tries the
// newest first, which is the usual answer.
func (s *Store) position(t *clock.Timeline, cut clock.Stamp, date dating) (uint64, error) {
	low, high := uint64(0), t.Stamped
	for seq := high; low < high; seq = high - (high-low)/2 {
		stamp, err := s.stampOf(t, seq, date)
		if err != nil {
			return 0, err
		}
		if stamp < cut {
			low = seq
		} else {
			high = seq - 1
		}
	}
	if !t.Placed(cut) {
		return low, ErrNoClock
	}
	return low, nil
}
