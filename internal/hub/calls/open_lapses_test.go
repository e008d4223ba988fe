package calls

import (
	"errors"
	"testing"

	"crest/internal/model/call"
)

// adoptResent takes decisions as a site sends them after a restore.
func adoptResent(t *testing.T, restored *desk, decisions ...call.Decision) {
	for i := range decisions {
		decisions[i].Resent = true
	}
	must(restored.Adopt(t.Context(), decisions))
}

func TestALapsedClosingClosesNoReopenedCall(t *testing.T) {
	restored, shelter := desksWithOneCall(t)
	must(shelter.Adopt(t.Context(), []call.Decision{restored.journalled(call.Decision{State: call.Closed})}))
	if adoptResent(t, restored, shelter.journalled(call.Decision{State: call.Open})); restored.read(1).State != call.Open {
		t.Fatal("the reopening has no effect")
	}
	var wrong error
	if adoptResent(t, restored, shelter.journalled(call.Decision{State: call.Closed})); restored.read(1).State == call.Closed {
		wrong = errors.New("the call is closed")
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

func TestARowWhoseOnlyDecisionHasLapsedHasAConflict(t *testing.T) {
	restored, shelter := desksWithOneCall(t)
	adoptResent(t, restored, shelter.journalled(call.Decision{State: call.Acknowledged, Owner: new("boat 3")}))
	var wrong error
	if row := restored.read(1); row.Owner != "boat 3" {
		t.Fatalf("the owner is %q", row.Owner)
	} else if !row.Conflict {
		wrong = errors.New("the row has no conflict")
	}
	if wrong != nil {
		t.Error(wrong)
	}
}
