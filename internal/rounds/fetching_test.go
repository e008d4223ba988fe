package rounds

import (
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/step"
)

// fetchingLedger has the rankings of the first epochs, but not the snapshots beside them.
type fetchingLedger struct {
	Ledger
	before int64
}

func (l fetchingLedger) Around(epoch int64) (step.Around, error) {
	if epoch < l.before {
		return step.Around{}, ranking.ErrFetching
	}
	return l.Ledger.Around(epoch)
}

func TestAnOwedStretchWaitsForHistoryThatIsBeingFetched(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.runUntil(11 * time.Second)
	f.hangUp("p1")
	f.reportAt("p1", 25*time.Second)
	f.runUntil(201 * time.Second)
	f.config.Ledger = fetchingLedger{f.ledger, f.epoch(5)}
	f.call("p1")
	if f.runUntil(301 * time.Second); len(f.ledger.Marks()["p1"].Gaps) == 0 || !f.newest(29).Complete {
		t.Fatalf("meanwhile %v is owed, and the revisions have %v producers and missing", f.ledger.Marks()["p1"].Gaps, f.sizes(2))
	}
	f.config.Ledger = f.ledger
	if f.runUntil(401 * time.Second); len(f.ledger.Marks()["p1"].Gaps) > 0 || !counts(f.newest(2), "p1") {
		t.Errorf("then %v is owed", f.ledger.Marks()["p1"].Gaps)
	}
}
