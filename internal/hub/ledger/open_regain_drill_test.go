package ledger_test

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

// The index puts a row before the actors' by the sign NoDrill, which a switch gives to each real message that it carries into a drill.
func TestARealCallThatPartedHubsBringIntoADrillComesFirst(t *testing.T) {
	lacksTheSign := func(signs plight.Signs) error {
		s := &sides{t: t, dirs: [2]string{t.TempDir(), t.TempDir()}, epoch: lt.Epoch}
		s.open(lostSide)
		s.open(keptSide)
		defer func() { s.ledgers[lostSide].Close(); s.ledgers[keptSide].Close() }()
		s.rank(lostSide, keptSide)
		origin := report.OriginID{Producer: "p0", Boot: 1, Counter: 1}
		plea := call.Call{Key: call.KeyOf(origin), Origin: origin, Seq: 1, Text: "help", Received: lt.During(s.epoch), Plight: plight.Plight{Signs: signs}}
		must(s.on(lostSide).AddCalls(&call.Entry{At: plea.Received, Deliveries: []call.Delivery{{Producer: "p0", Batch: call.Batch{Calls: []call.Call{plea}}}}}))
		s.begin(true, keptSide)
		drill := s.on(keptSide)
		must(drill.Regain(s.ledgers[lostSide]))
		var held []*call.Quote
		for n := range drill.CallEntries() {
			held = append(held, must(drill.CallEntry(n+1)).Messages()...)
		}
		if len(held) != 1 {
			t.Fatalf("the drill has %d messages", len(held))
		}
		if held[0].Plight.Signs&plight.NoDrill == 0 {
			return errors.New("the plea waits among the actors'")
		}
		return nil
	}
	orFail(t, lacksTheSign(plight.NoDrill))
	knownbug.Always(t, "regained-call-waits-among-actors", lacksTheSign(0))
}
