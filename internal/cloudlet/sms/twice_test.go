package sms

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/store"
)

func TestACrashJustAfterTheGatewayTakesAnAnswerRepeatsNothing(t *testing.T) {
	var status atomic.Int64
	status.Store(http.StatusOK)
	d, answers, taken := answering(t, store.Numbering, &status)
	for range 2 {
		d.newTexter().textAll(t.Context(), answers, time.Now())
	}
	if err := os.Remove(filepath.Join(d.log.Dir(), sentFile)); err != nil || len(taken) != 1 { // The crash came before that was written.
		t.Fatalf("with a clean restart, %d texts have gone: %v", len(taken), err)
	}
	var wrong error
	if d.newTexter().textAll(t.Context(), answers, time.Now()); len(taken) != 1 {
		wrong = fmt.Errorf("%d texts have gone", len(taken))
	}
	knownbug.Always(t, "answer-texted-twice", wrong)
}
