package api_test

import (
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ledger"
)

func TestTheIndexRevivesNoMessageThatALostOneReplaced(t *testing.T) {
	h := busyHub(t)
	lost := h.Ledger.Trace()
	lost.Latest = append(lost.Latest, ledger.Published{Epoch: h.Ledger.Latest().Epoch + 1, Revision: 1})
	if err := h.Ledger.Resume(h.Ledger.Reach(), lost, time.Unix(1, 0)); err != nil {
		t.Fatal(err)
	}
	if index := h.get("/v1/alerts.atom"); strings.Contains(index, "<entry>") {
		t.Errorf("the index is %s", index)
	}
}
