package post

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func TestAnOlderCallIsShownUnlessSomebodyHasActedOnItInSomeUnknownWay(t *testing.T) {
	log, err := store.Open(t.TempDir())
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
	var heard call.Decision
	heard.Add(call.Cover{State: call.Acknowledged}, call.Ref{Key: all[slices.IndexFunc(all, func(q *call.Quote) bool { return q.Seq == 2 })].Key})
	var shown []uint64
	for _, q := range older.worthShowing([]call.Decision{heard}, func(_ string, seq uint64) bool { return seq == 2 || seq == 3 }) {
		shown = append(shown, q.Seq)
	}
	if slices.Sort(shown); !slices.Equal(shown, []uint64{1, 2, 4}) {
		t.Errorf("it shows %v", shown)
	}
}
