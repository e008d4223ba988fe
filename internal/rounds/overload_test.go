package rounds

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/rounds/message"
)

// slowWorker has each piece of background work end so long after it is given.
func (f *idleFleet) slowWorker(takes time.Duration) {
	f.config.Background = func(work func()) { f.later(takes, work) }
}

// Half of the fleet returns with reports in every epoch of its cut, to a hub whose revisions take seconds.
func TestASlowBacklogDelaysNoRankingAndStillDrains(t *testing.T) {
	const epoch, away = time.Minute, 12
	for seed := range uint64(10) {
		dice := rand.New(rand.NewPCG(seed, 1))
		f := newIdleFleet(t, 2, epochsOf(epoch))
		var times []time.Duration
		for n := range time.Duration(away) {
			times = append(times, (n+1)*epoch+time.Second)
		}
		f.reportAt("p1", times...)
		f.runUntil(epoch + time.Second/2)
		f.hangUp("p1")
		returnsAt := (away+1)*epoch + time.Duration(dice.IntN(46))*time.Second
		f.runUntil(returnsAt)
		f.slowWorker(time.Duration(1+dice.IntN(20)) * 100 * time.Millisecond)
		f.commitsBeside = time.Duration(dice.IntN(16)) * 100 * time.Millisecond
		f.call("p1")
		f.runUntil((away+12)*epoch + 10*time.Second)

		for _, r := range f.published {
			toNextCut := f.settings.End(f.settings.EpochOf(r.PublishedAt)).Sub(r.PublishedAt)
			switch isNew := r.EndsAt.After(benchStart.Add(returnsAt)); {
			case isNew && (r.Revision > 1 || !r.Complete || r.PublishedAt.Sub(r.EndsAt) > 200*time.Millisecond):
				t.Fatalf("seed %d: revision %d of epoch %d came after %v, and lacks %v", seed, r.Revision, r.Epoch-f.epoch(0), r.PublishedAt.Sub(r.EndsAt), r.Missing)
			case r.Revision > 1 && toNextCut < f.settings.Lead():
				t.Fatalf("seed %d: a revision was made %v before a cut", seed, toNextCut)
			}
		}
		if gaps := f.ledger.Marks()["p1"].Gaps; len(gaps) > 0 || len(f.ledger.Missed()) > 0 {
			t.Fatalf("seed %d: %v is still owed, and the epochs %v are missed", seed, gaps, f.ledger.Missed())
		}
	}
}

func TestWhatComesDuringACommitIsKept(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.runUntil(15 * time.Second)
	f.commitsBeside = time.Second
	f.runUntil(20500 * time.Millisecond)
	if f.committing == nil {
		t.Fatal("no ranking is being committed")
	}
	for _, instance := range []uint64{2, 0} {
		f.hangUp("p0")
		f.must(f.Receive("p0", f.responders["p0"].Hello(message.Hello{Log: 1, Instance: instance}), f.clock))
	}
	if f.runUntil(22 * time.Second); !f.ledger.Marks()["p0"].Forfeit {
		t.Error("the clone is forgotten")
	}
}

func TestARankingOfASilentFleetAllowsForSlowCommits(t *testing.T) {
	for _, silentFrom := range []time.Duration{12 * time.Second, 19900 * time.Millisecond} { // before and after Learn
		f := newIdleFleet(t, 5)
		f.commitsBeside = 600 * time.Millisecond
		f.runUntil(silentFrom)
		f.deaf = func(string, int64) bool { return true }
		if f.runUntil(24400 * time.Millisecond); !slices.Equal(f.sizes(1), [][2]int{{0, 5}}) {
			t.Errorf("silent from %v, the revisions have %v producers and missing", silentFrom, f.sizes(1))
		}
	}
}

func TestAnIdleHubSleepsUntilTheLearningCutIsNear(t *testing.T) {
	f := newIdleFleet(t, 3, epochsOf(5*time.Minute))
	f.hangUp("p2")
	if f.runUntil(6 * time.Minute); f.Wake().Sub(f.clock) < 3*time.Minute {
		t.Errorf("it wakes after %v", f.Wake().Sub(f.clock))
	}
}

