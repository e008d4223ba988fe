package alarm

import (
	"slices"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

func TestAStrangerEchoesARowWhoseOnlyWordsWereTakenBack(t *testing.T) {
	const plea = "People trapped at Lincoln Elementary"
	wordless := at("a", "", 0)
	wordless.Danger = true
	rows := newBoard(newBench(t)).saveEach(at("a", plea, 0), wordless, correcting(1, report.Report{Reporter: "a", Withdraws: true}), at("b", plea, 0))
	if !slices.ContainsFunc(rows, func(row calls.Row) bool { return row.Reporter == "b" && len(row.History) == 1 && !row.AllClear }) {
		t.Errorf("the stranger has no row of their own among %s", summary(rows))
	}
}
