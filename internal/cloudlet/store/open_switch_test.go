package store

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// handOver ends a real operation. Its handover gets the hash of its cut.
func handOver(t *testing.T, s *Store, h operation.Handover) {
	list, _ := s.Operations()
	next := soon(s)
	h.Hash, _ = s.Hash(h.Cut)
	must(t, s.Follow(t.Context(), operation.Order{List: list.Join(operation.List{{}, {ID: next}}), Handovers: map[operation.ID]operation.Handover{next: h}}, byFirstWord(false)))
}

func wrongIfShown(t *testing.T, s *Store, after, through uint64, what string) (wrong error) {
	must(t, s.Scan(after, through, func(saved Saved) error { wrong = fmt.Errorf("report %d %s", saved.Seq, what); return nil }))
	return wrong
}

// The call has reached the hubs by hand, and no ranking has counted it.
func TestAClosedCallThatNoRankingHasCountedGoesOnOnlyForItsVote(t *testing.T) {
	s := logOf(t, "ana: placed")
	saved, err := s.Get(1)
	must(t, err)
	for _, h := range []operation.Handover{{Closed: call.Stubs{{Origin: saved.Report.Origin.ID}}}, {}} {
		handOver(t, s, h)
		if got, err := s.Get(1); err != nil || got.IsKept || !s.IsSettled(1) {
			t.Fatalf("it is %+v, %v, and settled: %v", got, err, s.IsSettled(1))
		}
	}
}

func TestOneCarriedCallTooManyLeavesTheRestBehind(t *testing.T) {
	s := logOf(t, "ana: placed", "ben: hello")
	full := share{Operation: 1, Kept: make(seqList, mostKept)}
	for i := range full.Kept {
		full.Kept[i] = uint64(i + 3)
	}
	must(t, s.changeTime(t.Context(), func(next state) error {
		next.division = division{operation.List{{}, {ID: full.Operation}}, []share{full}}
		return s.commit(next)
	}))
	handOver(t, s, operation.Handover{Counted: 2, Cut: 2, Sent: 2, Carried: []uint64{1}})
	if s.IsOfAnEndedOperation(1) {
		t.Fatal("the call is not carried")
	}
	must(t, wrongIfShown(t, s, 1, 2, "goes on, although it was counted and is no call"))
}

func TestARetryOfACorrectionIsARepeatAfterItsTargetHasStayedBehind(t *testing.T) {
	s := logOf(t, "ana: hello", "ana: hello again")
	handOver(t, s, operation.Handover{Counted: 1, Cut: 1})
	seq, isRepeat, err := s.Save(t.Context(), &report.Report{ID: "1", Reporter: "ana", Text: "hello again", Corrects: 1}, nil)
	if seq != 2 || !isRepeat || err != nil {
		t.Fatalf("the retry is report %d, repeated: %v, %v", seq, isRepeat, err)
	}
}

func TestOnlyARealOperationGetsTheWordsOfTheLast(t *testing.T) {
	for _, isDrill := range []bool{false, true} {
		s := logOf(t, "vera: hello")
		next, h := operation.Operation{ID: soon(s), Drill: isDrill}, operation.Handover{Counted: 1, Cut: 1, Sent: 1, CallsFrom: time.Now().Add(-time.Hour)}
		h.Hash, _ = s.Hash(1)
		must(t, s.Follow(t.Context(), operation.Order{List: operation.List{{}, next}, Handovers: map[operation.ID]operation.Handover{next.ID: h}}, byFirstWord(false)))
		hasWord := false
		must(t, s.ScanWithWords(0, 1, func(_ Saved, isEnded bool) error { hasWord = isEnded; return nil }))
		if hasWord == isDrill {
			t.Errorf("the next operation is a drill: %v, and has the word: %v", isDrill, hasWord)
		}
	}
}

func TestARealCallersPleaOutlastsADrillAtACloudletThatWasNeverCounted(t *testing.T) {
	s := logOf(t, "actor: placed", "ana: placed")
	next := soon(s)
	h := operation.Handover{RealCallers: []uint64{call.SenderKey("ana")}}
	must(t, s.Follow(t.Context(), operation.Order{List: operation.List{{Drill: true}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}, byFirstWord(true)))
	if shown := shownSeqs(t, s); len(shown) != 1 || shown[0] != 2 {
		t.Fatalf("the next operation has %v", shown)
	}
}

func TestADrillKeepsALoneAddressFromJustBeforeIt(t *testing.T) {
	s := logOf(t, "cy: place 50")
	next, h := operation.Operation{ID: soon(s), Drill: true}, operation.Handover{Counted: 1, Cut: 1, Sent: 1, CallsFrom: time.Now().Add(-time.Hour), NoneAway: true}
	h.Hash, _ = s.Hash(1)
	must(t, s.Follow(t.Context(), operation.Order{List: operation.List{{}, next}, Handovers: map[operation.ID]operation.Handover{next.ID: h}}, byFirstWord(false)))
	if s.IsOfAnEndedOperation(1) {
		t.Fatal("a real plea in the drill would lack its address")
	}
}
