package store

import (
	"slices"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/operation"
)

func TestAReopenedCallIsFetchedAloneAndSentIfARestoreLosesIt(t *testing.T) {
	s := logOf(t, "ana: placed", "ana: hello", "ben: placed")
	plea, err := s.Get(1)
	must(t, err)
	handOver(t, s, operation.Handover{Counted: 3, Sent: 3, Cut: 3})
	list, _ := s.Operations()
	fetch := operation.Fetch{Number: 1, Into: list.Running().ID, Sender: call.SenderKey("ana"), Had: []uint64{call.KeyOf(plea.Report.Origin.ID)}, Holders: []string{"p1"}}
	must(t, s.Follow(t.Context(), operation.Order{List: list, Fetches: []operation.Fetch{fetch}, LastFetch: 1}, byFirstWord(false)))
	if shown := shownSeqs(t, s); !slices.Equal(shown, []uint64{1}) || !s.WasQuoted(1) {
		t.Fatalf("the next operation has %v, and knows that the hubs have her plea: %v", shown, s.WasQuoted(1))
	}
	must(t, s.Follow(t.Context(), operation.Order{List: list}, byFirstWord(false)))
	if _, lacked := s.Fetched(); !slices.Equal(lacked, []uint64{1}) {
		t.Errorf("restored hubs are sent %v", lacked)
	}
}
