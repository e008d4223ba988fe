package ledger_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/fork"
	"crest/internal/model/ranking"
)

func TestAnAcceptedLossKeepsItsGapsThroughARestart(t *testing.T) {
	dir, gaps := t.TempDir(), []ranking.Gap{{After: 3, Through: 9, Epoch: 7}}
	hubLedger := lt.Open(t, dir)
	e := lt.Next(hubLedger, 10, "a")
	e.Marks = map[string]ledger.Mark{"p1": {Log: 5, Cut: 20, Hash: 1, Forfeit: true, Gaps: gaps}}
	lt.Commit(t, hubLedger, e)
	for range 2 {
		must(hubLedger.AcceptLoss(ledger.Loss{Cloudlet: "p1", By: "ops"}))
	}
	hubLedger.Close()
	hubLedger = lt.Open(t, dir)
	if diff := cmp.Diff(ledger.Mark{Log: 5, Gaps: gaps, Accepted: true}, hubLedger.Marks()["p1"]); diff != "" || len(hubLedger.Losses()) != 1 {
		t.Errorf("after %d losses: %s", len(hubLedger.Losses()), diff)
	}
}

func TestAnAcceptanceThatComesAgainSparesACloudletThatCountsAgain(t *testing.T) {
	hubLedger, loss := lt.Open(t, t.TempDir()), ledger.Loss{Cloudlet: "p0", By: "ops"}
	lt.Commit(t, hubLedger, lt.Next(hubLedger, 10))
	must(hubLedger.AcceptLoss(loss))
	lt.Commit(t, hubLedger, lt.Next(hubLedger, 11))
	healthy := hubLedger.Marks()["p0"]
	must(hubLedger.AcceptLoss(loss))
	if diff := cmp.Diff(healthy, hubLedger.Marks()["p0"]); diff != "" || len(hubLedger.Losses()) != 1 {
		t.Errorf("after %d losses: %s", len(hubLedger.Losses()), diff)
	}
	healthy.Refused = fork.Branch{Log: 8}
	must(0, hubLedger.SaveMarks(map[string]ledger.Mark{"p0": healthy}))
	if must(hubLedger.AcceptLoss(loss)); !hubLedger.Marks()["p0"].Accepted || len(hubLedger.Losses()) != 2 {
		t.Errorf("a second loss leaves %+v", hubLedger.Marks()["p0"])
	}
}

func TestAnAcceptanceThatComesAgainSparesACloudletThatIsOnlyAway(t *testing.T) {
	for name, c := range map[string]struct {
		reason  ranking.Reason
		follows *int
		losses  int
	}{
		"held up":            {ranking.Unreachable, nil, 1},
		"ahead of a new one": {ranking.Unreachable, new(1), 2},
		"of a new one":       {ranking.DataLost, nil, 2},
	} {
		hubLedger, loss := lt.Open(t, t.TempDir()), ledger.Loss{Cloudlet: "p0", By: "ops"}
		lt.Commit(t, hubLedger, lt.Next(hubLedger, 10))
		must(hubLedger.AcceptLoss(loss))
		lt.Commit(t, hubLedger, lt.Next(hubLedger, 11))
		away := lt.Partial(lt.Next(hubLedger, 12), 1)
		away.Ranking.Missing[0].ID, away.Ranking.Missing[0].Reason = "p0", c.reason
		away.Ranking.Producers, away.Step.Producers, away.Marks = nil, nil, nil
		lt.Commit(t, hubLedger, away)
		loss.Follows = c.follows
		if must(hubLedger.AcceptLoss(loss)); len(hubLedger.Losses()) != c.losses || hubLedger.Marks()["p0"].Accepted != (c.losses == 2) {
			t.Errorf("%s: after %d losses, the mark is %+v", name, len(hubLedger.Losses()), hubLedger.Marks()["p0"])
		}
	}
}

func TestALossWithoutGapsStaysAcceptedThroughARestart(t *testing.T) {
	dir := t.TempDir()
	hubLedger := lt.Open(t, dir)
	lt.Commit(t, hubLedger, lt.Next(hubLedger, 10, "a"))
	must(hubLedger.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "ops"}))
	hubLedger.Close()
	if mark := lt.Open(t, dir).Marks()["p0"]; !mark.Accepted {
		t.Errorf("the next leader finds the mark %+v", mark)
	}
}

