package ledger_test

import (
	"testing"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

func TestAnEventsGrowthVoidsItsCloudletsWordOnlyIfASenderHasSpokenAgainstAReport(t *testing.T) {
	for _, doubted := range [][]uint64{nil, {3}} {
		l := lt.Open(t, t.TempDir())
		var settings []uint64
		for i, radiusM := range []int64{100, 100, 900} {
			e := lt.Next(l, lt.Epoch+int64(i), "Flood")
			e.Step.Producers[0].Hash, e.Step.Producers[0].Doubts.Seqs, e.Snapshot = 1, doubted, &step.Snapshot{Epoch: e.Step.Epoch}
			e.State.Catalog.Events[0].Shape = []catalog.Disc{{RadiusM: radiusM}}
			lt.Commit(t, l, e)
			m, err := l.Membership().Of(l.Latest())
			if err != nil {
				t.Fatal(err)
			}
			settings = append(settings, m.Setting("p0", 1).Rulings)
		}
		if settings[0] != settings[1] || (settings[1] != settings[2]) != (doubted != nil) {
			t.Errorf("with %v in doubt, the settings are %v", doubted, settings)
		}
	}
}
