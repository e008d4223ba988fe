package store

import (
	"testing"
	"time"

	"crest/internal/cloudlet/clock"
	"crest/internal/model/report"
)

func TestOnlyAReportOfAnUnheardBootHasABoundForItsTime(t *testing.T) {
	dir := t.TempDir()
	for boot := range 2 {
		s, err := open(dir, alone, clock.Process())
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := s.Save(t.Context(), &report.Report{Text: "help"}, nil); err != nil {
			t.Fatal(err)
		}
		if boot == 1 {
			if err := s.SetClock(time.Now(), time.Now(), time.Millisecond); err != nil {
				t.Fatal(err)
			}
			unheard, _ := s.Get(1)
			heard, _ := s.Get(2)
			if unheard.SavedBy.IsZero() || unheard.SavedBy.After(unheard.Received) || !heard.SavedBy.IsZero() || heard.Received.IsZero() {
				t.Errorf("the reports are %+v and %+v", unheard, heard)
			}
		}
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
