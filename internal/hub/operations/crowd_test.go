package operations

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"crest/internal/hub/calls"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/report"
)

func TestACrowdsReceiptsOutlastASwitch(t *testing.T) {
	l, now := lt.Open(t, t.TempDir()), lt.During(lt.Epoch)
	counted, own := report.OriginID{Producer: "p1", Boot: 1, Counter: 1}, report.OriginID{Producer: "p1", Boot: 1, Counter: 2}
	c := call.Call{Seq: 2, Origin: own, Key: call.KeyOf(own), Received: now, Reporter: "ana", Text: "trapped", More: 1, Nameless: []report.OriginID{counted}}
	_, err := l.AddCalls(&call.Entry{At: now, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{c}, Through: call.Mark{Seq: 2}}}}})
	register, failure := calls.Open(t.TempDir(), l)
	if err := errors.Join(err, failure, l.Adopt([]config.Enrolled{{ID: "p1"}})); err != nil {
		t.Fatal(err)
	}
	var following sync.WaitGroup
	following.Go(func() { _ = register.Follow(t.Context()) })
	t.Cleanup(func() { following.Wait(); _ = register.Close() })
	left, err := register.Unfinished(t.Context(), calls.Choice{})
	for errors.Is(err, calls.ErrBehind) {
		left, err = register.Unfinished(t.Context(), calls.Choice{})
	}
	h := (&Service{Ledger: l}).handovers(left, now)["p1"]
	if err != nil || !slices.ContainsFunc(h.Unfetched, func(s call.Stub) bool { return s.Origin == counted }) {
		t.Fatalf("the call that travelled as a count stays behind: %+v, %v", h, err)
	}
}
