package store

import (
	"strings"
	"testing"

	"crest/internal/model/report"
)

// Each message is its id, and then the id that it corrects. The last must lead back to every version that still stands.
func TestAWithdrawalReachesACorrectionThatCameEarly(t *testing.T) {
	for order, want := range map[string]uint64{
		"ba a xa":       1,
		"ba xa":         1,
		"a cb ba xa":    2,
		"cb ba a xa":    1,
		"cb a ba xa":    1,
		"a cb ba xb":    2,
		"a dc cb ba xa": 2,
		"a ba xa":       1,
		"ab ba xa":      1,
	} {
		for _, together := range []bool{false, true} {
			s := openStore(t, t.TempDir())
			var all []Submission
			for _, ids := range strings.Fields(order) {
				all = append(all, Submission{Report: &report.Report{ID: ids[:1], Reporter: "ana", Text: "fire " + ids, CorrectsID: ids[1:]}})
				if !together {
					s.SaveAll(t.Context(), all[len(all)-1:])
				}
			}
			s.SaveAll(t.Context(), all)
			if got, err := s.Get(uint64(len(all))); err != nil || got.Report.Corrects != want || s.Head() != uint64(len(all)) {
				t.Errorf("%s: the last corrects %d, want %d (%v)", order, got.Report.Corrects, want, err)
			}
		}
	}
}
