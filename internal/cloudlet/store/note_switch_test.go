package store

import (
	"testing"

	"crest/internal/model/operation"
	"crest/internal/model/report"
)

func TestTheLogsOwnNoteOfACorrectionElsewhereRecallsNoClosedCall(t *testing.T) {
	s := logOf(t, "ana: placed")
	plea, err := s.Get(1)
	must(t, err)
	note := &report.Report{Reporter: "ana", CorrectsOrigin: plea.Report.Origin.ID, Withdraws: true, ReplacedBy: report.OriginID{Producer: "p2", Boot: 1, Counter: 1}}
	_, _, err = s.Save(t.Context(), note, nil)
	must(t, err)
	if handOver(t, s, operation.Handover{Counted: 2, Sent: 1, Cut: 2}); len(s.Owed(1)) > 0 {
		t.Errorf("the hubs are sent %v again", s.Owed(1))
	}
}
