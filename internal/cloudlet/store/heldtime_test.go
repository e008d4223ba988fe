package store

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
)

func TestARulingsCutCoversTheReportsThatWereHeldBeforeIt(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		must(s.t, s.Suspend(s.t.Context(), Holding))
		if result := s.SaveAll(s.t.Context(), []Submission{{Report: typical()}})[0]; !result.Held {
			s.t.Fatalf("got %+v", result)
		}
		time.Sleep(time.Minute)
		ruling := hubNow()
		time.Sleep(time.Minute)
		must(s.t, s.Resume(s.t.Context()))
		cut, err := s.AgeCutAt(s.t.Context(), ruling, time.Minute)
		must(s.t, err)
		var wrong error
		if cut != 1 {
			wrong = fmt.Errorf("a report was confirmed before the ruling, and its cut is %d of %d", cut, s.Head())
		}
		knownbug.Always(s.t, "held-reports-reopen-resolved", wrong)
	})
}
