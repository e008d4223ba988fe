package ledger

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

func TestARestoreForgetsNoReportThatWasOwedAroundAnAcceptedLoss(t *testing.T) {
	old, unsettled := []ranking.Gap{{After: 2, Through: 168, Epoch: 25}}, []ranking.Gap{{Through: 282, Epoch: 33}}
	for name, c := range map[string]struct {
		backup, later Mark
		// owed must be in a gap, and former in one that outlasts the finding that this log has been counted before.
		owed, former uint64
	}{
		"accepted before the backup, and the old debt taken up after it": {
			Mark{Log: 1, Cut: 434, Shared: 282, Gaps: unsettled, Former: old}, Mark{Log: 1, Cut: 455, Shared: 282, Gaps: old}, 455, 100,
		},
		"rolled back and accepted after the backup": {
			Mark{Log: 1, Cut: 434, Gaps: old}, Mark{Log: 1, Cut: 455, Shared: 282, Gaps: []ranking.Gap{{Through: 400, Epoch: 45}}, Former: old}, 283, 0,
		},
	} {
		m := memory{marks: map[string]Mark{"p0": c.backup}}
		trace := &Trace{Marks: map[string]Mark{"p0": c.later}}
		trace.Epoch = 47
		got := m.marksAfter(trace)["p0"]
		holds := func(gaps []ranking.Gap, seq uint64) bool {
			return seq == 0 || slices.ContainsFunc(gaps, func(gap ranking.Gap) bool { return gap.After < seq && seq <= gap.Through })
		}
		if !holds(got.Gaps, c.owed) || !holds(got.Gaps, 100) || !holds(got.Former, c.former) {
			t.Errorf("%s: the gaps are %v, and the former ones %v", name, got.Gaps, got.Former)
		}
	}
}
