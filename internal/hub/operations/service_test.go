package operations

import (
	"errors"
	"testing"
	"time"

	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/operation"
)

func TestAHubThatDoubtsItsClockStartsNoOperation(t *testing.T) {
	s := &Service{Ledger: ledgertest.Open(t, t.TempDir()), Clock: fleetclock.New(1, time.Now(), func() time.Duration { return time.Hour })}
	s.Clock.Doubt()
	if _, err := s.Start(t.Context(), s.Ledger, operation.Request{Name: "storm", By: "Ana"}); !errors.Is(err, errUnsureOfTime) {
		t.Fatal(err)
	}
}
