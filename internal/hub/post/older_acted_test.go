package post

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func TestAnOlderCallThatIsOnlyAcknowledgedIsShown(t *testing.T) {
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	_, _, err = log.Save(t.Context(), &report.Report{Reporter: "phone", Text: "We are trapped at 12 Elm Street"}, nil)
	var older olderCalls
	known := rules.Default()
	of := alarm.Options{Producer: "p1", Log: log, Uplink: ownUplink, Rules: func() *rules.Rules { return known }, Scheme: func() *tally.Scheme { return nil }}
	if err = errors.Join(err, older.readOn(t.Context(), of, 1)); err != nil || len(older.all()) != 1 {
		t.Fatalf("it has %d calls, after %v", len(older.all()), err)
	}
	var acknowledged call.Decision
	acknowledged.Add(call.Cover{State: call.Acknowledged}, call.Ref{Key: older.all()[0].Key})
	actedOn := func(string, uint64) bool { return true }
	if len(older.worthShowing([]call.Decision{acknowledged}, actedOn)) != 1 {
		t.Fatal("the call is left out, though its decision was heard")
	}
	var wrong error
	if len(older.worthShowing(nil, actedOn)) == 0 {
		wrong = errors.New("the call is left out until its decision is heard")
	}
	knownbug.Always(t, "staff-lack-older-calls", wrong)
}
