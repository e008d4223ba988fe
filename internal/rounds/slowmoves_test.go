package rounds

import (
	"slices"
	"testing"
	"time"
)

func TestARankingWaitsForSlowMovesWhileTheirLinkIsHeard(t *testing.T) {
	for takes, without := range map[time.Duration]int{2 * time.Second: 0, time.Minute: 1} {
		const cut = 20 * time.Second
		f := newIdleFleet(t, 3)
		f.keepBooks()
		f.runUntil(cut)
		f.tasks["p0"] = slices.DeleteFunc(f.tasks["p0"], func(push *Task) bool { return f.answer("p0", push) })
		clear(f.byID["p0"].epochs[f.epoch(1)].moved) // as if a revision had overtaken the push
		f.deaf = func(id string, _ int64) bool { return id == "p0" && f.clock.Before(benchStart.Add(cut+takes)) }
		f.runUntil(cut + 200*time.Millisecond)
		for _, q := range f.byID["p0"].link.asked {
			q.deadline = f.clock // as if it stood behind an overdue answer for a past epoch
		}
		f.runUntil(cut + publishBy + time.Millisecond)
		if r := f.newest(1); len(r.MovedWithout) != without || !r.Complete {
			t.Errorf("if they take %v, it lacks %v, and the moves of %v", takes, r.Missing, r.MovedWithout)
		}
	}
}

// The revision needs p0's moves anew, since later rankings have counted it. Its budget holds that answer back for some epochs.
func TestARevisionWaitsForMovesThatABudgetHoldsBack(t *testing.T) {
	for heldFor, without := range map[time.Duration]int{50 * time.Second: 0, time.Hour: 1} {
		const returnsAt = 46 * time.Second
		f := newIdleFleet(t, 3)
		f.keepBooks()
		f.runUntil(11 * time.Second)
		f.hangUp("p1")
		f.runUntil(returnsAt - 3*time.Second)
		isHeld := func(id string) bool { return id == "p0" && f.clock.Before(benchStart.Add(returnsAt+heldFor)) }
		f.deaf = func(id string, epoch int64) bool { return isHeld(id) && epoch == f.epoch(1) }
		f.config.Link = func(id string) LinkState { return LinkState{OverBudget: isHeld(id) && f.byID[id].owes(f.epoch(1))} }
		f.call("p1")
		f.runUntil(returnsAt + 6*time.Minute)
		if r := f.newest(1); !r.Complete || len(r.MovedWithout) != without {
			t.Errorf("if they are held for %v, the revision lacks %v, and the moves of %v", heldFor, r.Missing, r.MovedWithout)
		}
	}
}
