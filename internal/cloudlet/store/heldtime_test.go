package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"crest/internal/base/knownbug"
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
	onSite(t, func(s *site) {
		s.hear(0)
		must(s.t, s.Suspend(s.t.Context(), Holding))
		ruling := s.holdAfter(time.Minute).Add(time.Minute)
		time.Sleep(2 * time.Minute)
		s.restart()
		cut, err := s.AgeCutAt(s.t.Context(), ruling, time.Minute)
		must(s.t, err)
		var wrong error
		if cut != 1 {
			wrong = fmt.Errorf("a report was confirmed before the ruling, and its cut is %d of %d", cut, s.Head())
		}
		knownbug.Always(s.t, "held-reports-reopen-resolved", wrong)
	})
}
