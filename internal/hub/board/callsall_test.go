package board_test

import (
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

func TestClosingAllOfASendersSaysHowManyAndIsUndoneForEach(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	for seq := range uint64(3) {
		relayed := apitest.Attic(seq + 1)
		relayed.Flood, relayed.Reporter = true, "desk"
		h.Call("p0", relayed)
	}
	if err := h.Calls.Decide(t.Context(), call.Decision{ID: "C-p0-1", State: call.Closed, By: "ops"}, h.Now()); err != nil {
		t.Fatal(err)
	}
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/calls/C-p0-3")
	b.click(".call button", "Close all of this sender's")
	b.sees("#question", "This closes 2 calls")
	b.click("#question button", "Close all of this sender's")
	b.sees("#toast", "2 calls closed")
	b.click("#toast button", "Undo")
	b.sees("#toast", "Undone for 2 calls")
	if counts, _ := h.Calls.Counts(); counts.Open != 2 || counts.Closed != 1 {
		t.Errorf("the counts are %+v", counts)
	}
}