// The pushes come one at a time.
func TestALargeFleetIsNotReviewedForEachAnswer(t *testing.T) {
	const fleet = 500
	f := newIdleFleet(t, fleet)
	f.runUntil(19950 * time.Millisecond)
	reviews := 0
	f.config.Returning = func() []string { reviews++; return nil } // Each review asks once.
	for _, p := range f.peers {
		f.clock = f.clock.Add(100 * time.Microsecond)
		f.tasks[p.ID] = slices.DeleteFunc(f.tasks[p.ID], func(push *Task) bool { return f.answer(p.ID, push) })
		f.turn()
	}
	if !slices.Equal(f.sizes(1), [][2]int{{fleet, 0}}) || reviews > 15 {
		t.Errorf("after the last push and %d reviews, the revisions have %v producers and missing", reviews, f.sizes(1))
	}
}

func TestTheReturnsOfALargeFleetShareRevisions(t *testing.T) {
	const fleet, away = 1000, 10
	f := newIdleFleet(t, fleet, epochsOf(time.Minute))
	for n := range away + 1 {
		f.hangUp(fmt.Sprint("p", n))
	}
	for n := range away {
		f.runUntil(70*time.Second + time.Duration(n)*3*time.Second)
		f.call(fmt.Sprint("p", n))
	}
	f.runUntil(110 * time.Second)
	if got := f.sizes(0); len(got) > 7 || len(f.newest(0).Missing) != 1 {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

// p2 calls during a Learn that takes the hub until long after the cut.
func TestAHubThatIsLateItselfLeavesOutNoCloudletThatLearnLacked(t *testing.T) {
	f := newIdleFleet(t, 3, epochsOf(time.Minute))
	f.runUntil(61 * time.Second)
	f.hangUp("p2")
	f.runUntil(109 * time.Second)
	f.noteComputing(time.Second)
	f.commitsBeside = 16 * time.Second
	f.runUntil(112 * time.Second)
	f.call("p2")
	f.commitsBeside = 0
	if f.runUntil(130 * time.Second); !slices.Equal(f.sizes(1), [][2]int{{3, 0}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(1))
	}
}

// p1 answers for epoch 1 when the backlog has had to stop, and older jobs have taken all of its places.
func TestAStragglerOfAStarvedHubDoesNotWaitForOlderJobs(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.runUntil(11 * time.Second)
	f.byID["p0"].Kbps, f.byID["p1"].Kbps = 0.01, 512 // p0's answers are never overdue.
	f.miss(f.epoch(-2*maxRunning), f.epoch(0))
	f.deaf = func(id string, epoch int64) bool {
		return id == "p0" && epoch < f.epoch(0) || id == "p1" && epoch == f.epoch(1) && f.clock.Before(benchStart.Add(27*time.Second)) && f.clock.After(benchStart.Add(19*time.Second))
	}
	for at := 12 * time.Second; at <= 34*time.Second; at += time.Second {
		f.noteComputing(time.Second)
		f.runUntil(at)
	}
	if !slices.Equal(f.sizes(1), [][2]int{{1, 1}, {2, 0}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(1))
	}
}

// A revision takes longer than the gap that epochs of 10 s leave to a dear backlog.
func TestAHubWhoseRankingsArePromptDoesNotKeepARevisionWaiting(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.reportAt("p1", 15*time.Second, 25*time.Second)
	f.runUntil(12 * time.Second)
	f.hangUp("p1")
	f.runUntil(36 * time.Second)
	f.slowWorker(1300 * time.Millisecond)
	f.noteComputing(time.Second)
	f.call("p1")
	for at := 37 * time.Second; at < 2*time.Minute && len(f.revised()) == 0; at += time.Second {
		f.noteComputing(time.Second)
		f.runUntil(at)
	}
	if after := f.clock.Sub(benchStart) - 36*time.Second; after > 45*time.Second {
		t.Errorf("the first revision comes %v after the return", after)
	}
	for _, r := range f.published {
		if delay := r.PublishedAt.Sub(r.EndsAt); r.Revision == 1 && delay > 5*time.Second {
			t.Errorf("epoch %d is ranked after %v", r.Epoch-f.epoch(0), delay)
		}
	}
}
