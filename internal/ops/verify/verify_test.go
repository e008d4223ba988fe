package verify

import (
	"errors"
	"strings"
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/ops/central"
	"crest/internal/step"
)

func TestStepsOfAnotherVersionAreNamedAndSkipped(t *testing.T) {
	for _, c := range []struct {
		name          string
		older, wanted int
		said          string
	}{
		{"never upgraded", 0, 0, ""},
		{"upgraded", 3, 4, "skipped steps 1 to 4: another version of crest made the first 3"},
		{"not run since the upgrade", 6, 6, "skipped steps 1 to 6: another version of crest made the first 6"},
	} {
		t.Run(c.name, func(t *testing.T) {
			book := ledgertest.Open(t, t.TempDir())
			for i := range 6 {
				e := ledgertest.Next(book, ledgertest.Epoch+int64(i))
				if i >= c.older {
					e.State.Version, e.State.VersionFrom = step.Version, ledgertest.Epoch+int64(c.older)
				}
				ledgertest.Commit(t, book, e)
			}
			steps, err := book.Steps()
			if err != nil {
				t.Fatal(err)
			}
			var out strings.Builder
			a := &audit{book: book, steps: steps, fold: central.NewFold(nil, nil), out: &out}
			if done, err := a.skipOtherVersions(); done != c.wanted || err != nil || !strings.HasPrefix(out.String(), c.said) {
				t.Errorf("it skipped %d steps (%v) and said %q, want %d and %q", done, err, &out, c.wanted, c.said)
			}
		})
	}
}

// The step that read the replaced log passes. The next, which does not count that cloudlet, differs.
func TestALossIsNotTakenForAWrongRanking(t *testing.T) {
	for reason, excused := range map[ranking.Reason]bool{ranking.DataLost: true, ranking.Unreachable: false} {
		book := ledgertest.Open(t, t.TempDir())
		counting := ledgertest.Next(book, ledgertest.Epoch)
		ledgertest.Commit(t, book, counting)
		id := counting.Step.Producers[0].ID
		lacking := ledgertest.Next(book, ledgertest.Epoch+1)
		missing := []ranking.Missing{{ID: id, Reason: reason}}
		lacking.Step.Producers, lacking.Ranking.Producers = lacking.Step.Producers[1:], lacking.Ranking.Producers[1:]
		lacking.Step.Missing, lacking.Ranking.Missing, lacking.Ranking.Complete = missing, missing, false
		lacking.State.Version = step.Version
		ledgertest.Commit(t, book, lacking)
		steps, err := book.Steps()
		if err != nil {
			t.Fatal(err)
		}

		var out strings.Builder
		a := &audit{book: book, steps: steps, fold: central.NewFold(nil, nil), out: &out}
		err = a.run(t.Context(), func(record *ranking.Step) error {
			if record.Index == lacking.Step.Index {
				return errors.New("the rankings differ")
			}
			return nil
		})
		if (err == nil) != excused || strings.Contains(out.String(), id+" has lost reports") != excused {
			t.Errorf("with %s missing as %s, verify ends with %v and says %q", id, reason, err, &out)
		}
	}
}

// The step before the loss passes, as it does if the lost reports were a clone's. The next differs.
func TestALossExcusesNothingOnceTheFoldAgreesWithACheckpoint(t *testing.T) {
	for _, agrees := range []bool{true, false} {
		book := ledgertest.Open(t, t.TempDir())
		first := ledgertest.Next(book, ledgertest.Epoch)
		first.State.Version = step.Version
		ledgertest.Commit(t, book, first)
		if _, err := book.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "an operator"}); err != nil {
			t.Fatal(err)
		}
		second := ledgertest.Next(book, ledgertest.Epoch+1)
		second.State.Version = step.Version
		ledgertest.Commit(t, book, second)
		steps, err := book.Steps()
		if err != nil {
			t.Fatal(err)
		}

		var out strings.Builder
		a := &audit{book: book, steps: steps, fold: central.NewFold(nil, nil), out: &out}
		err = a.run(t.Context(), func(record *ranking.Step) error {
			if record.Index == second.Step.Index {
				return errors.New("the rankings differ")
			}
			if agrees {
				a.fold.Resume(first.State)
			}
			return nil
		})
		if (err != nil) != agrees {
			t.Errorf("where the fold agrees with the checkpoint: %t, verify ends with %v and says %q", agrees, err, &out)
		}
	}
}
