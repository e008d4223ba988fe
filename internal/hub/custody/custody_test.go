package custody

import (
	"math"
	"slices"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/holding"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestOnlyARankingOfTheVeryCutMakesCopiesInDoubtLapse(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	e := ledgertest.Next(l, ledgertest.Epoch, "Fire")
	e.Step.Producers[0].Hash = 77
	ledgertest.Commit(t, l, e)
	held := report.Runs{{First: nth(1), Count: 3}}
	left, _ := New(l, time.Now).sift(holding.Answer{Held: held, Doubts: []holding.Doubt{
		{Copies: report.Runs{{First: nth(1), Count: 1}}, Epoch: ledgertest.Epoch, Hash: 78},
		{Copies: report.Runs{{First: nth(2), Count: 1}}, Epoch: ledgertest.Epoch, Hash: 77},
		{Copies: report.Runs{{First: nth(3), Count: 1}}, Epoch: ledgertest.Epoch + 1, Hash: 77},
	}})
	if left.Count() != 2 || left.Has(nth(2)) {
		t.Errorf("%v would count", left)
	}
}

func TestABranchCountsCopiesOnlyWhileItLacksTheirCloudlet(t *testing.T) {
	carried := []rules.Carried{{Run: report.Run{First: nth(1), Count: 3}, CountedBy: "p1"}}
	for producer, want := range map[string]string{home: "", "p1": "p1"} {
		if got := inBranch(carried, &ranking.Ranking{Producers: []ranking.Producer{{ID: producer}}}); got[0].Carrier != want {
			t.Errorf("beside %s it is settled as %+v", producer, got)
		}
	}
}

// Three reports of epoch 100 are imported at their own cloudlet in epoch 102. No carrier ever had them.
func TestReportsThatCameHomeFadeWithTheirFirstWindow(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	d, window, all := New(l, time.Now), int64(l.FirstRules().Settings.Window), report.Runs{{First: nth(1), Count: 3}}
	one := func(n int) report.Runs { return report.Runs{{First: nth(n), Count: 1}} }
	c := cloudlet{present: true, asked: all}
	c.held, c.returned = d.sift(holding.Answer{Held: all, Returns: []holding.Return{
		{Doubt: holding.Doubt{Copies: one(1), Epoch: 100}, SavedIn: 102},
		{Doubt: holding.Doubt{Copies: one(2), Epoch: 100, Hash: 7}, SavedIn: 102}, // No ranking has counted it.
		{Doubt: holding.Doubt{Copies: one(3)}, SavedIn: 102},
	}})
	var settled []ledger.Custody
	for open := int64(102); open < 100+2*window; open++ {
		settled = situation{map[string]cloudlet{home: c}, open - 1, open, int(window)}.decide(settled)
		var want []rules.Carried
		switch {
		case open < 100+window:
			want = []rules.Carried{{Run: one(1)[0], CountedBy: home, Aged: 2}}
		case open < 102+window:
			want = []rules.Carried{{Run: one(1)[0]}}
		}
		if got := rulesAfter(t, l, settled); !slices.Equal(got, want) {
			t.Errorf("in epoch %d the rules have %+v, want %+v", open, got, want)
		}
		if got := rulesAfter(t, l, inBranch(want, &ranking.Ranking{Producers: []ranking.Producer{{ID: home}}})); !slices.Equal(got, want) {
			t.Errorf("in epoch %d a branch has %+v, want %+v", open, got, want)
		}
	}
}

func rulesAfter(t *testing.T, l *ledger.Ledger, settled []ledger.Custody) []rules.Carried {
	if err := l.SetCustody(settled, time.Now()); err != nil {
		t.Fatal(err)
	}
	return l.RulesFor(math.MaxInt32).Carried
}

func TestALaterEpochMakesCopiesLapseIfItGaveThemHalfTheirValue(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	d, half := New(l, time.Now), int64(l.FirstRules().Settings.Window/2)
	doubts := []holding.Doubt{
		{Copies: report.Runs{{First: nth(1), Count: 1}}, Epoch: ledgertest.Epoch - half - 1, Hash: 77},
		{Copies: report.Runs{{First: nth(2), Count: 1}}, Epoch: ledgertest.Epoch - half, Hash: 77},
	}
	for revised := range uint64(2) {
		e := ledgertest.Next(l, ledgertest.Epoch, "Fire")
		if e.Step.Producers[0].Hash = 76 + revised; revised == 0 {
			e.Ranking.Complete, e.Ranking.Missing = false, []ranking.Missing{{ID: "p1", Reason: ranking.Unreachable}}
		}
		ledgertest.Commit(t, l, e)
		d.survey(l.Latest(), nil)
		if lapsed := d.countedOf(doubts[0]).Union(d.countedOf(doubts[1])); lapsed.Count() != revised || lapsed.Has(nth(1)) {
			t.Errorf("after %d revisions %v have lapsed", revised, lapsed)
		}
	}
}
