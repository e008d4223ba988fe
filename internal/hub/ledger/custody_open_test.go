package ledger_test

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
)

func TestARevisionCountsCopiesOnTheirWayHomeOrIsPartial(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	for i, c := range []ledger.Custody{{Home: ledger.HomeAway}, {Home: ledger.HomeLacksThem, Moving: true}} {
		c.Run, c.Carrier = carriedRun, "p0"
		must(0, l.SetCustody([]ledger.Custody{c}, ledgertest.During(ledgertest.Epoch+int64(i))))
		ledgertest.Commit(t, l, ledgertest.Next(l, ledgertest.Epoch+int64(i), "Fire"))
	}
	var wrong error
	if revised := l.RulesFor(ledgertest.Epoch); len(revised.Carried)+len(revised.Moving) == 0 {
		wrong = errors.New("the copies neither count nor are in transit")
	}
	knownbug.Always(t, "complete-revision-lacks-copies-in-transit", wrong)
}
