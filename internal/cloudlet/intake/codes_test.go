package intake

import (
	"testing"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

func TestACodeFindsItsReportUnderAnotherSeq(t *testing.T) {
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	h := &handler{Options: Options{Store: log, Replies: &Replies{Secret: []byte("a secret")}}}
	for range 3 {
		seq, _, err := log.Save(t.Context(), &report.Report{Text: "Help"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		saved, _ := log.Get(seq)
		for _, code := range []string{h.codeOf(1, saved.Report.Origin.ID), h.codeOf(70, saved.Report.Origin.ID), h.earlierCodeOf(&saved)} {
			if found, err := h.savedUnder(code); err != nil || found.Seq != seq {
				t.Errorf("%s leads to %d, not to %d: %v", code, found.Seq, seq, err)
			}
		}
	}
}
