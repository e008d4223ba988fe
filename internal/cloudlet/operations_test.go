package cloudlet

import (
	"context"
	"errors"
	"path/filepath"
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

// A ranking can count a report before its call has left.
func TestWhatTheHubsMayLackOutlastsItsOperation(t *testing.T) {
	log, err := store.Open(t.TempDir(), store.WithProducer("p0"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	err = log.SetClock(time.Now(), time.Now(), 0)
	texts := []string{"Pelican Bridge is down", "We are trapped in the attic", "I feel dizzy"}
	for _, text := range texts {
		_, _, failure := log.Save(t.Context(), &report.Report{Reporter: text, Text: text}, nil)
		err = errors.Join(err, failure)
	}
	hash, failure := log.Hash(log.Head())
	if err = errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	next := operation.ID(time.Now().UnixMilli())
	h := &health{log: log, operation: operation.Operation{ID: next}}
	h.rules.Store(rules.Default())
	order := operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: {Counted: log.Head(), Cut: log.Head(), Hash: hash}}}
	if _, err := h.followOperations(t.Context(), order); err != nil {
		t.Fatal(err)
	}
	var kept []string
	for i, text := range texts {
		if !log.IsOfAnEndedOperation(uint64(i + 1)) {
			kept = append(kept, text)
		}
	}
	if !slices.Equal(kept, texts[1:]) {
		t.Errorf("the next operation has %q", kept)
	}
}

// An earlier release has read the log, and knew no possible pleas.
func TestAPleaThatAnEarlierReleasePassedOverIsSentInTheNextOperation(t *testing.T) {
	log, err := store.Open(t.TempDir(), store.WithProducer("p0"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	err = log.SetClock(time.Now(), time.Now(), 0)
	for _, text := range []string{"I feel dizzy", "We are trapped in the attic", "Pelican Bridge is down"} {
		_, _, failure := log.Save(t.Context(), &report.Report{Reporter: text, Text: text}, nil)
		err = errors.Join(err, failure)
	}
	hash, failure := log.Hash(3)
	next := operation.ID(time.Now().UnixMilli())
	h := &health{id: "p0", log: log, operation: operation.Operation{ID: next}}
	h.rules.Store(rules.Default())
	handover := operation.Handover{Counted: 3, Sent: 3, Cut: 3, Hash: hash, Earlier: true}
	_, refusal := h.followOperations(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: handover}})
	if err = errors.Join(err, failure, refusal); err != nil || !slices.Equal(log.Owed(3), []uint64{1}) {
		t.Fatalf("the hubs are owed %v: %v", log.Owed(3), err)
	}
	calls := alarm.New(alarm.Options{Producer: "p0", Log: log, Uplink: config.Uplink{Kbps: 1e6, BudgetBytes: 1 << 30}, Rules: h.rules.Load, Scheme: func() *tally.Scheme { return nil }})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	cursor, link := call.Cursor{}, &firstCall{found: stop}
	cursor.Marks[0], calls.Near = call.Mark{Seq: 3, Hash: hash}, true
	if _ = calls.Stream(ctx, cursor.Encode(), link); link.text != "I feel dizzy" {
		t.Errorf("the first call is %q", link.text)
	}
}

// firstCall is a link that notes the first call's text.
type firstCall struct {
	codec call.Codec
	text  string
	found func()
}

func (l *firstCall) Send(data []byte) (int64, error) {
	f, err := l.codec.Decode(data)
	if err == nil && f.Batch != nil && len(f.Batch.Calls) > 0 && l.text == "" {
		l.text = f.Batch.Calls[0].Text
		l.found()
	}
	return 0, err
}

func (*firstCall) Delivered() int64 { return 0 }

func (*firstCall) Notes() <-chan []byte { return nil }

func TestANewDiskSaysNothingOfADrillThatIsOver(t *testing.T) {
	witness, enrolled := filepath.Join(t.TempDir(), "p0.witness"), rules.Default()
	enrolled.Settings.Drill = true
	saysExercise := func(cluster string, running operation.ID) bool {
		return (&health{firstHasEnded: recallOperation(witness, cluster, running)}).marked(enrolled).Settings.Drill
	}
	if !saysExercise("a", 0) || saysExercise("a", 7) || saysExercise("a", 0) || !saysExercise("b", 0) {
		t.Error("it must say so in the drill and in a new cluster's, and neither in the storm nor on a new disk")
	}
}
