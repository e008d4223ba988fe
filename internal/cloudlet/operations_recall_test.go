package cloudlet

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// afterASwitch saves one sender's texts in an operation that counts them all, and is sent only the first few. Then a real one begins.
func afterASwitch(t *testing.T, ended operation.Operation, sent uint64, texts ...string) *health {
	log, err := store.Open(t.TempDir(), store.WithProducer("p0"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	err = log.SetClock(time.Now(), time.Now(), 0)
	for _, text := range texts {
		_, _, failure := log.Save(t.Context(), &report.Report{Reporter: "ana", Text: text}, nil)
		err = errors.Join(err, failure)
	}
	hash, failure := log.Hash(log.Head())
	now, _ := log.Now()
	next, r := operation.ID(now.UnixMilli()+2), rules.Default()
	h := &health{id: "p0", log: log, operation: operation.Operation{ID: next}}
	r.Settings.Drill = ended.Drill
	h.rules.Store(r)
	handover := operation.Handover{Counted: log.Head(), Cut: log.Head(), Hash: hash, Sent: sent}
	_, refusal := h.followOperations(t.Context(), operation.Order{List: operation.List{ended, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: handover}})
	if err = errors.Join(err, failure, refusal); err != nil {
		t.Fatal(err)
	}
	return h
}

func TestARecalledCallComesWithItsPlea(t *testing.T) {
	const plea, placed = "Help us please, we are trapped in the attic with a baby", "We are trapped with a baby at 107 Elm Street"
	for _, texts := range [][]string{
		{plea, "We are at 107 Elm Street", "Nobody came"},
		{plea, "We are trapped at 107 Elm Street", "Please hurry"},
		{placed, "We are still trapped at 107 Elm St", "Hello?"},
		{placed, "We are at 109 Elm Street", "Call me on 5045559137"},
		{plea, "Please hurry", "We are at 107 Elm Street"},
	} {
		if owed := afterASwitch(t, operation.Operation{}, 2, texts...).log.Owed(2); !slices.Equal(owed, []uint64{1, 2}) {
			t.Errorf("of %q, the hubs are sent %v again", texts, owed)
		}
	}
}

func TestSayingThatItIsNoDrillMakesACallThatIsSentAfterTheDrill(t *testing.T) {
	const text = "Gas leak at 15 Fir Street, this is not a drill"
	h := afterASwitch(t, operation.Operation{Drill: true}, 0, text)
	h.rules.Store(rules.Default())
	calls := alarm.New(alarm.Options{Producer: "p0", Log: h.log, Uplink: config.Uplink{Kbps: 1e6, BudgetBytes: 1 << 30}, Rules: h.rules.Load, Scheme: func() *tally.Scheme { return nil }})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	link := &firstCall{found: stop}
	calls.Near = true
	if _ = calls.Stream(ctx, new(call.Cursor).Encode(), link); link.text != text {
		t.Errorf("the first call is %q", link.text)
	}
}
