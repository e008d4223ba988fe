package operation

import (
	"testing"
	"time"

	"crest/internal/model/call"
)

func TestWhichCallsAnEndedOperationHadGot(t *testing.T) {
	began := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	order, before := Order{Handovers: map[ID]Handover{ID(began.UnixMilli()): {Sent: 5, Done: []uint64{7}}}}, began.Add(-time.Minute)
	for name, c := range map[string]struct {
		call.Call
		had bool
	}{
		"sent": {call.Call{Seq: 5, Received: before}, true}, "sent ahead": {call.Call{Seq: 7, Received: before}, true},
		"unsent": {call.Call{Seq: 6, Received: before}, false}, "held": {call.Call{Received: before}, false},
		"of a later disk": {call.Call{Seq: 5, Received: began}, false}, "a word that the cursor may have passed": {call.Call{Seq: 5, Received: before, Says: call.FollowUp}, false},
	} {
		if order.HadSent(&c.Call) != c.had {
			t.Errorf("%s: %t", name, !c.had)
		}
	}
}
