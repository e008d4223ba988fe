package ledger_test

import (
	"testing"

	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

func TestAStepKeepsItsDoubtsAndAnEarlierReleasesSparesNothing(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	old := publishFires(t, l, ledgertest.Epoch, 1, 0, 10)
	e := ledgertest.Next(l, ledgertest.Epoch+1, "Fire")
	e.Step.Producers[0].Hash, e.Step.Producers[0].Doubts = 1, ranking.Doubts{Seqs: []uint64{4}, Through: 7}
	ledgertest.Commit(t, l, e)
	if d := must(l.Membership().Of(old)).Doubts("p0"); d.Spare(3, 9) {
		t.Errorf("a step without a hash has %+v", d)
	}
	if d := must(l.Membership().Of(l.Latest())).Doubts("p0"); !d.Spare(3, 7) || d.Spare(3, 6) || d.Spare(4, 7) {
		t.Errorf("the step has %+v", d)
	}
}
