package sms

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/store"
)

// A gateway also gives 400 for a text that it will never take.
func TestAnAnswerOutlastsADayOfRefusals(t *testing.T) {
	isDropped := func(failure int64) error {
		var status atomic.Int64
		d, answers, taken := answering(t, store.Numbering, &status)
		texter := d.newTexter()
		for day, answer := range []int64{failure, failure, http.StatusOK} {
			status.Store(answer)
			texter.textAll(t.Context(), answers, time.Now().Add(time.Duration(day)*giveUpAfter))
		}
		if len(taken) == 0 {
			return errors.New("the mended gateway does not get the answer")
		}
		return nil
	}
	if err := isDropped(http.StatusServiceUnavailable); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "refused-answer-is-dropped", isDropped(http.StatusBadRequest))
}
