package ledger_test

import (
	"errors"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

func TestASecondLearnComesOnlyBetweenTheFirstAndTheRankingAndRetiresNothingAgain(t *testing.T) {
	const epoch = 11
	l := lt.Open(t, t.TempDir())
	learn := func(second bool) error {
		e := lt.Next(l, epoch)
		e.Step.Type, e.Step.Revision, e.Step.Second, e.Ranking = ranking.Learn, 0, second, ranking.Ranking{}
		e.State.Epoch, e.State.Learned, e.State.Catalog.Retired = epoch-1, epoch, []catalog.Record{{ID: 2, Into: 1}}
		return l.Commit(e)
	}
	if err := learn(true); !errors.Is(err, ledger.ErrStale) {
		t.Errorf("before the first: %v", err)
	}
	if err := errors.Join(learn(false), learn(true)); err != nil {
		t.Fatal(err)
	}
	if _, state, _ := l.Head(); state.Catalog.Register.Len() != 1 {
		t.Errorf("the register has %d records", state.Catalog.Register.Len())
	}
	lt.Commit(t, l, lt.Next(l, epoch))
	if err := learn(true); !errors.Is(err, ledger.ErrStale) {
		t.Errorf("after the ranking: %v", err)
	}
}
