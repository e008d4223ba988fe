package store

import (
	"slices"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/operation"
)

func TestAPleaThatAnEarlierReleaseMayHaveMissedStaysBehindIfItWasClosed(t *testing.T) {
	s := logOf(t, "ana: placed", "ben: placed")
	closed, err := s.Get(1)
	must(t, err)
	next, reader := soon(s), byFirstWord(false)
	reader.Overlooked = func(uint64) []uint64 { return []uint64{1, 2} }
	h := operation.Handover{Counted: 2, Sent: 2, Cut: 2, Earlier: true, Closed: call.Stubs{{Origin: closed.Report.Origin.ID}}}
	h.Hash, _ = s.Hash(2)
	must(t, s.Follow(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}, reader))
	if shown := shownSeqs(t, s); !slices.Equal(shown, []uint64{2}) {
		t.Errorf("the next operation has %v", shown)
	}
}
