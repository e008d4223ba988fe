package rounds

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/model/fork"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

func TestAnyLeaderKeepsADeadProducerWhoseVotesWereStored(t *testing.T) {
	for name, c := range map[string]struct {
		between func(*idleFleet)
		want    [][2]int
	}{
		"a new leader": {func(*idleFleet) {}, [][2]int{{2, 1}, {3, 0}}},
		"the record is damaged": {func(f *idleFleet) {
			record := f.ledger.KeptVotes(f.epoch(3))
			record[len(record)-1] ^= 1
		}, [][2]int{{2, 1}}},
		"the record is of another cut": {func(f *idleFleet) { f.ledger.KeepVotes(f.epoch(3), f.ledger.KeptVotes(f.epoch(2))) }, [][2]int{{2, 1}}},
		"another log has its place":    {func(f *idleFleet) { f.byID["p2"].mark.Log++ }, [][2]int{{2, 1}}},
	} {
		f := newIdleFleet(t, 3)
		f.config.Votes = f.ledger
		f.reportAt("p1", 25*time.Second, 35*time.Second)
		f.votes["p2"] = f.votes["p1"]
		f.runUntil(15 * time.Second)
		f.hangUp("p1")
		f.runUntil(201 * time.Second)
		f.succeed(202 * time.Second)
		c.between(f)
		f.call("p0")
		f.runUntil(251 * time.Second)
		f.call("p1")
		f.runUntil(301 * time.Second)
		if got := f.sizes(3); !slices.Equal(got, c.want) {
			t.Errorf("%s: the revisions have %v producers and missing, want %v", name, got, c.want)
		}
	}
}

// p2 is rolled back by a report of epoch 3, and gives its seq to a later one. It is away when p1 brings a revision of that epoch.
func TestStoredVotesServeOnlyRankingsSinceAnAcceptedLoss(t *testing.T) {
	const shared, lost, later = 25 * time.Second, 35 * time.Second, 205 * time.Second
	f := newIdleFleet(t, 3)
	f.config.Votes = f.ledger
	f.reportAt("p1", shared, lost, later)
	f.votes["p2"] = f.votes["p1"][:2]
	greet := func(starts fork.Chain) {
		f.hangUp("p2")
		f.responders["p2"].ForgetLog()
		f.must(f.Receive("p2", f.responders["p2"].Hello(message.Hello{Log: 1, Starts: starts}), f.clock))
	}
	greet(firstBranch)
	f.runUntil(15 * time.Second)
	f.hangUp("p1")
	f.runUntil(201 * time.Second)

	cutAt := f.cutAt
	f.cutAt = func(id string, at time.Time) uint64 {
		if id == "p2" && at.Before(benchStart.Add(later)) {
			return min(cutAt(id, at), 1)
		}
		return cutAt(id, at)
	}
	f.ledger.AcceptLoss("p2")
	f.SetMarks(f.ledger.Marks())
	greet(firstBranch.Then(fork.Start{Number: 2, Nonce: 22, After: 1}))
	f.runUntil(301 * time.Second)
	f.succeed(302 * time.Second)
	f.call("p0")
	f.runUntil(351 * time.Second)
	f.call("p1")
	f.runUntil(401 * time.Second)
	if r := f.newest(3); r.Revision > 1 && counts(r, "p2") {
		t.Errorf("a revision counts the log that was given up: %v", r.Producers)
	}
	if r := f.newest(20); r.Revision == 1 || !r.Complete {
		t.Errorf("after the loss, revision %d of an epoch lacks %v", r.Revision, r.Missing)
	}
	greet(firstBranch.Then(fork.Start{Number: 2, Nonce: 22, After: 1}))
	if f.runUntil(451 * time.Second); len(f.ledger.Marks()["p1"].Gaps) > 0 {
		t.Errorf("with p2 back, p1 is still owed %v", f.ledger.Marks()["p1"].Gaps)
	}
}

// p1 is away for a while, and p2 reports all the time.
func TestStoredVotesTakeRoomOnceAndOnlyWhileARankingIsPartial(t *testing.T) {
	const perEpoch, lastPartial = 40, 12
	f, random := newIdleFleet(t, 3), rand.New(rand.NewPCG(1, 2))
	f.config.Votes = f.ledger
	var times []time.Duration
	for i := range 30 * perEpoch {
		times = append(times, time.Duration(i)*10*time.Second/perEpoch)
	}
	f.reportAt("p2", times...)
	for i := range f.votes["p2"] {
		f.votes["p2"][i].Reporter = uint64(random.Uint32())
	}
	f.runUntil(15 * time.Second)
	f.hangUp("p1")
	f.runUntil((lastPartial+1)*10*time.Second + 5*time.Second)
	first := len(f.ledger.KeptVotes(f.epoch(1)))
	for n := range lastPartial {
		epoch := f.epoch(1) + int64(n)
		record, _ := f.ledger.LastStep(epoch)
		s, was := f.stored(epoch)["p2"], record.Producers[1]
		got := s.decode(codec(tally.NewReader(f.rules), "p2", nil, nil))
		want := f.votes["p2"][tally.Start(was.Cuts):was.Cut]
		if got == nil || !slices.EqualFunc(got.Sample.New, want, func(a, b tally.Vote) bool { return a.Seq == b.Seq && a.Reporter == b.Reporter }) {
			t.Errorf("epoch %d has not stored its %d votes", n+1, len(want))
		}
		if size := len(f.ledger.KeptVotes(epoch)); size > first {
			t.Errorf("epoch %d takes %d bytes for %d new votes, and the first %d for twice as many", n+1, size, perEpoch, first)
		}
	}
	f.call("p1")
	f.runUntil(251 * time.Second)
	for n := int64(1); n <= lastPartial; n++ {
		isNeeded := false
		for later := range int64(f.settings.Window) {
			isNeeded = isNeeded || f.ledger.IsPartial(f.epoch(0)+n+later)
		}
		if isKept := f.ledger.KeptVotes(f.epoch(0)+n) != nil; isKept != isNeeded || n == lastPartial && isKept {
			t.Errorf("the votes of epoch %d are needed: %t, and kept: %t", n, isNeeded, isKept)
		}
	}
}
