package ledger_test

import (
	"slices"
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

var carriedRun = report.Run{First: report.OriginID{Producer: "p1", Boot: 7, Counter: 1}, Count: 3}

func TestACloudletIsReturningUntilTheNextRankingCountsNoCopies(t *testing.T) {
	for _, reason := range []ranking.Reason{ranking.Unreachable, ranking.Late, ranking.Budget, ranking.DataLost} {
		t.Run(string(reason), func(t *testing.T) { checkReturning(t, reason) })
	}
}

func checkReturning(t *testing.T, reason ranking.Reason) {
	for home, want := range map[ledger.Home][]bool{
		ledger.HomeAway: {true, true}, ledger.HomeHasThem: {true, false}, ledger.HomeLacksThem: {false, false},
	} {
		l := ledgertest.Open(t, t.TempDir())
		rankWithout := func(epoch int64) {
			e := ledgertest.Next(l, epoch, "Fire")
			e.Ranking.Complete, e.Ranking.Missing = false, []ranking.Missing{{ID: "p1", Reason: reason}}
			ledgertest.Commit(t, l, e)
		}
		c := ledger.Custody{Run: carriedRun, Carrier: "p0", Home: ledger.HomeAway}
		must(0, l.SetCustody([]ledger.Custody{c}, ledgertest.During(ledgertest.Epoch)))
		rankWithout(ledgertest.Epoch)
		if c.Home = home; home == ledger.HomeHasThem {
			c.Carrier = ""
		}
		must(0, l.SetCustody([]ledger.Custody{c}, ledgertest.During(ledgertest.Epoch+2)))
		before := len(l.Returning()) > 0
		rankWithout(ledgertest.Epoch + 1)
		if got := []bool{before, len(l.Returning()) > 0}; !slices.Equal(got, want) {
			t.Errorf("a cloudlet that %s is held back: %v", home, got)
		}
	}
}

func TestACopyThatARankingDoesNotCountIsNotShown(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	must(0, l.SetCustody([]ledger.Custody{{Run: carriedRun, Carrier: "p0", Home: ledger.HomeAway}}, ledgertest.During(ledgertest.Epoch)))
	carried, copied := publishFires(t, l, ledgertest.Epoch, 1, 0, 20), fireText("p0", 5, 1)
	copied.Content.Origin.ID = carriedRun.First
	must(0, l.AddItems([]*ledger.Item{copied}))
	must(0, l.SetCustody([]ledger.Custody{{Run: carriedRun, Home: ledger.HomeHasThem}}, ledgertest.During(ledgertest.Epoch+1)))
	for r, want := range map[*ranking.Ranking]int{carried: 1, publishFires(t, l, ledgertest.Epoch+1, 1, 0, 20): 0} {
		if got := len(must(l.Membership().Of(r)).Texts(1)); got != want {
			t.Errorf("epoch %d shows %d copies", r.Epoch-ledgertest.Epoch, got)
		}
	}
}

func TestNoCompleteRevisionCountsCopiesBesideTheCloudletThatLostThem(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	for i, c := range []ledger.Custody{{Carrier: "p0", Home: ledger.HomeAway}, {Carrier: "p0", Home: ledger.HomeLacksThem, Moving: true}} {
		c.Run = carriedRun
		must(0, l.SetCustody([]ledger.Custody{c}, ledgertest.During(ledgertest.Epoch+int64(i))))
		ledgertest.Commit(t, l, ledgertest.Next(l, ledgertest.Epoch+int64(i), "Fire"))
	}
	if before, during := l.RulesFor(ledgertest.Epoch), l.RulesFor(ledgertest.Epoch+1); before.Moving.Count() != 3 || len(during.Carried) == 0 || during.Moving.Count() != 3 {
		t.Errorf("a revision would count %v, and then %v are on their way", before.Carried, during.Moving)
	}
	must(0, l.SetCustody([]ledger.Custody{{Run: carriedRun, Home: ledger.HomeHasThem}}, ledgertest.During(ledgertest.Epoch+2)))
	if moving := l.RulesFor(ledgertest.Epoch + 2).Moving; len(moving) > 0 {
		t.Errorf("%v are still on their way", moving)
	}
}

func TestRevisionsKeepCountingCopiesThatCameHomeLater(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	for i, c := range []ledger.Custody{
		{Carrier: "p0", Home: ledger.HomeAway}, {Carrier: "p0", Home: ledger.HomeLacksThem, Moving: true, BackIn: ledger.NotBack},
		{Home: ledger.HomeHasThem, BackIn: ledgertest.Epoch + 2},
		{Carrier: "p0", Home: ledger.HomeAway, BackIn: ledgertest.Epoch + 2}, {Home: ledger.HomeHasThem, BackIn: ledgertest.Epoch + 2},
	} {
		c.Run = carriedRun
		must(0, l.SetCustody([]ledger.Custody{c}, ledgertest.During(ledgertest.Epoch+int64(i))))
		ledgertest.Commit(t, l, ledgertest.Next(l, ledgertest.Epoch+int64(i), "Fire"))
	}
	for i := range int64(5) {
		if r, lacked := l.RulesFor(ledgertest.Epoch+i), i < 2; (len(r.Carried) > 0) != lacked || (len(r.Moving) > 0) != lacked {
			t.Errorf("a revision of epoch %d has %v carried and %v on their way", i, r.Carried, r.Moving)
		}
	}
}

func TestFadedReportsCountNowhereAndHoldNoCloudletBack(t *testing.T) {
	l, later := ledgertest.Open(t, t.TempDir()), carriedRun
	later.First.Counter = 9
	for i, home := range []ledger.Home{ledger.HomeHasThem, ledger.HomeAway, ledger.HomeHasThem} {
		epoch := ledgertest.Epoch + int64(i)
		must(0, l.SetCustody([]ledger.Custody{{Run: carriedRun, Home: home, Faded: true}, {Run: later, Home: home, Faded: true}}, ledgertest.During(epoch)))
		e := ledgertest.Next(l, epoch, "Fire")
		e.Ranking.Complete, e.Ranking.Missing = false, []ranking.Missing{{ID: "p1", Reason: ranking.Unreachable}}
		if ledgertest.Commit(t, l, e); len(l.Returning()) > 0 {
			t.Errorf("a cloudlet that %s is held back", home)
		}
	}
	faded, between := &report.Report{Origin: report.Origin{ID: later.First}}, &report.Report{Origin: report.Origin{ID: carriedRun.End()}}
	for i := range int64(3) {
		if r := l.RulesFor(ledgertest.Epoch + i); r.Counts("p1", faded) || r.Counts("p0", faded) || !r.Counts("p1", between) {
			t.Errorf("epoch %d follows %v", i, r.Carried)
		}
	}
}

func TestARevisionCountsCopiesOnTheirWayHomeOrIsPartial(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	for i, c := range []ledger.Custody{{Home: ledger.HomeAway}, {Home: ledger.HomeLacksThem, Moving: true}} {
		c.Run, c.Carrier = carriedRun, "p0"
		must(0, l.SetCustody([]ledger.Custody{c}, ledgertest.During(ledgertest.Epoch+int64(i))))
		ledgertest.Commit(t, l, ledgertest.Next(l, ledgertest.Epoch+int64(i), "Fire"))
	}
	if revised := l.RulesFor(ledgertest.Epoch); len(revised.Carried)+len(revised.Moving) == 0 {
		t.Error("the copies neither count nor are in transit")
	}
}
