package custody

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/holding"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// The first epoch has counted p0's reports up to 10. A gap in a later epoch has none of those.
func TestCopiesOfCountedReportsLapseThoughTheirCloudletWasOwedARevision(t *testing.T) {
	countAgain := func(gaps ...ranking.Gap) error {
		dir := t.TempDir()
		l := lt.Open(t, dir)
		first := lt.Next(l, lt.Epoch, "Fire")
		first.Marks["p0"] = ledger.Mark{Log: 7, Cut: 10, LastStep: 1}
		err := l.Commit(first)
		last := lt.Next(l, lt.Epoch+9)
		last.Marks["p0"] = ledger.Mark{Log: 7, Cut: 20, Gaps: gaps}
		next := operation.Operation{ID: operation.ID(lt.During(lt.Epoch + 20).UnixMilli()), Name: "storm", By: "Ana"}
		if err = errors.Join(err, l.Commit(last), l.Begin(ledger.Beginning{Operation: next, Calls: []*call.Entry{{Carried: &call.Carried{}}}}), l.Close()); err != nil {
			t.Fatal(err)
		}
		held := report.Runs{{First: report.OriginID{Producer: "p0", Counter: 1}, Count: 1}}
		if left, _ := New(lt.Open(t, dir), time.Now).sift(holding.Answer{Held: held, Doubts: []holding.Doubt{{Copies: held, Epoch: lt.Epoch, Hash: 77}}}); left.Count() > 0 {
			return errors.New("a copy of a counted report counts again")
		}
		return nil
	}
	if err := countAgain(); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "bundle-counts-ended-reports-again", countAgain(ranking.Gap{After: 10, Through: 12, Epoch: lt.Epoch + 2}))
}
