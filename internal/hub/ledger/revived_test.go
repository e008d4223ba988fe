package ledger_test

import (
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

func TestAWithdrawnItemShowsAgainFromTheCutAtWhichItCountsAgain(t *testing.T) {
	dir := t.TempDir()
	l := ledgertest.Open(t, dir)
	var rankings []*ranking.Ranking
	for i := range 5 {
		rankings = append(rankings, publishFires(t, l, ledgertest.Epoch+int64(i), 1, 0, uint64(i+1)))
	}
	first, again := fireText("p0", 1, 1), fireText("p0", 1, 1)
	first.CountsAt, again.CountsAt = 1, 4
	for _, item := range []*ledger.Item{first, again, {Cloudlet: "p0", Report: photo.Report{Seq: 1}, WithdrawnAt: 2}} {
		must(0, l.AddItems([]*ledger.Item{item}))
	}
	for range 2 {
		for i, want := range []int{1, 0, 0, 1, 1} {
			if got := must(l.Membership().Of(rankings[i])).Texts(1); len(got) != want {
				t.Errorf("at cut %d there are %d texts, want %d", i+1, len(got), want)
			}
		}
		l.Close()
		l = ledgertest.Open(t, dir)
	}
}
