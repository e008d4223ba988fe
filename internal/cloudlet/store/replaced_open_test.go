package store

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// The log's own note of a correction elsewhere is never sent, so the cursor passes it only with a later call.
func TestAClosedPleaThatWasCorrectedElsewhereStaysWithItsOperation(t *testing.T) {
	goesOn := func(sent uint64) error {
		s := logOf(t, "ana: placed")
		plea, err := s.Get(1)
		must(t, err)
		note := &report.Report{Reporter: "ana", CorrectsOrigin: plea.Report.Origin.ID, Withdraws: true, ReplacedBy: report.OriginID{Producer: "p2", Boot: 7, Counter: 1}}
		_, _, err = s.Save(t.Context(), note, nil)
		must(t, err)
		next, h := soon(s), operation.Handover{Counted: 2, Cut: 2, Sent: sent}
		h.Hash, _ = s.Hash(2)
		reader := byFirstWord(false)
		reader.Sort = func(r *report.Report) Sort {
			if r.IsCorrection() {
				return Word
			}
			return PlacedPlea
		}
		must(t, s.Follow(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}, reader))
		if !s.IsOfAnEndedOperation(1) {
			return errors.New("the replaced plea goes on to the next operation")
		}
		return nil
	}
	must(t, goesOn(2))
	knownbug.Always(t, "corrected-call-reopens-at-a-switch", goesOn(1))
}
