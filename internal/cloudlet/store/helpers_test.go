package store

import (
	"testing"

	"crest/internal/model/report"
)

// tester is what *testing.T, *testing.B and *rapid.T share.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func openStore(t testing.TB, dir string) *Store {
	t.Helper()
	s, err := Open(dir)
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// saveText saves a new report whose id is its text, and checks its seq.
func saveText(t testing.TB, s *Store, text string, want uint64) {
	t.Helper()
	seq, repeated, err := s.Save(t.Context(), &report.Report{ID: text, Text: text}, nil)
	if seq != want || repeated || err != nil {
		t.Fatalf("Save(%q) = %d, %t, %v; want a new report %d", text, seq, repeated, err, want)
	}
}

func scanAll(s *Store) (all []Saved, err error) {
	err = s.Scan(0, s.Head(), func(r Saved) error {
		all = append(all, r)
		return nil
	})
	return all, err
}

// retryOf returns a saved report as its phone sends it again.
func retryOf(saved Saved) Submission {
	saved.Report.Origin = report.Origin{}
	return Submission{Report: &saved.Report}
}
