package store

import (
	"errors"
	"path/filepath"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
)

func TestRetriesOnAStandInDoNotHideItsNewReports(t *testing.T) {
	witness := WithWitness(filepath.Join(t.TempDir(), "witness"), "p0")
	run := func(dir string, ids ...string) (lacking bool) {
		s, err := Open(dir, witness)
		must(t, err)
		must(t, s.Resume(t.Context()))
		for _, id := range ids {
			_, _, err := s.Save(t.Context(), &report.Report{ID: id, Text: id}, nil)
			must(t, err)
		}
		_, lacking = s.Identity()
		must(t, s.Close())
		return lacking
	}
	original := t.TempDir()
	run(original, "a", "b")
	run(t.TempDir(), "a", "new", "b")
	var wrong error
	if !run(original, "c") {
		wrong = errors.New("the log passes as complete without a report that its stand-in confirmed")
	}
	knownbug.Always(t, "retries-hide-stand-in", wrong)
}
