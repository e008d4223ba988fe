package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/cloudlet/clock"
)

// site is a cloudlet's machine in virtual time.
type site struct {
	*Store
	t      *testing.T
	dir    string
	booted clock.Machine
	// battery, if set, is the battery clock from the next boot on.
	battery func() clock.Stamp
}

// hubAhead is how far the cloudlet's wall clock is behind the hub's.
const hubAhead = 27 * 365 * 24 * time.Hour

func hubNow() time.Time { return time.Now().Add(hubAhead) }

func onSite(t *testing.T, test func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{t: t, dir: t.TempDir()}
		s.reboot()
		defer func() { _ = s.Close() }()
		test(s)
	})
}

// restart is as good as a kill, since Close writes nothing.
func (s *site) restart() {
	if s.Store != nil {
		must(s.t, s.Close())
	}
	var err error
	s.Store, err = open(s.dir, alone, s.booted)
	must(s.t, err)
}

func (s *site) reboot() {
	if s.booted = clock.Process(); s.battery != nil {
		s.booted.Battery = s.battery
	}
	s.restart()
}

func (s *site) hear(off time.Duration) {
	must(s.t, s.SetClock(hubNow().Add(off), time.Now(), time.Millisecond))
}

// saveAfter saves one report a while from now, and returns a moment just after it.
func (s *site) saveAfter(wait time.Duration) time.Time {
	time.Sleep(wait)
	fill(s.t, s.Store, 1)
	return hubNow().Add(time.Millisecond)
}

func (s *site) wantCut(at time.Time, want uint64, wantErr error) {
	s.t.Helper()
	if got, err := s.CutAt(s.t.Context(), at); got != want || !errors.Is(err, wantErr) {
		s.t.Errorf("CutAt(%v) = %d, %v; want %d, %v", at, got, err, want, wantErr)
	}
}

func TestACutComesAtItsMomentWithoutAWrite(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		end := hubNow().Add(time.Minute)
		go func() {
			s.saveAfter(time.Minute - time.Millisecond)
			failNextCommit(s.t, s.Store, false)
		}()
		s.wantCut(end, 1, nil)
		if !hubNow().Equal(end) {
			t.Errorf("the cut came %v after its moment", hubNow().Sub(end))
		}
		s.restart()
		s.saveAfter(0)
		s.wantCut(end, 1, nil)
	})
}

func TestAWaitingCutFollowsTheClock(t *testing.T) {
	for _, correction := range []time.Duration{-time.Hour, 28 * time.Second} {
		onSite(t, func(s *site) {
			end := hubNow().Add(30 * time.Second)
			time.AfterFunc(time.Second, func() { s.hear(0) })
			time.AfterFunc(2*time.Second, func() { s.hear(correction) })
			s.wantCut(end, 0, nil)
			if late := hubNow().Add(correction).Sub(end); late != 0 {
				t.Errorf("after a correction of %v the cut was %v late", correction, late)
			}
		})
	}
}

// The saved anchor is behind the one by which the cut was made.
func TestACutMadeByACorrectedClockSurvivesARestart(t *testing.T) {
	for _, correction := range []time.Duration{clock.Slack, 4 * clock.Slack} {
		onSite(t, func(s *site) {
			s.hear(0)
			end := hubNow().Add(time.Minute)
			time.AfterFunc(time.Minute-5*clock.Slack, func() { s.hear(correction) })
			s.wantCut(end, 0, nil)
			s.restart()
			s.saveAfter(0)
			s.wantCut(end, 0, nil)
		})
	}
}

func TestCuttingGoesOnAfterARestartWithoutTheHub(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		first := s.saveAfter(time.Minute)
		s.restart()
		second := s.saveAfter(time.Hour)
		s.wantCut(second, 2, nil)
		s.wantCut(first, 1, nil)
	})
}

func TestReportsOfAnUnanchoredBootArePlacedOnContact(t *testing.T) {
	onSite(t, func(s *site) {
		first := s.saveAfter(time.Minute)
		s.restart()
		second := s.saveAfter(time.Hour)
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Hour)
		defer cancel()
		_, err := s.CutAt(ctx, first)
		if _, known := s.Now(); known || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("before contact: clock known %t, cut %v", known, err)
		}
		s.hear(0)
		s.wantCut(first.Add(-time.Second), 0, nil)
		s.wantCut(first, 1, nil)
		s.wantCut(second, 2, nil)
	})
}

