package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"crest/internal/cloudlet/clock"
	"crest/internal/model/report"
)

// holdAfter holds a report a while from now, and returns a moment just after it.
func (s *site) holdAfter(wait time.Duration) time.Time {
	time.Sleep(wait)
	r := &report.Report{ID: fmt.Sprint("held ", s.Held()), Text: "fire"}
	if result := s.SaveAll(s.t.Context(), []Submission{{Report: r}})[0]; !result.Held {
		s.t.Fatalf("got %+v", result)
	}
	return hubNow().Add(time.Millisecond)
}

func TestARulingsCutCoversTheReportsThatWereHeldBeforeIt(t *testing.T) {
	for seed := range uint64(12) {
		onSite(t, func(s *site) {
			dice, heardBefore := rand.New(rand.NewPCG(seed, 1)), seed%2 == 0
			if heardBefore {
				s.hear(0)
			}
			after := []time.Time{s.saveAfter(time.Second)}
			must(s.t, s.Suspend(s.t.Context(), Holding))
			for range 1 + dice.IntN(8) {
				after = append(after, s.holdAfter(time.Duration(1+dice.IntN(600))*time.Second))
			}
			time.Sleep(time.Minute)
			must(s.t, s.Resume(s.t.Context()))
			after = append(after, s.saveAfter(time.Second))
			s.hear(0)
			for i, ruling := range after {
				s.wantCut(ruling, uint64(i+1), nil)
			}
		})
	}
}

func TestAHeldReportPassesNoFinalCut(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		must(s.t, s.Suspend(s.t.Context(), Holding))
		cut := s.holdAfter(time.Second).Add(time.Minute)
		time.Sleep(2 * time.Minute)
		// The mirror's timeline has a cut that another process gave.
		must(s.t, s.change(s.t.Context(), func(next state) error {
			next.Timeline.Floor = clock.StampOf(cut)
			return s.commit(next)
		}))
		must(s.t, s.Resume(s.t.Context()))
		s.wantCut(cut, 0, nil)
		s.wantCut(cut.Add(time.Second), 1, nil)
	})
}

func TestARulingsCutCoversTheReportsThatWereHeldBeforeARestart(t *testing.T) {
	for name, interrupt := range map[string]func(*site){
		"restart": (*site).restart,
		"reboot":  func(s *site) { s.reboot(); s.hear(0) },
		"repair":  func(s *site) { must(s.t, s.Repair(s.t.Context(), nil)); must(s.t, s.Resume(s.t.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(s *site) {
				s.hear(0)
				must(s.t, s.Suspend(s.t.Context(), Holding))
				ruling := s.holdAfter(time.Minute).Add(time.Minute)
				s.holdAfter(2 * time.Minute)
				time.Sleep(time.Minute)
				interrupt(s)
				s.wantCut(ruling, 1, nil)
			})
		})
	}
}

// A report is stamped no earlier than it came, and no later than by the time that the machine has been off since.
func TestAStampIsLateOnlyByTheTimeThatTheMachineWasOff(t *testing.T) {
	const unending = time.Duration(math.MaxInt64)
	for seed := range uint64(30) {
		onSite(t, func(s *site) {
			dice := rand.New(rand.NewPCG(seed, 2))
			s.hear(0)
			var came []time.Time
			var off time.Duration
			reopen := func(machine clock.Machine) {
				var err error
				s.booted = machine
				s.Store, err = open(s.dir, mirrored, machine)
				must(s.t, err)
				must(s.t, s.Suspend(s.t.Context(), Holding))
			}
			must(s.t, s.Close())
			reopen(s.booted)
			for holding := seed%2 == 0; len(came) < 8; {
				if !holding {
					must(s.t, s.Resume(s.t.Context()))
				}
				time.Sleep(time.Duration(1+dice.IntN(30)) * time.Second)
				must(s.t, s.SaveAll(s.t.Context(), []Submission{{Report: &report.Report{Text: "fire"}}})[0].Err)
				came = append(came, hubNow())
				time.Sleep(time.Duration(dice.IntN(30)) * time.Second)
				must(s.t, s.Close())
				if pause := time.Duration(dice.IntN(3)) * time.Second; pause > 0 {
					time.Sleep(pause)
					off += pause + uptimePause
					s.booted = clock.Process()
				}
				reopen(s.booted)
			}
			must(s.t, s.Resume(s.t.Context()))
			s.hear(0)
			time.Sleep(time.Hour)
			for i, at := range came {
				before, _ := s.AgeCutAt(s.t.Context(), at, unending)
				after, _ := s.AgeCutAt(s.t.Context(), at.Add(off+time.Millisecond), unending)
				if seq := uint64(i + 1); before >= seq || after < seq {
					s.t.Errorf("seed %d: the cut was %d when report %d came, and %d after %v", seed, before, seq, after, off)
				}
			}
		})
	}
}
