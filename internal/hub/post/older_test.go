package post

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func TestEveryOlderCallIsShownAndNoneThatMayBeClosedBuriesAnother(t *testing.T) {
	log, err := store.Open(t.TempDir(), store.WithProducer("p1"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for n := range 5 {
		_, _, failure := log.Save(t.Context(), &report.Report{Reporter: fmt.Sprint("phone", n), Text: fmt.Sprintf("We are trapped at %d Elm Street", n+10)}, nil)
		err = errors.Join(err, failure)
	}
	var older olderCalls
	known := rules.Default()
	for _, through := range []uint64{2, 2, 4} {
		of := alarm.Options{Producer: "p1", Log: log, Uplink: ownUplink, Rules: func() *rules.Rules { return known }, Scheme: func() *tally.Scheme { return nil }}
		err = errors.Join(err, older.readOn(t.Context(), of, through))
	}
	all := older.all()
	if err != nil || len(all) != 4 {
		t.Fatalf("it has %d calls, after %v", len(all), err)
	}
	journal, err := ledger.Open(t.TempDir(), known)
	if err != nil {
		t.Fatal(err)
	}
	register, err := calls.Open(t.TempDir(), journal)
	if err != nil {
		t.Fatal(err)
	}
	var following sync.WaitGroup
	following.Go(func() { _ = register.Follow(t.Context()) })
	t.Cleanup(func() { following.Wait(); _ = errors.Join(register.Close(), journal.Close()) })
	expectOpen := func(want ...uint64) {
		t.Helper()
		caughtUp := register.CatchUp(t.Context(), time.Minute)
		rows, _, err := register.Page(calls.Query{States: []call.State{call.Open}, Order: calls.Oldest, Limit: 9})
		var shown []uint64
		for _, row := range rows {
			shown = append(shown, row.Seq)
		}
		if err = errors.Join(caughtUp, err); err != nil || !slices.Equal(shown, want) {
			t.Fatalf("it shows %v in place of %v, after %v", shown, want, err)
		}
	}
	for shown := 0; shown < len(all); {
		shown = older.showAt(t.Context(), register, shown, func(_ string, seq uint64) bool { return seq <= 3 }, time.Now())
	}
	today := call.Call{Seq: 9, Key: 9, Reporter: "today", Text: "Help", Received: time.Now()}
	err = register.Hold([]*call.Quote{call.QuoteOf("p1", today)}, time.Now())
	expectOpen(4, 9, 1, 2, 3)

	heard := call.Decision{By: "ops", Effect: call.Effect{Key: 1, Order: 1, At: time.Now()}}
	heard.Add(call.Cover{State: call.Closed}, call.Ref{Key: all[0].Key})
	heard.Add(call.Cover{State: call.Open}, call.Ref{Key: all[2].Key})
	if err = errors.Join(err, register.Adopt(t.Context(), []call.Decision{heard})); err != nil {
		t.Fatal(err)
	}
	expectOpen(4, 3, 9, 2)
}