func TestReportsOfALostBootEnterTheFirstAnchoredMoment(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		anchored := s.saveAfter(time.Minute)
		s.wantCut(anchored, 1, nil)
		s.reboot()
		lost := s.saveAfter(time.Hour)
		time.Sleep(time.Hour)
		booted := hubNow()
		s.reboot()
		s.wantCut(anchored, 1, nil)
		last := s.saveAfter(time.Hour)
		s.hear(0)
		s.wantCut(lost, 1, ErrNoClock)
		s.wantCut(booted.Add(time.Minute), 2, nil)
		s.wantCut(last, 3, nil)
	})
}

func TestAClockSetBackCannotHideReports(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(time.Hour)
		s.saveAfter(0)
		s.hear(0)
		s.wantCut(s.saveAfter(time.Minute), 0, ErrNoClock)
		s.wantCut(s.saveAfter(time.Hour), 3, nil)
	})
}

// history drives a site at random and judges every cut that it gives.
type history struct {
	*site
	random *rand.Rand
	// wild lets the hub's clock jump. Otherwise samples are off by 40 ms at most.
	wild  bool
	saved map[uint64]time.Time
	cuts  []givenCut
}

type givenCut struct {
	at  time.Time
	seq uint64
}

func (h *history) within(d time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(2*d))) - d
}

func (h *history) step() {
	var err error
	switch n := h.random.IntN(20); {
	case n < 6:
		var seq uint64
		seq, _, err = h.Save(h.t.Context(), typical(), nil)
		h.saved[seq] = hubNow()
	case n < 9:
		time.Sleep(h.within(2 * time.Second).Abs())
	case n < 12:
		off := h.within(40 * time.Millisecond)
		if h.wild && n == 9 {
			off = h.within(5 * time.Second)
		}
		err = h.SetClock(hubNow().Add(off), time.Now(), time.Millisecond)
	case n < 16:
		now, _ := h.Now()
		if now.IsZero() {
			now = hubNow()
		}
		h.cut(now.Add(h.within(1500 * time.Millisecond)))
	case n < 18:
		h.restart()
	case n < 19:
		h.reboot()
	default:
		failNextCommit(h.t, h.Store, h.random.IntN(2) == 0)
	}
	if !errors.Is(err, syscall.EIO) {
		must(h.t, err)
	}
}

// cut gives up soon, so that some cuts are promised and never made.
func (h *history) cut(at time.Time) {
	ctx, cancel := context.WithTimeout(h.t.Context(), 700*time.Millisecond)
	defer cancel()
	seq, err := h.CutAt(ctx, at)
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, syscall.EIO) {
		return
	}
	h.cuts = append(h.cuts, givenCut{at, seq})
}

func (h *history) judge() {
	h.restart()
	h.hear(0)
	delete(h.saved, 0)
	const epsilon = 100 * time.Millisecond
	for _, c := range h.cuts {
		seq, err := h.CutAt(h.t.Context(), c.at)
		if seq != c.seq || err != nil && !errors.Is(err, ErrNoClock) {
			h.t.Fatalf("the cut at %v was %d and is now %d, %v", c.at, c.seq, seq, err)
		}
		for n, at := range h.saved {
			early, late := n <= seq && at.After(c.at.Add(epsilon)), n > seq && at.Before(c.at.Add(-epsilon))
			if !h.wild && (early || late && err == nil) {
				h.t.Fatalf("the cut at %v is %d, but report %d was saved at %v", c.at, seq, n, at)
			}
		}
	}
}

func TestCutsNeverChangeAndHoldTheRightReports(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			onSite(t, func(s *site) {
				h := history{site: s, random: rand.New(rand.NewPCG(seed, 0)), wild: seed%2 == 1, saved: map[uint64]time.Time{}}
				for range 100 {
					h.step()
				}
				h.judge()
			})
		})
	}
}
