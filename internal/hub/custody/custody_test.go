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
