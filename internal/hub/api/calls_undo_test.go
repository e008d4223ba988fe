package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
)

func TestNumbersOfALostHistoryDecideNothing(t *testing.T) {
	lost, restored := newHub(t), newHub(t)
	if err := restored.ledger.Reincarnate(restored.ledger.Reach(), restored.Now()); err != nil {
		t.Fatal(err)
	}
	lost.Call("p0", apitest.Attic(1))
	restored.Call("p0", apitest.Attic(1))
	const path = "/v1/calls/C-p0-1"
	undoOf := func(reply fmt.Stringer) string {
		return fmt.Sprintf(`{"undo": %d}`, decode[struct{ Outcome calls.Outcome }](t, reply.String()).Outcome.Undo)
	}
	stale, own := undoOf(lost.do(http.MethodPost, path, `{"state": "closed"}`).Body), undoOf(restored.do(http.MethodPost, path, `{"owner": "Boat 3"}`).Body)
	wantRefusal(t, restored.do(http.MethodPost, path, stale), http.StatusBadRequest, "earlier decision")
	wantRefusal(t, restored.do(http.MethodPost, path, `{"state": "closed", "sender": true, "seen_all": 4503599627370496}`), http.StatusConflict, "not seen")
	if w := restored.do(http.MethodPost, path, own); w.Code != http.StatusOK {
		t.Errorf("its own undo gets %s", w.Body)
	}
}
