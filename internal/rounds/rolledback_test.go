package rounds

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/fork"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// firstBranch has the starts of the log that the hub counts first.
var firstBranch = fork.Chain{{Number: 1, Nonce: 11}}

// revisedAfter accepts the loss of the last of three reports, and returns the epochs that are revised.
func revisedAfter(t *testing.T, hello message.Hello) []int64 {
	const early, late = 5 * time.Second, 55 * time.Second
	f := newIdleFleet(t, 2)
	f.reply = func(id string, t *Task, window *tally.Window) []byte {
		return f.responders[id].Answer(t, window, window.Cuts.Cut)
	}
	f.hangUp("p0")
	f.must(f.Receive("p0", f.responders["p0"].Hello(message.Hello{Log: 1, Starts: firstBranch}), f.clock))
	f.reportAt("p0", early, late, late)
	f.runUntil(201 * time.Second)
	f.hangUp("p0")
	f.reportAt("p0", early, late)
	f.SetMarks(map[string]ranking.Mark{"p1": *f.byID["p1"].mark})
	f.responders["p0"].ForgetLog()
	f.must(f.Receive("p0", f.responders["p0"].Hello(hello), f.clock))
	f.runUntil(251 * time.Second)
	return f.revised()
}

// The log that is kept came back with an image of its disk's blocks, and does not know that. If it is
// the start of the one that was counted, a revision has nothing to add.
func TestARolledBackLogBringsNoRevision(t *testing.T) {
	for name, c := range map[string]struct {
		starts fork.Chain
		want   []int64
	}{
		"rolled back": {firstBranch.Then(fork.Start{Number: 2, Nonce: 22, After: 2}), nil},
		"a clone that saved a report in the epoch": {firstBranch.Then(fork.Start{Number: 2, Nonce: 22, After: 1}), []int64{5}},
		"a copy of its memory":                     {firstBranch, []int64{5}},
	} {
		if got := revisedAfter(t, message.Hello{Log: 1, Starts: c.starts}); !slices.Equal(got, c.want) {
			t.Errorf("%s: epochs %v are revised", name, got)
		}
	}
}

// No ranking has counted a report of the second start, so the log's hash shows nothing.
func TestALogFromBeforeAStartThatAHubHeardIsLost(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		f := newIdleFleet(t, 1)
		greet := func(nonce uint32) {
			f.hangUp("p0")
			f.responders["p0"].ForgetLog()
			hello := message.Hello{Log: 1, Starts: firstBranch.Then(fork.Start{Number: 2, Nonce: nonce})}
			f.must(f.Receive("p0", f.responders["p0"].Hello(hello), f.clock))
		}
		greet(22)
		if f.runUntil(21 * time.Second); newLeader {
			f.succeed(22 * time.Second)
		}
		greet(33)
		if f.runUntil(41 * time.Second); len(f.newest(3).Missing) != 1 || f.newest(3).Missing[0].Reason != ranking.DataLost {
			t.Errorf("new leader %t: the ranking lacks %v", newLeader, f.newest(3).Missing)
		}
		greet(22)
		if f.runUntil(61 * time.Second); !f.newest(5).Complete {
			t.Errorf("new leader %t: the original does not count again", newLeader)
		}
	}
}

func TestACopyIsBelievedOnlyForWhatItInherited(t *testing.T) {
	for inherited, want := range map[uint64][]int64{2: nil, 1: {5}} {
		if got := revisedAfter(t, message.Hello{Log: 1, Damaged: true, Inherited: inherited}); !slices.Equal(got, want) {
			t.Errorf("with %d of its 2 reports inherited, epochs %v are revised", inherited, got)
		}
	}
}

func TestALogThatLostItsWitnessInARollbackBringsNoRevision(t *testing.T) {
	if got := revisedAfter(t, message.Hello{Log: 1, Inherited: 2}); len(got) > 0 {
		t.Errorf("epochs %v are revised", got)
	}
}

type unreadableLedger struct{ Ledger }

func (unreadableLedger) Revisable(int64) (*ranking.Ranking, error) { return nil, ranking.ErrUnreadable }

func TestADebtInAnUnreadableEpochStopsNoRanking(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.reportAt("p1", time.Second)
	f.runUntil(101 * time.Second)
	owed := []ranking.Gap{{After: 0, Through: 1, Epoch: 2}}
	f.byID["p1"].mark.Gaps, f.config.Ledger = owed, unreadableLedger{f.ledger}
	if f.runUntil(151 * time.Second); !slices.Equal(f.ledger.Marks()["p1"].Gaps, owed) || f.ledger.Latest().Epoch < 14 {
		t.Errorf("%v is owed after epoch %d", f.ledger.Marks()["p1"].Gaps, f.ledger.Latest().Epoch)
	}
}

