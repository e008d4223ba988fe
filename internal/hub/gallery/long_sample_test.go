package gallery

import (
	"strings"
	"testing"
	"testing/synctest"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

func TestALongSampleKeepsItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet)
		defer func() { h.stop() }()
		long := &ledger.Item{Cloudlet: "a", Report: fakeReport}
		long.Content.Text, long.Content.Place = strings.Repeat("The water is rising.\n", 50), "12 Elm Street"
		h.members = func(r *ranking.Ranking) (members, error) {
			return withTexts{byTag{h.ledger, r.Epoch}, func() []*ledger.Item { return []*ledger.Item{long} }}, nil
		}
		publishRegion(t, h, 10)
		if got := h.Samples(2); len(got) != 1 || got[0].Text != strings.Repeat("The water is rising. ", 50)+"— 12 Elm Street" {
			t.Errorf("the samples are %v", got)
		}
	})
}
