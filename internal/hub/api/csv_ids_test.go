package api_test

import (
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
)

func TestAMissingCloudletsIDStaysTextInCSV(t *testing.T) {
	h := newHub(t)
	e := lt.Partial(lt.Next(h.ledger, lt.Epoch, "Fire"), 1)
	e.Ranking.Missing[0].ID = "3-1"
	lt.Commit(t, h.ledger, e)
	if got := h.rows()[0]["missing_ids"]; got != "'3-1" {
		t.Errorf("missing_ids is %q", got)
	}
}
