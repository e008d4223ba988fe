package ledger_test

import (
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/operation"
)

func TestAHeldCallOutlastsADrillOnlyIfItsSenderIsKnownToBeReal(t *testing.T) {
	dir := t.TempDir()
	l := lt.Open(t, dir)
	orFail(t, l.MarkDrill(lt.During(lt.Epoch)))
	l = switched(t, l, dir, ledger.Beginning{Operation: storm, RealCallers: []uint64{call.SenderKey("ana")}})
	orFail(t, l.Fetch(operation.Fetch{Sender: call.SenderKey("ben")}, storm.ID.Time()))
	for sender, want := range map[string]int{"ana": 1, "ben": 1, "actor": 0} {
		e := saying("held plea", storm.ID.Time().Add(-time.Minute))
		held := &e.Deliveries[0].Calls[0]
		held.Seq, held.Reporter, held.HeldInADrill = 0, sender, true
		n, err := l.AddCalls(e)
		orFail(t, err)
		if entry, err := l.CallEntry(n); err != nil || len(entry.Deliveries[0].Calls) != want {
			t.Errorf("of %s's call, the journal has %+v, %v", sender, entry, err)
		}
	}
}
