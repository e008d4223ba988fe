package ledger_test

import (
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

// A hub that freezes after reading its clock submits its copy after another has refused the retry.
func TestARulingThatWasRefusedAsExpiredIsNeverRecorded(t *testing.T) {
	dir, at := t.TempDir(), lt.During(11)
	l := lt.Open(t, dir)
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	for _, received := range []time.Time{at.Add(time.Second), at, at} {
		_, _, err := l.RuleIf(rename("held up"), "k", received, ledger.Conditions{Expires: at})
		wantError(t, err, "was not recorded")
		l.Close()
		l = lt.Open(t, dir)
	}
	if newest, _ := l.NewestRules(); len(newest.Rulings) > 0 {
		t.Errorf("the rulings are %+v", newest.Rulings)
	}
}
