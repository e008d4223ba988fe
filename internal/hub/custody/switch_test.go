package custody

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/holding"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// Copies of a report from the first epoch are loaded after two switches. They lapse if it has surely counted, and count in any doubt.
func TestCopiesOfWhatAnEndedOperationHasCountedLapse(t *testing.T) {
	rank := func(l *ledger.Ledger, change func(*ledger.Entry)) error {
		e := lt.Next(l, lt.Epoch+2)
		change(&e)
		return l.Commit(e)
	}
	for name, c := range map[string]struct {
		saved, lapses int64
		then          func(*ledger.Ledger) error
	}{
		"counted": {0, 1, func(*ledger.Ledger) error { return nil }},
		"counted, and then away": {0, 1, func(l *ledger.Ledger) error {
			return rank(l, func(e *ledger.Entry) { e.Step.Producers, e.Ranking.Producers, e.Marks = nil, nil, nil })
		}},
		"saved after its last ranking": {1, 0, func(*ledger.Ledger) error { return nil }},
		"perhaps in a gap": {0, 0, func(l *ledger.Ledger) error {
			return rank(l, func(e *ledger.Entry) {
				e.Marks["p0"] = ledger.Mark{Log: 7, Cut: 20, Gaps: []ranking.Gap{{After: 1, Through: 2, Epoch: lt.Epoch}}}
			})
		}},
		"perhaps lost with a disk": {0, 0, func(l *ledger.Ledger) error {
			_, err := l.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "Ana", At: lt.During(lt.Epoch + 1)})
			return errors.Join(err, rank(l, func(*ledger.Entry) {}))
		}},
	} {
		dir := t.TempDir()
		l := lt.Open(t, dir)
		e := lt.Next(l, lt.Epoch, "Fire")
		e.Marks["p0"] = ledger.Mark{Log: 7, Cut: 10, LastStep: 1}
		err := errors.Join(l.Commit(e), c.then(l))
		for n := range int64(2) {
			next := operation.Operation{ID: operation.ID(lt.During(lt.Epoch + 20 + n).UnixMilli()), Name: fmt.Sprint("storm ", n), By: "Ana"}
			err = errors.Join(err, l.Begin(ledger.Beginning{Operation: next, Calls: []*call.Entry{{Carried: &call.Carried{}}}, CallsSeen: l.CallEntries()}), l.Close())
			l = lt.Open(t, dir)
		}
		held := report.Runs{{First: report.OriginID{Producer: "p0", Counter: 1}, Count: 1}}
		left, _ := New(l, time.Now).sift(holding.Answer{Held: held, Doubts: []holding.Doubt{{Copies: held, Epoch: lt.Epoch + c.saved, Hash: 77}}})
		if err != nil || left.Count() != uint64(1-c.lapses) {
			t.Errorf("%s: %v would count, %v", name, left, err)
		}
	}
}
