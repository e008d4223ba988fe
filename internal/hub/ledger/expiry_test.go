package ledger_test

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

// A hub that freezes after reading its clock submits its copy after another has refused the retry.
func TestARulingThatWasRefusedAsExpiredIsNeverRecorded(t *testing.T) {
	l, at := lt.Open(t, t.TempDir()), lt.During(11)
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	_, _, err := l.RuleIf(rename("held up"), "k", at.Add(time.Second), ledger.Conditions{Expires: at})
	wantError(t, err, "was not recorded")
	var wrong error
	if _, _, err := l.RuleIf(rename("held up"), "k", at, ledger.Conditions{Expires: at}); err == nil {
		wrong = errors.New("it was recorded after all")
	}
	knownbug.Always(t, "expired-ruling-recorded", wrong)
}
