package operations

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
	"crest/internal/hub/fleetclock"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// The next operation asks the cloudlets only for the waiting words of the closed callers that its journal names.
func TestADrillAsksForTheWaitingWordsOfAClosedCaller(t *testing.T) {
	l, now := lt.Open(t, t.TempDir()), time.Now()
	origin := report.OriginID{Producer: "p1", Boot: 1, Counter: 1}
	plea := call.Call{Seq: 1, Origin: origin, Key: call.KeyOf(origin), Received: now, Reporter: "ana", Text: "trapped"}
	_, err := l.AddCalls(&call.Entry{At: now, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{plea}, Through: call.Mark{Seq: 1}}}}})
	register, failure := calls.Open(t.TempDir(), l)
	if err := errors.Join(err, failure, l.Adopt([]config.Enrolled{{ID: "p1"}, {ID: "p2"}})); err != nil {
		t.Fatal(err)
	}
	var following sync.WaitGroup
	following.Go(func() { _ = register.Follow(t.Context()) })
	t.Cleanup(func() { following.Wait(); _ = register.Close() })
	closing := call.Decision{ID: "C-p1-1", State: call.Closed, By: "ops"}
	if err := errors.Join(register.CatchUp(t.Context(), time.Minute), register.Decide(t.Context(), closing, now), register.CatchUp(t.Context(), time.Minute)); err != nil {
		t.Fatal(err)
	}
	s := &Service{Ledger: l, Calls: register, Clock: fleetclock.New(1, now, func() time.Duration { return time.Hour })}
	s.Silent = func(context.Context, []string) ([]string, error) { return nil, nil }
	forgetsHer := func(isDrill bool) error {
		left, err := s.callsToCarry(t.Context(), l.Operation(), operation.Request{Name: "next", Drill: isDrill})
		if err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(left.Journal(now), func(e *call.Entry) bool { return e.Carried != nil && len(e.Carried.Callers) > 0 }) {
			return errors.New("the next operation knows of no closed caller")
		}
		return nil
	}
	if err := forgetsHer(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "word-is-lost-as-a-drill-begins", forgetsHer(true))
}
