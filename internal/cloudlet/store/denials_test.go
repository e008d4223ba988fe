package store

import (
	"slices"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/operation"
)

func TestACloudletNamesTheDenialsThatAPurgeMustWaitFor(t *testing.T) {
	s := logOf(t, "ana: this is not a drill", "actor: placed", "ben: this is not a drill", "ana: this is not a drill again")
	next, h := soon(s), operation.Handover{Sent: 1}
	h.Hash, _ = s.Hash(0)
	order := operation.Order{List: operation.List{{Drill: true}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}
	must(t, s.Follow(t.Context(), order, byFirstWord(true)))
	if got := s.Progress().Denials; !slices.Equal(got, []uint64{3}) {
		t.Errorf("it waits for %v, and not just for the one that is new to the hubs", got)
	}
}

func TestARealCallersPlainWordOutlastsADrill(t *testing.T) {
	s := logOf(t, "ana: hello", "actor: hello")
	next, h := soon(s), operation.Handover{RealCallers: []uint64{call.SenderKey("ana")}, Counted: 2, Cut: 2}
	h.Hash, _ = s.Hash(2)
	order := operation.Order{List: operation.List{{Drill: true}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}
	must(t, s.Follow(t.Context(), order, byFirstWord(true)))
	if shown := shownSeqs(t, s); !slices.Equal(shown, []uint64{1}) {
		t.Errorf("the storm has %v", shown)
	}
}
