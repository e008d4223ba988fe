package votes

import (
	"testing"

	"crest/internal/cloudlet/store"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func logOf(t *testing.T, reports ...*report.Report) *store.Store {
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	var batch []store.Submission
	for _, r := range reports {
		batch = append(batch, store.Submission{Report: r})
	}
	if err := log.SaveAll(t.Context(), batch)[0].Err; err != nil {
		t.Fatal(err)
	}
	return log
}

func wholeWindow(t *testing.T, log *store.Store, onLoss func()) *tally.Window {
	window, err := New(log, "p", onLoss).Window(tally.NewReader(rules.Default()), ranking.Cuts{Cut: log.Head(), Earlier: []uint64{0}}, tally.Final)
	if err != nil {
		t.Fatal(err)
	}
	return window
}

func TestAReportThatItsWithdrawalOvertookSaysNothing(t *testing.T) {
	log := logOf(t, &report.Report{Reporter: "ana", CorrectsID: "a", Withdraws: true}, &report.Report{ID: "a", Reporter: "ana", Text: "fire"})
	for vote := range wholeWindow(t, log, nil).Newest(tally.Final) {
		if vote.Kind != 0 {
			t.Errorf("it votes %+v", vote)
		}
	}
}
