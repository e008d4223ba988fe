package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// No ranking has counted the first report, when a drill begins. None has when it ends.
func TestARealReportThatNobodyHasRankedOutlastsADrill(t *testing.T) {
	s, ctx, list := openStore(t, t.TempDir()), t.Context(), operation.List{{}}
	must(t, s.SetClock(time.Now(), time.Now(), 0))
	for _, drill := range []bool{true, false} {
		_, _, err := s.Save(ctx, &report.Report{Text: "fire"}, nil)
		must(t, err)
		list = append(list, operation.Operation{ID: operation.ID(time.Now().Add(100 * time.Millisecond).UnixMilli()), Drill: drill})
		must(t, s.Follow(ctx, operation.Order{List: list}, byFirstWord(true)))
		if drill && s.IsOfAnEndedOperation(1) {
			t.Fatal("the drill lacks the report that it was to rank")
		}
	}
	if shown := shownSeqs(t, s); !slices.Equal(shown, []uint64{1}) || s.Floor() != 0 {
		t.Fatalf("the next operation has %v after %d, and not just the real report", shown, s.Floor())
	}
}

func TestAFilesRowIsNotSavedAgainInTheNextOperation(t *testing.T) {
	s, next := logOf(t), operation.ID(time.Now().Add(100*time.Millisecond).UnixMilli())
	row := report.Report{ID: "T1", Reporter: "hotline", Time: "2027-01-05T08:00:00Z", Text: "placed", Relayed: true}
	_, _, err := s.Save(t.Context(), new(row), nil)
	must(t, err)
	h := operation.Handover{Counted: 1, Sent: 1, Cut: 1}
	h.Hash, _ = s.Hash(1)
	must(t, s.Follow(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}, byFirstWord(false)))
	_, isRepeat, err := s.Save(t.Context(), new(row), nil)
	must(t, err)
	var wrong error
	if !isRepeat {
		wrong = errors.New("a row that was counted is a new report")
	}
	knownbug.Always(t, "import-counts-ended-rows-again", wrong)
}
