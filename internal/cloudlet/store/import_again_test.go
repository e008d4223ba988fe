package store

import (
	"testing"

	"crest/internal/model/operation"
	"crest/internal/model/report"
)

func TestARowWithANewNoteIsSavedInTheNextOperation(t *testing.T) {
	s := logOf(t)
	row := report.Report{ID: "T1", Reporter: "hotline", Time: "2027-01-05T08:00:00Z", Text: "placed", Relayed: true}
	_, _, err := s.Save(t.Context(), new(row), nil)
	must(t, err)
	handOver(t, s, operation.Handover{Counted: 1, Sent: 1, Cut: 1})
	row.Remarks = "followup: father is not breathing"
	seq, isRepeat, err := s.Save(t.Context(), &row, nil)
	must(t, err)
	if saved, err := s.Get(seq); isRepeat || err != nil || saved.Report.Remarks != row.Remarks {
		t.Errorf("it is a repeat: %t, and the log has %+v: %v", isRepeat, saved.Report, err)
	}
}
