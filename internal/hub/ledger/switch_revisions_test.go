package ledger_test

import (
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/operation"
)

func TestAnEpochThatIsRankedAgainAfterASwitchGetsANewRevision(t *testing.T) {
	next := operation.Operation{ID: operation.ID(lt.During(lt.Epoch + 2).UnixMilli()), Name: "storm", By: "Ana"}
	for isOfThisRelease, calls := range map[bool][]*call.Entry{true: {{Carried: &call.Carried{}}}, false: nil} {
		dir := t.TempDir()
		l := lt.Open(t, dir)
		lt.Commit(t, l, lt.Partial(lt.Next(l, lt.Epoch, "Pelican Bridge"), 1))
		orFail(t, l.Begin(ledger.Beginning{Operation: next, Calls: calls}))
		orFail(t, l.Close())
		l = lt.Open(t, dir)
		if least := l.LeastRevision(lt.Epoch); least == 1 {
			t.Errorf("after a switch by this release (%t), the epoch's next ranking is revision %d", isOfThisRelease, least)
		}
		if least := l.LeastRevision(lt.Epoch + 1); least != 1 {
			t.Errorf("an epoch that was never ranked begins at revision %d", least)
		}
		// The log may hold such a step of the release that made the switch.
		if err := l.Commit(lt.Next(l, lt.Epoch, "Pelican Bridge")); (err != nil) != isOfThisRelease {
			t.Errorf("after a switch by this release (%t), another revision 1 gets %v", isOfThisRelease, err)
		}
	}
}
