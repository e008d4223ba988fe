package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/go-hclog"

	"crest/internal/hub/witness"
)

func TestRecoveryIsSuggestedOnlyForALogThatStaysShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{refusedAt: map[witness.Position]time.Time{}}
		for index := range uint64(3) {
			if time.Sleep(time.Minute); n.staysRefused(witness.Position{Term: 2, Index: index}) {
				t.Error("it is suggested to a leader that has just woken")
			}
		}
		if time.Sleep(time.Minute); !n.staysRefused(witness.Position{Term: 2, Index: 2}) {
			t.Error("it is not suggested after a minute")
		}
	})
}

func TestRaftLogsNoErrorForWhatTheGateHoldsBack(t *testing.T) {
	var log bytes.Buffer
	logger := hclog.New(&hclog.LoggerOptions{Output: &log, Exclude: isHarmless})
	if logger.Error("failed to appendEntries to", "peer", "h1", "error", fmt.Errorf("h1: %w", errTooEarly)); log.Len() > 0 {
		t.Errorf("it logged %s", &log)
	}
	if logger.Error("failed to get log", "error", errors.New("bad sector")); log.Len() == 0 {
		t.Error("it hid a true error")
	}
}
