package cloudlet

import (
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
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