func TestMarksThatAreSavedBetweenStepsOutlastARestart(t *testing.T) {
	dir := t.TempDir()
	hubLedger := lt.Open(t, dir)
	lt.Commit(t, hubLedger, lt.Next(hubLedger, 10, "a"))
	want := map[string]ledger.Mark{"p0": hubLedger.Marks()["p0"], "p1": {Log: 5, Forfeit: true}}
	if err := hubLedger.SaveMarks(map[string]ledger.Mark{"p1": want["p1"]}); err != nil {
		t.Fatal(err)
	}
	hubLedger.Close()
	if diff := cmp.Diff(want, lt.Open(t, dir).Marks()); diff != "" {
		t.Error(diff)
	}
}

func TestNewsOfARefusedLogEndsNeitherAForfeitNorAnAcceptance(t *testing.T) {
	hubLedger := lt.Open(t, t.TempDir())
	news := map[string]ledger.Mark{"p1": {Log: 5, Refused: fork.Branch{Log: 6}}}
	must(0, hubLedger.SaveMarks(map[string]ledger.Mark{"p1": {Log: 5, Forfeit: true}}))
	if must(0, hubLedger.SaveMarks(news)); !hubLedger.Marks()["p1"].Forfeit || hubLedger.Marks()["p1"].Refused.Log != 6 {
		t.Errorf("the mark is %+v", hubLedger.Marks()["p1"])
	}
	must(hubLedger.AcceptLoss(ledger.Loss{Cloudlet: "p1", By: "ops"}))
	if must(0, hubLedger.SaveMarks(news)); !hubLedger.Marks()["p1"].Accepted {
		t.Errorf("after the acceptance, the mark is %+v", hubLedger.Marks()["p1"])
	}
}

// The releases of format 6 recorded such an acceptance, so a hub that replays their log must record it too.
func TestAnAcceptanceThatCameAgainUnderFormat6KeepsItsVerdict(t *testing.T) {
	p := newPair(t, t.TempDir(), t.TempDir())
	for i, want := range []int{1, 2, 2} {
		p.format6 = i < 2
		lt.Commit(t, p.leader, lt.Next(p.leader, int64(10+i)))
		must(p.leader.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "ops"}))
		if got := len(p.follower.Losses()); got != want {
			t.Errorf("after acceptance %d the ledger has %d, not %d", i+1, got, want)
		}
	}
}

func TestAnAcceptanceThatWasHeldUpAcceptsNoSecondLoss(t *testing.T) {
	hubLedger, loss := lt.Open(t, t.TempDir()), ledger.Loss{Cloudlet: "p0", By: "ops", Follows: new(0)}
	lt.Commit(t, hubLedger, lt.Next(hubLedger, 10))
	must(hubLedger.AcceptLoss(loss))
	must(hubLedger.AcceptLoss(loss))
	lt.Commit(t, hubLedger, lt.Next(hubLedger, 11))
	lostAgain := hubLedger.Marks()["p0"]
	lostAgain.Refused = fork.Branch{Log: 8}
	must(0, hubLedger.SaveMarks(map[string]ledger.Mark{"p0": lostAgain}))
	if _, err := hubLedger.AcceptLoss(loss); err == nil || hubLedger.Marks()["p0"].Accepted {
		t.Fatalf("the first request accepts the second loss: %v", err)
	}
	loss.Follows = new(1)
	if must(hubLedger.AcceptLoss(loss)); !hubLedger.Marks()["p0"].Accepted {
		t.Fatal("a new request does not")
	}
}

func TestALossIsOnlySinceItsCloudletsEarlierSteps(t *testing.T) {
	hubLedger := lt.Open(t, t.TempDir())
	lt.Commit(t, hubLedger, lt.Next(hubLedger, 10))
	last := must(hubLedger.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "ops", Follows: new(0)})).Step
	lt.Commit(t, hubLedger, lt.Next(hubLedger, 11))
	if before, after, other := hubLedger.LostSince("p0", last), hubLedger.LostSince("p0", last+1), hubLedger.LostSince("p1", last); !before || after || other {
		t.Errorf("lost since the step before: %t, since the step after: %t, at another cloudlet: %t", before, after, other)
	}
}
