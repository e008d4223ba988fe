package rounds

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

func TestAFleetThatRestartsAtTheCutIsWaitedFor(t *testing.T) {
	f := newIdleFleet(t, 4)
	f.runUntil(19900 * time.Millisecond)
	for id := range f.responders {
		f.hangUp(id)
	}
	f.runUntil(21500 * time.Millisecond)
	for id := range f.responders {
		f.call(id)
	}
	f.runUntil(23 * time.Second)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{4, 0}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

func TestAFleetThatStaysAwayIsSaidToBeMissing(t *testing.T) {
	f := newIdleFleet(t, 4)
	f.runUntil(19900 * time.Millisecond)
	for id := range f.responders {
		f.hangUp(id)
	}
	f.runUntil(23 * time.Second)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{0, 4}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
	if f.runUntil(30200 * time.Millisecond); len(f.sizes(2)) != 1 {
		t.Error("the next epoch waited again")
	}
}

func TestANewLeaderWaitsForAFleetThatWasAllMissing(t *testing.T) {
	f := newIdleFleet(t, 4)
	f.runUntil(15 * time.Second)
	for id := range f.responders {
		f.hangUp(id)
	}
	f.runUntil(25 * time.Second)
	f.succeed(32 * time.Second)
	for i := range 4 {
		f.call(fmt.Sprint("p", i))
		f.runUntil(33*time.Second + time.Duration(i)*time.Second)
	}
	if got := f.sizes(2); !slices.Equal(got, [][2]int{{4, 0}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

func TestEpochsThatAFailoverHeldUpAreMadeUpInOrder(t *testing.T) {
	f := newIdleFleet(t, 2, epochsOf(2*time.Second))
	f.runUntil(3 * time.Second)
	f.succeed(12 * time.Second)
	f.call("p0")
	f.call("p1")
	f.runUntil(15 * time.Second)
	byEpoch := func(a, b ranking.Ranking) int { return cmp.Compare(a.Epoch, b.Epoch) }
	if len(f.published) != 7 || !slices.IsSortedFunc(f.published, byEpoch) {
		t.Errorf("%d rankings, in order: %t", len(f.published), slices.IsSortedFunc(f.published, byEpoch))
	}
}

func TestAnOverdueStepThatStartsAgainTakesInNobodyNew(t *testing.T) {
	f := newIdleFleet(t, 4)
	f.hangUp("p3")
	f.deaf = func(id string, epoch int64) bool { return id >= "p2" && epoch == f.epoch(1) }
	f.runUntil(20500 * time.Millisecond)
	f.call("p3")
	changed := *f.state // as by a job of the backlog
	f.state = &changed
	f.runUntil(23500 * time.Millisecond)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{2, 2}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

func TestTheFleetChangesFromANamedEpoch(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.runUntil(15 * time.Second)
	f.SetFleet([]Member{
		{ID: "p1", Kbps: 64, Budget: 60_000, Serves: func(epoch int64) bool { return epoch < f.epoch(3) }},
		{ID: "new", Kbps: 64, Budget: 60_000, Serves: func(epoch int64) bool { return epoch >= f.epoch(2) }},
	})
	f.runUntil(32 * time.Second)
	f.call("new")
	f.runUntil(41 * time.Second)
	for n, want := range map[int64][][2]int{1: {{2, 0}}, 2: {{2, 1}, {3, 0}}, 3: {{2, 0}}} {
		if got := f.sizes(n); !slices.Equal(got, want) {
			t.Errorf("epoch %d has %v producers and missing, not %v", n, got, want)
		}
	}
}

func TestASlowLedgerMakesNoCloudletLate(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.runUntil(11 * time.Second)
	f.miss(f.epoch(-2), f.epoch(0))
	f.commitTakes = 4 * time.Second
	f.deaf = func(_ string, epoch int64) bool { return epoch == f.epoch(-2) && len(f.sizes(-1)) == 0 }
	f.runUntil(16 * time.Second)
	if got := f.sizes(-2); !slices.Equal(got, [][2]int{{2, 0}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

func TestARulingOnEventsCostsNoQuestion(t *testing.T) {
	f := newIdleFleet(t, 1)
	f.runUntil(time.Second)
	f.amend(func(r *rules.Rules) {
		r.Rulings = []rules.Ruling{{Seq: 1, Action: rules.Rename, Events: []string{"E-1"}, Name: "a"}}
	})
	if f.runUntil(2 * time.Second); len(f.tasks["p0"]) != 1 {
		t.Errorf("it has been asked %d questions", len(f.tasks["p0"]))
	}
	if f.runUntil(11 * time.Second); !slices.Equal(f.sizes(0), [][2]int{{1, 0}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(0))
	}
}

// An epoch that has ended goes without a Learn of its own, but only Learn carries out rulings.
func TestARulingThatCommitsAfterItsEpochsEndIsCarriedOutInThatEpoch(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.runUntil(11 * time.Second)
	f.succeed(21 * time.Second)
	f.runUntil(21500 * time.Millisecond)
	r := *f.ledger.Newest()
	r.Rulings = []rules.Ruling{{Seq: 1, Action: rules.Mute, Reporter: "a"}}
	f.ledger.SetRules(&r, f.epoch(1))
	f.call("p0")
	f.call("p1")
	f.runUntil(25 * time.Second)
	if last := f.published[len(f.published)-1]; last.Epoch != f.epoch(1) || len(last.Changes) != 1 {
		t.Errorf("epoch %d announces %+v", last.Epoch-f.epoch(0), last.Changes)
	}
}

func TestADropoutCostsNoRoundTripAndARevisionOnlyTheStragglersAnswer(t *testing.T) {
	f, asked := newLyingFleet(t, func(*Task, *message.Answer) {})
	f.runUntil(19900 * time.Millisecond)
	f.deaf = func(id string, _ int64) bool { return id == "p2" && f.clock.Before(benchStart.Add(24*time.Second)) }
	f.runUntil(20100 * time.Millisecond)
	before := *asked
	if f.runUntil(21500 * time.Millisecond); !slices.Equal(f.sizes(1), [][2]int{{2, 1}}) {
		t.Errorf("after 1.5 s the revisions have %v producers and missing", f.sizes(1))
	}
	if f.runUntil(24100 * time.Millisecond); !slices.Equal(f.sizes(1), [][2]int{{2, 1}, {3, 0}}) || *asked != before {
		t.Errorf("the revisions have %v producers and missing, after %d more answers from a prompt cloudlet", f.sizes(1), *asked-before)
	}
}

func TestACloudletThatCallsAgainHasItsAnswerVoided(t *testing.T) {
	f := newIdleFleet(t, 4)
	f.runUntil(19900 * time.Millisecond)
	f.deaf = func(id string, _ int64) bool {
		since := f.clock.Sub(benchStart)
		return id == "p0" && since < 20700*time.Millisecond || id == "p1" && since >= 20500*time.Millisecond && since < 21*time.Second
	}
	f.runUntil(20500 * time.Millisecond)
	f.call("p1")
	if f.runUntil(21 * time.Second); len(f.sizes(1)) > 0 {
		t.Errorf("before p1 has answered again, the revisions have %v producers and missing", f.sizes(1))
	}
	f.runUntil(23 * time.Second)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{4, 0}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

// Answers come one by one for four seconds, as from cloudlets that share a busy machine.
func TestAFleetThatIsSlowTogetherIsWaitedFor(t *testing.T) {
	f := newIdleFleet(t, 40)
	f.runUntil(19 * time.Second)
	f.deaf = func(id string, _ int64) bool {
		n, _ := strconv.Atoi(id[1:])
		return f.clock.Before(benchStart.Add(23*time.Second + time.Duration(min(n, 35))*100*time.Millisecond))
	}
	f.runUntil(27 * time.Second)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{40, 0}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

func TestAWeekOfFlappingLeavesNothingBehind(t *testing.T) {
	const week = 7 * 24 * 12
	f := newIdleFleet(t, 3)
	f.hangUp("p0")
	goroutines := runtime.NumGoroutine()
	for n := range time.Duration(week) {
		if f.runUntil(n*10*time.Second + 9900*time.Millisecond); n%7 == 0 {
			f.hangUp("p1")
		} else if n%7 == 2 {
			f.call("p1")
		}
	}
	kept := len(f.queue) + runtime.NumGoroutine() - goroutines
	for _, p := range f.peers {
		kept += len(p.epochs)
	}
	if f.eachQuestion(func(*question) { kept++ }); kept > 30 || len(f.sizes(week-2)) == 0 {
		t.Errorf("after %d rankings the hub keeps %d epochs, questions and goroutines", len(f.published), kept)
	}
}

func TestACloudletThatStillOwesItsSampleIsAskedForItsPushAllTheSame(t *testing.T) {
	f := newIdleFleet(t, 4)
	f.runUntil(11 * time.Second)
	f.hangUp("p3")
	f.runUntil(19500 * time.Millisecond)
	f.call("p3")
	f.runUntil(19600 * time.Millisecond)
	f.tasks["p3"] = slices.DeleteFunc(f.tasks["p3"], func(t *Task) bool { return t.At() == tally.Early })
	f.runUntil(20500 * time.Millisecond)
	if got := f.sizes(1); len(got) == 0 || got[len(got)-1] != [2]int{4, 0} {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

// p0's link is so slow that its answer would not be late for a minute.
func TestTheLastOfALargeFleetHoldsNoRankingForItsBytes(t *testing.T) {
	f := newIdleFleet(t, 50, epochsOf(time.Minute))
	f.byID["p0"].Kbps = 0.2
	f.deaf = func(id string, epoch int64) bool { return id == "p0" && !f.clock.Before(f.settings.End(epoch)) }
	if f.runUntil(64500 * time.Millisecond); !slices.Equal(f.sizes(0), [][2]int{{49, 1}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(0))
	}
}

// A full queue has lost the pushes of 18 cloudlets, which come again from 1.1 to 1.6 s after the cut.
func TestARankingWaitsOutAStreamOfResentPushes(t *testing.T) {
	f := newIdleFleet(t, 40)
	comes := map[string]time.Time{}
	for i, p := range f.peers[:18] {
		p.Kbps, comes[p.ID] = 512, f.settings.End(f.epoch(2)).Add(1100*time.Millisecond+time.Duration(i/3)*100*time.Millisecond)
	}
	f.deaf = func(id string, epoch int64) bool {
		return epoch == f.epoch(2) && !f.clock.Before(f.settings.End(epoch)) && f.clock.Before(comes[id])
	}
	if f.runUntil(35 * time.Second); !slices.Equal(f.sizes(2), [][2]int{{40, 0}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(2))
	}
}
