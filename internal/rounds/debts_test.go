package rounds

import (
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

func counts(r ranking.Ranking, id string) bool {
	return slices.ContainsFunc(r.Producers, func(p ranking.Producer) bool { return p.ID == id })
}

// retire takes a cloudlet out of the fleet from one epoch until another.
func (f *idleFleet) retire(id string, from, until int64) {
	retired := func(epoch int64) bool { return epoch >= f.epoch(from) && epoch < f.epoch(until) }
	f.byID[id].Serves = func(epoch int64) bool { return !retired(epoch) }
	f.byID[id].LastServed = func(epoch int64) int64 {
		if retired(epoch) {
			return f.epoch(from) - 1
		}
		return epoch
	}
}

// retireForGood is retire, without an end.
func (f *idleFleet) retireForGood(id string, from int64) {
	f.byID[id].Serves = func(epoch int64) bool { return epoch < f.epoch(from) }
	f.byID[id].LastServed = func(epoch int64) int64 { return min(epoch, f.epoch(from)-1) }
}

func TestARefusalDoesNotOutliveItsCause(t *testing.T) {
	for _, reason := range []ranking.Reason{ranking.Clock, ranking.DataLost} {
		f := newIdleFleet(t, 2)
		f.reportAt("p1", 25*time.Second)
		f.runUntil(21 * time.Second)
		answer := f.reply
		f.reply = func(id string, t *Task, window *tally.Window) []byte {
			failsNow := f.clock.Before(benchStart.Add(95*time.Second)) || t.Epoch < f.epoch(8) && f.clock.Before(benchStart.Add(125*time.Second))
			if id == "p1" && failsNow {
				return f.responders[id].Refuse(t, reason)
			}
			return answer(id, t, window)
		}
		f.runUntil(145 * time.Second)
		if !f.newest(2).Complete || !f.newest(13).Complete {
			t.Errorf("after refusals for %s, the report's epoch has %v producers and missing, and the latest %v", reason, f.sizes(2), f.sizes(13))
		}
	}
}

func TestReportsSavedOutOfTheFleetCountOnceItIsBack(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.reportAt("p1", 101*time.Second, 145*time.Second)
	f.runUntil(102 * time.Second)
	f.hangUp("p1")
	f.retireForGood("p1", 10)
	f.runUntil(301 * time.Second)
	f.retire("p1", 10, 30)
	f.call("p1")
	f.runUntil(400 * time.Second)
	if got := f.revised(); !slices.Equal(got, []int64{14, 10}) || len(f.byID["p1"].mark.Gaps) > 0 {
		t.Errorf("epochs %v are revised, and the gaps are %v", got, f.byID["p1"].mark.Gaps)
	}
	if r := f.newest(14); !r.Complete || !counts(r, "p1") || !counts(r, "p0") {
		t.Errorf("the epoch of a report has %+v", r)
	}
}

// cutOneThenAnother has p1 return from a long cut, with a report of epoch 2, once p2, which has one too, is gone.
func cutOneThenAnother(t *testing.T, newLeader bool) *idleFleet {
	f := newIdleFleet(t, 3)
	f.reportAt("p1", 25*time.Second)
	f.votes["p2"] = f.votes["p1"]
	f.runUntil(15 * time.Second)
	f.hangUp("p1")
	f.runUntil(201 * time.Second)
	if f.hangUp("p2"); newLeader {
		f.succeed(202 * time.Second)
		f.call("p0")
	}
	f.runUntil(251 * time.Second)
	f.call("p1")
	f.runUntil(401 * time.Second)
	return f
}

func TestARevisionKeepsAProducerThatHasGoneIfTheHubHasItsVotes(t *testing.T) {
	if f := cutOneThenAnother(t, false); !slices.Equal(f.sizes(2), [][2]int{{2, 1}, {3, 0}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(2))
	}
}

func TestARevisionWaitsForAProducerUntilItReturnsOrIsRetired(t *testing.T) {
	for _, returns := range []bool{true, false} {
		f := cutOneThenAnother(t, true)
		if len(f.sizes(2)) != 1 || len(f.ledger.Marks()["p1"].Gaps) != 1 {
			t.Fatalf("the revisions have %v producers and missing, and %v is owed", f.sizes(2), f.ledger.Marks()["p1"].Gaps)
		}
		if returns {
			f.call("p2")
		} else {
			f.retireForGood("p2", 40)
		}
		f.runUntil(425 * time.Second)
		if r := f.newest(2); !counts(r, "p1") || r.Complete != returns || len(f.ledger.Marks()["p1"].Gaps) > 0 {
			t.Errorf("returns=%t: the revisions have %v producers and missing", returns, f.sizes(2))
		}
	}
}

func TestTheLogThatIsKeptCountsWhateverACloneAnswered(t *testing.T) {
	const early, late = 5 * time.Second, 55 * time.Second
	for name, c := range map[string]struct {
		counted []time.Duration
		// hash is that of the counted log after its first report. The kept one's is 2.
		hash    uint64
		damaged bool
		revised []int64
	}{
		"a clone with a higher cut":     {[]time.Duration{early, late, late}, 7, false, []int64{5}},
		"a clone with the same cut":     {[]time.Duration{early, late}, 7, false, []int64{5}},
		"the same log":                  {[]time.Duration{early, late}, 2, false, nil},
		"the same log, before a repair": {[]time.Duration{early, late, late}, 7, true, nil},
	} {
		f, hash := newIdleFleet(t, 2), c.hash
		f.reply = func(id string, t *Task, window *tally.Window) []byte {
			if window.Cuts.Cut <= 1 {
				return f.responders[id].Answer(t, window, 1)
			}
			return f.responders[id].Answer(t, window, hash)
		}
		f.reportAt("p0", c.counted...)
		f.runUntil(201 * time.Second)
		f.hangUp("p0")
		f.reportAt("p0", early, late)
		hash = 2
		f.SetMarks(map[string]ranking.Mark{"p1": *f.byID["p1"].mark})
		f.responders["p0"].ForgetLog()
		f.must(f.Receive("p0", f.responders["p0"].Hello(message.Hello{Log: 1, Damaged: c.damaged, Inherited: map[bool]uint64{true: 2}[c.damaged]}), f.clock))
		f.runUntil(251 * time.Second)
		if got := f.revised(); !slices.Equal(got, c.revised) || len(f.ledger.Marks()["p0"].Gaps) > 0 {
			t.Errorf("%s: epochs %v are revised, and %v is owed", name, got, f.ledger.Marks()["p0"].Gaps)
		}
	}
}

func TestADebtThatCannotBePlacedIsKept(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.reportAt("p1", time.Second, time.Second, time.Second)
	f.runUntil(101 * time.Second)
	owed := []ranking.Gap{{After: 0, Through: 3}}
	f.byID["p1"].mark.Gaps = owed
	if f.runUntil(151 * time.Second); !slices.Equal(f.ledger.Marks()["p1"].Gaps, owed) {
		t.Errorf("%v is owed", f.ledger.Marks()["p1"].Gaps)
	}
}

// The original has reports that no hub has heard of, and is silent. All that the hub sees is a restart.
func TestACloneOfASilentCloudletIsNotCounted(t *testing.T) {
	f := newIdleFleet(t, 1)
	f.reportAt("p0", 5*time.Second)
	f.runUntil(11 * time.Second)
	f.hangUp("p0")
	f.responders["p0"] = NewResponder("p0", f.library, f.rules, Sets{}, nil)
	f.must(f.Receive("p0", f.responders["p0"].Hello(message.Hello{Log: 1, Instance: 2}), f.clock))
	f.runUntil(31 * time.Second)
	var wrong error
	if f.newest(2).Complete {
		wrong = errors.New("the ranking is complete")
	}
	knownbug.Always(t, "clone-of-a-silent-cloudlet", wrong)
}

func TestHeldUpReportsCountAlthoughAnEarlierProducerNeverReturns(t *testing.T) {
	f := cutOneThenAnother(t, true)
	f.runUntil(481 * time.Second)
	r := f.newest(2)
	if !counts(r, "p1") || len(f.ledger.Marks()["p1"].Gaps) > 0 {
		t.Fatalf("the revisions have %v producers and missing", f.sizes(2))
	}
	var dropped error
	if !counts(r, "p2") {
		dropped = errors.New("the revision lacks a producer that the first had")
	}
	knownbug.Always(t, "revision-lacks-dead-producer", dropped)
}
