package custody

import (
	"testing"
	"time"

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
	left := held.Without(New(l, time.Now).lapsedOf([]holding.Doubt{
		{Copies: report.Runs{{First: nth(1), Count: 1}}, Epoch: ledgertest.Epoch, Hash: 78},
		{Copies: report.Runs{{First: nth(2), Count: 1}}, Epoch: ledgertest.Epoch, Hash: 77},
		{Copies: report.Runs{{First: nth(3), Count: 1}}, Epoch: ledgertest.Epoch + 1, Hash: 77},
	}))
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

func TestReportsThatCameHomeStopCountingWhenTheirFirstWindowEnds(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	d, window, all := New(l, time.Now), int64(l.FirstRules().Settings.Window), report.Runs{{First: nth(1), Count: 3}}
	s := situation{map[string]cloudlet{home: {present: true, asked: all}, "p1": {present: true, held: all}}, 100, 101, int(window)}
	settled := s.decide(nil)
	answer := &line{held: all, doubts: []holding.Doubt{
		{Copies: report.Runs{{First: nth(1), Count: 1}}, Epoch: 100},
		{Copies: report.Runs{{First: nth(2), Count: 1}}, Epoch: 100, Hash: 7}, // No ranking has counted it.
	}}
	for _, epoch := range []int64{100 + window, 100 + 2*window} {
		c := cloudlet{present: true, asked: all}
		c.held, c.faded = d.sift(home, answer, epoch)
		s.fleet[home], s.latest, s.open = c, epoch, epoch+1
		settled = s.decide(settled)
		for _, got := range settled {
			if fades := got.First == nth(1) && epoch == 100+window; got.Faded != fades || got.Faded && got.Count != 1 || got.BackIn != 101+window {
				t.Errorf("in epoch %d it is settled as %+v", epoch, got)
			}
		}
	}
	if got := inBranch([]rules.Carried{{Run: all[0]}}, &ranking.Ranking{Producers: []ranking.Producer{{ID: home}}}); !got[0].Faded {
		t.Error("a branch counts them")
	}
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
		if lapsed := d.lapsedOf(doubts); lapsed.Count() != revised || lapsed.Has(nth(1)) {
			t.Errorf("after %d revisions %v have lapsed", revised, lapsed)
		}
	}
}
