package rounds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func TestShortEpochsAreOwedForHalfAnHour(t *testing.T) {
	f := newIdleFleet(t, 1, epochsOf(time.Second))
	f.runUntil(1500 * time.Millisecond)
	f.succeed(10 * time.Minute)
	f.call("p0")
	f.runUntil(12 * time.Minute)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{1, 0}}) {
		t.Errorf("the first epoch of the outage has %v producers and missing", got)
	}
}

func TestALateEpochThatNobodyCanAnswerForIsPublishedAsPartial(t *testing.T) {
	f := newIdleFleet(t, 1)
	f.runUntil(11 * time.Second)
	f.succeed(42 * time.Second)
	f.call("p0")
	answer := f.reply
	f.reply = func(id string, t *Task, window *tally.Window) []byte {
		if t.Epoch < f.epoch(3) {
			return f.responders[id].Refuse(t, ranking.Clock)
		}
		return answer(id, t, window)
	}
	f.runUntil(time.Minute)
	if got := f.sizes(1); !slices.Equal(got, [][2]int{{0, 1}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

func TestALateEpochSitsOutABlackout(t *testing.T) {
	f := newIdleFleet(t, 4)
	callAll := func() {
		for id := range f.responders {
			f.call(id)
		}
	}
	f.runUntil(11 * time.Second)
	f.succeed(42 * time.Second)
	callAll()
	f.deaf = func(_ string, epoch int64) bool { return epoch < f.epoch(3) }
	f.runUntil(43 * time.Second)
	for id := range f.responders {
		f.hangUp(id)
	}
	f.runUntil(46 * time.Second)
	f.deaf = func(string, int64) bool { return false }
	callAll()
	f.runUntil(55 * time.Second)
	for n := range int64(4) {
		if got := f.sizes(n); !slices.Equal(got, [][2]int{{4, 0}}) {
			t.Errorf("epoch %d has %v producers and missing", n, got)
		}
	}
}

func TestALateEpochThatIsAlwaysAnsweredTooSlowlyIsStillPublished(t *testing.T) {
	f := newIdleFleet(t, 4)
	f.runUntil(11 * time.Second)
	f.succeed(42 * time.Second)
	for id := range f.responders {
		f.call(id)
		f.byID[id].Budget = 12_000
	}
	// The late epochs' answers come only in the middle of an epoch, as when a budget refills.
	f.deaf = func(_ string, epoch int64) bool { return epoch < f.epoch(3) && f.clock.Unix()%10 != 6 }
	f.runUntil(3 * time.Minute)
	for n := range int64(4) {
		if len(f.sizes(n)) == 0 {
			t.Errorf("epoch %d was never published", n)
		}
	}
}

func TestTheLatestRevisionDoesNotWaitForOlderJobs(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.hangUp("p1")
	f.runUntil(10500 * time.Millisecond)
	f.miss(f.epoch(-2*maxRunning), f.epoch(0))
	f.deaf = func(_ string, epoch int64) bool { return epoch < f.epoch(0) }
	f.runUntil(11 * time.Second)
	f.call("p1")
	f.runUntil(12 * time.Second)
	if got := f.sizes(0); !slices.Equal(got, [][2]int{{1, 1}, {2, 0}}) {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

func TestARulingHoldsUpNoRevision(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.hangUp("p1")
	f.runUntil(10500 * time.Millisecond)
	f.amend(func(r *rules.Rules) { r.Rulings = []rules.Ruling{{Seq: 1, Action: rules.Mute, Reporter: "a"}} })
	f.runUntil(11 * time.Second)
	f.call("p1")
	if f.runUntil(11500 * time.Millisecond); len(f.sizes(0)) != 2 || f.steps[1].Rules != f.steps[0].Rules {
		t.Errorf("the revisions have %v producers and missing, and follow %+v", f.sizes(0), f.steps)
	}
	if f.runUntil(20200 * time.Millisecond); len(f.sizes(1)) == 0 {
		t.Error("the next ranking is late")
	}
}

// reportAt gives a cloudlet a report at each of some times after the start.
func (f *idleFleet) reportAt(id string, times ...time.Duration) {
	f.votes = map[string][]tally.Vote{}
	for i := range times {
		f.votes[id] = append(f.votes[id], tally.Vote{Seq: uint64(i + 1), Reporter: uint64(i)})
	}
	f.cutAt = func(asked string, at time.Time) uint64 {
		before, _ := slices.BinarySearch(times, at.Sub(benchStart))
		return uint64(min(before, len(f.votes[asked])))
	}
}

func (f *idleFleet) revised() (epochs []int64) {
	for _, r := range f.published {
		if r.Revision > 1 {
			epochs = append(epochs, r.Epoch-f.epoch(0))
		}
	}
	return epochs
}

func TestALongCutIsRevisedOnlyWhereItHasReports(t *testing.T) {
	for _, otherIsGone := range []bool{false, true} {
		f := newIdleFleet(t, 3)
		f.reportAt("p1", 5*time.Second, 105*time.Second, 115*time.Second, 125*time.Second, 135*time.Second, 1005*time.Second)
		f.runUntil(15 * time.Second)
		f.hangUp("p1")
		if f.runUntil(1900 * time.Second); otherIsGone {
			f.hangUp("p2")
		}
		f.runUntil(2001 * time.Second)
		f.succeed(2002 * time.Second)
		for id := range f.responders {
			if id != "p2" || !otherIsGone {
				f.call(id)
			}
		}
		f.runUntil(2030 * time.Second)
		if got := f.revised(); !slices.Equal(got, []int64{199, 100, 13, 10}) || len(f.ledger.Marks()["p1"].Gaps) > 0 {
			t.Errorf("epochs %v were revised, and %+v are left", got, f.ledger.Marks()["p1"].Gaps)
		}
	}
}

func TestAcceptingALossForgetsNoReportThatIsStillThere(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		f := newIdleFleet(t, 2)
		f.reportAt("p1", 5*time.Second, 105*time.Second, 295*time.Second)
		f.runUntil(15 * time.Second)
		f.hangUp("p1")
		f.runUntil(295 * time.Second)
		f.deaf = func(id string, epoch int64) bool { return id == "p1" && epoch == f.epoch(10) }
		f.call("p1")
		f.runUntil(301 * time.Second)
		f.hangUp("p1")
		f.runUntil(401 * time.Second)
		marks := f.ledger.Marks()
		marks["p1"] = ranking.Mark{Log: 1, Gaps: marks["p1"].Gaps, Accepted: true}
		if f.SetMarks(marks); newLeader {
			f.config.Ledger = withMarks{f.ledger, marks}
			f.succeed(402 * time.Second)
			f.call("p0")
		}
		f.deaf = func(string, int64) bool { return false }
		f.call("p1")
		if f.runUntil(450 * time.Second); !slices.Contains(f.revised(), 10) {
			t.Errorf("only the epochs %v were revised", f.revised())
		}
	}
}

type withMarks struct {
	Ledger
	marks map[string]ranking.Mark
}

func (l withMarks) Marks() map[string]ranking.Mark { return l.marks }

func TestTheBacklogLeavesRoomForTheNextRanking(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.runUntil(11 * time.Second)
	used := int64(60_000 - jobBytes)
	f.config.Link = func(id string) LinkState { return LinkState{Received: used} }
	f.succeed(102 * time.Second)
	f.call("p0")
	f.call("p1")
	if f.runUntil(115 * time.Second); len(f.ledger.Missed()) != 8 {
		t.Errorf("on a full link %d epochs of 8 are left", len(f.ledger.Missed()))
	}
	if f.runUntil(165 * time.Second); len(f.ledger.Missed()) != 6 {
		t.Errorf("after six epochs on a full link, %d of 8 are left", len(f.ledger.Missed()))
	}
	used = 0
	if f.runUntil(167 * time.Second); len(f.ledger.Missed()) > 0 {
		t.Errorf("on a free link %d epochs are left", len(f.ledger.Missed()))
	}
}

func TestCloudletsThatReturnOneByOneShareRevisions(t *testing.T) {
	f := newIdleFleet(t, 30)
	for n := range 10 {
		f.hangUp(fmt.Sprint("p", n))
	}
	for n := range 10 {
		f.runUntil(11*time.Second + time.Duration(n)*400*time.Millisecond)
		f.call(fmt.Sprint("p", n))
	}
	f.runUntil(15 * time.Second)
	if got := f.sizes(0); len(got) > 4 || got[len(got)-1] != [2]int{30, 0} {
		t.Errorf("the revisions have %v producers and missing", got)
	}
}

func TestReportsCountInAnEpochThatACloneAnsweredFor(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.reportAt("p0", 5*time.Second)
	f.runUntil(101 * time.Second)
	f.hangUp("p0")
	f.runUntil(201 * time.Second)
	clear(f.votes)
	f.reportAt("p0", 4*time.Second, 55*time.Second)
	f.SetMarks(map[string]ranking.Mark{"p1": *f.byID["p1"].mark})
	f.call("p0")
	f.runUntil(250 * time.Second)
	var cuts []uint64
	for _, r := range f.published {
		if r.Epoch == f.epoch(5) {
			cuts = append(cuts, r.Producers[0].Cut)
		}
	}
	if !slices.Equal(cuts, []uint64{1, 2}) {
		t.Errorf("the revisions of the second report's epoch have the cuts %v", cuts)
	}
}

func TestReportsFromBeforeARetirementCountAfterIt(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.reportAt("p1", 25*time.Second, 95*time.Second, 145*time.Second)
	f.runUntil(15 * time.Second)
	f.hangUp("p1")
	retired := func(epoch int64) bool { return epoch >= f.epoch(10) && epoch < f.epoch(20) }
	f.byID["p1"].Serves = func(epoch int64) bool { return !retired(epoch) }
	f.byID["p1"].LastServed = func(epoch int64) int64 {
		if retired(epoch) {
			return f.epoch(9)
		}
		return epoch
	}
	f.runUntil(301 * time.Second)
	f.call("p1")
	f.runUntil(400 * time.Second)
	if got := f.revised(); !slices.Contains(got, 9) || !slices.Contains(got, 2) || len(f.byID["p1"].mark.Gaps) > 0 {
		t.Errorf("epochs %v are revised, and the gaps are %v", got, f.byID["p1"].mark.Gaps)
	}
}

func TestOneFullLinkHoldsUpNoLateEpoch(t *testing.T) {
	f := newIdleFleet(t, 3)
	f.runUntil(11 * time.Second)
	used := map[string]int64{"p1": 60_000 - jobBytes}
	f.config.Link = func(id string) LinkState { return LinkState{Received: used[id]} }
	f.succeed(102 * time.Second)
	for id := range f.responders {
		f.call(id)
	}
	f.runUntil(105 * time.Second)
	if last := f.published[len(f.published)-1]; len(f.ledger.Missed()) > 0 || len(last.Missing) != 1 || last.Missing[0].Reason != ranking.Budget {
		t.Errorf("%d epochs are left, and the last lacks %+v", len(f.ledger.Missed()), last.Missing)
	}
	clear(used)
	if f.runUntil(115 * time.Second); !slices.Equal(f.sizes(1), [][2]int{{2, 1}, {3, 0}}) {
		t.Errorf("once the link has room, the revisions have %v producers and missing", f.sizes(1))
	}
}

func TestAFullLinkCatchesUpWithOneRecentRankingInEachEpoch(t *testing.T) {
	f := newIdleFleet(t, 3, epochsOf(5*time.Second))
	f.config.Link = func(string) LinkState { return LinkState{Received: 58_000} }
	f.runUntil(11 * time.Second)
	f.hangUp("p1")
	f.runUntil(31 * time.Second)
	f.call("p1")
	for n := range int64(3) {
		f.runUntil(time.Duration(34+5*n) * time.Second)
		if !f.newest(5-n).Complete || n < 2 && f.newest(4-n).Complete {
			t.Errorf("after %d epochs, the revisions are %v, and those before %v", n, f.sizes(5-n), f.sizes(4-n))
		}
	}
}

func TestARecentRankingWaitsForRoomOnAFullLink(t *testing.T) {
	f := newIdleFleet(t, 3, epochsOf(5*time.Second))
	f.config.Link = func(string) LinkState { return LinkState{Received: 58_000} }
	f.runUntil(11 * time.Second)
	f.hangUp("p1")
	f.runUntil(41 * time.Second)
	f.call("p1")
	f.runUntil(80 * time.Second)
	for n := int64(2); n < 8; n++ {
		if !f.newest(n).Complete {
			t.Errorf("the revisions of epoch %d have %v producers and missing", n, f.sizes(n))
		}
	}
}

func TestACloudletThatIsBackBrieflyOnAFullLinkIsRevisedIn(t *testing.T) {
	partialEpochs := func(link LinkState) (partial []int64) {
		f := newIdleFleet(t, 3, epochsOf(5*time.Second))
		f.config.Link = func(string) LinkState { return link }
		f.runUntil(11 * time.Second)
		f.hangUp("p1")
		f.runUntil(41 * time.Second)
		f.call("p1")
		f.runUntil(56 * time.Second)
		f.hangUp("p1")
		f.runUntil(2 * time.Minute)
		f.call("p1")
		f.runUntil(4 * time.Minute)
		for n := int64(2); n < 8; n++ {
			if !f.newest(n).Complete {
				partial = append(partial, n)
			}
		}
		return partial
	}
	if partial := partialEpochs(LinkState{}); partial != nil {
		t.Fatalf("on an idle link, the epochs %v stay partial", partial)
	}
	if partial := partialEpochs(LinkState{Received: 58_000}); partial != nil {
		t.Errorf("the epochs %v stay partial", partial)
	}
}

// p1 answers late, and by then p2's answers have gone with its link.
func TestARevisionIsNotGivenUpWhileALateAnswerWaitsForIt(t *testing.T) {
	f := newIdleFleet(t, 3, epochsOf(5*time.Second))
	f.reportAt("p2", 22*time.Second)
	f.deaf = func(id string, epoch int64) bool {
		return id == "p1" && epoch == f.epoch(4) && f.clock.Before(benchStart.Add(28*time.Second))
	}
	f.runUntil(27900 * time.Millisecond)
	f.call("p2")
	f.hangUp("p2")
	f.runUntil(70 * time.Second)
	f.call("p2")
	if f.runUntil(80 * time.Second); !slices.Equal(f.sizes(4), [][2]int{{2, 1}, {3, 0}}) {
		t.Errorf("the revisions have %v producers and missing", f.sizes(4))
	}
}

func TestANewLeaderRevisesTheRecentRankingsThatTheOldOneWouldHave(t *testing.T) {
	f := newIdleFleet(t, 3, epochsOf(5*time.Second))
	f.runUntil(11 * time.Second)
	f.hangUp("p1")
	f.runUntil(31 * time.Second)
	f.succeed(32 * time.Second)
	for _, id := range []string{"p0", "p1", "p2"} {
		f.call(id)
	}
	f.runUntil(time.Minute)
	for n := int64(2); n < 6; n++ {
		if !f.newest(n).Complete {
			t.Errorf("the revisions of epoch %d have %v producers and missing", n, f.sizes(n))
		}
	}
}

func TestNewerRevisionsStarveNoOlderOneOnAFullLink(t *testing.T) {
	f := newIdleFleet(t, 3, epochsOf(5*time.Second))
	f.config.Link = func(string) LinkState { return LinkState{Received: 58_000} }
	for at := 11 * time.Second; at < 2*time.Minute; at += 25 * time.Second {
		f.runUntil(at)
		f.hangUp("p1")
		f.runUntil(at + 15*time.Second)
		f.call("p1")
	}
	if !f.newest(2).Complete {
		t.Errorf("only the epochs %v are revised", f.revised())
	}
}