// p1 is back from a long cut for one ranking, and has lost reports or its witness when it next calls.
func TestHeldUpReportsThatSurviveALossCountOnceItIsAccepted(t *testing.T) {
	const heldUp, counted, lost = 25 * time.Second, 205 * time.Second, 206 * time.Second
	for name, c := range map[string]struct {
		hello message.Hello
		kept  []time.Duration
	}{
		"rolled back":         {message.Hello{Log: 2, Damaged: true, Inherited: 3}, []time.Duration{heldUp, counted}},
		"whole, but doubted":  {message.Hello{Log: 2, Damaged: true}, []time.Duration{heldUp, counted, lost}},
		"rolled back, unseen": {message.Hello{Log: 1}, []time.Duration{heldUp, counted}},
	} {
		for _, newLeader := range []bool{false, true} {
			f := newIdleFleet(t, 2)
			f.reportAt("p1", heldUp, counted, lost)
			f.runUntil(15 * time.Second)
			f.hangUp("p1")
			f.runUntil(209 * time.Second)
			f.deaf = func(id string, epoch int64) bool { return id == "p1" && epoch < f.epoch(20) }
			f.call("p1")
			f.runUntil(211 * time.Second)
			f.hangUp("p1")
			f.runUntil(301 * time.Second)
			if counts(f.newest(2), "p1") || !counts(f.newest(20), "p1") {
				t.Fatalf("before the loss, epochs %v are revised", f.revised())
			}
			f.reportAt("p1", c.kept...)
			f.SetMarks(map[string]ranking.Mark{"p0": *f.byID["p0"].mark})
			greet := func() {
				f.responders["p1"] = NewResponder("p1", f.library, f.ledger.RulesFor(0), Sets{}, nil)
				f.must(f.Receive("p1", f.responders["p1"].Hello(c.hello), f.clock))
			}
			greet()
			if f.deaf = func(id string, epoch int64) bool { return id == "p1" && epoch < f.epoch(30) }; newLeader {
				f.runUntil(315 * time.Second)
				f.succeed(316 * time.Second)
				f.call("p0")
				f.hangUp("p1")
				greet()
			}
			f.deaf = func(string, int64) bool { return false }
			f.runUntil(451 * time.Second)
			if !counts(f.newest(2), "p1") || len(f.ledger.Marks()["p1"].Gaps) > 0 {
				t.Errorf("%s, new leader %t: epochs %v are revised, and %v is owed", name, newLeader, f.revised(), f.ledger.Marks()["p1"].Gaps)
			}
		}
	}
}

// The debt is that of an earlier log. p0 is retired, so a revision would go without it.
func TestADebtThatTheLogDoesNotHaveBringsNoRevision(t *testing.T) {
	f := newIdleFleet(t, 3)
	f.reportAt("p0", 25*time.Second)
	f.runUntil(15 * time.Second)
	f.hangUp("p1")
	f.runUntil(101 * time.Second)
	f.hangUp("p0")
	f.succeed(102 * time.Second)
	f.retireForGood("p0", 10)
	f.call("p2")
	f.call("p1")
	f.runUntil(151 * time.Second)
	f.byID["p1"].mark.Gaps = []ranking.Gap{{After: 0, Through: 3, Epoch: f.epoch(2)}}
	if f.runUntil(201 * time.Second); len(f.sizes(2)) != 1 || len(f.ledger.Marks()["p1"].Gaps) > 0 {
		t.Errorf("the revisions have %v producers and missing, and %v is owed", f.sizes(2), f.ledger.Marks()["p1"].Gaps)
	}
}

func TestARankingFillsOnlyTheFormerGapsOfItsOwnEpochs(t *testing.T) {
	counted, older, foreign := ranking.Gap{After: 30, Through: 50, Epoch: 26}, ranking.Gap{After: 32, Through: 40, Epoch: 9}, ranking.Gap{After: 30, Through: 99, Epoch: 26}
	cuts := ranking.Cuts{Cut: 57, Earlier: []uint64{50, 30, 19, 6}, Older: 25}
	if left := fillFormer([]ranking.Gap{older, counted, foreign}, 27, cuts); !slices.Equal(left, []ranking.Gap{older, foreign}) {
		t.Errorf("%v are left", left)
	}
}
