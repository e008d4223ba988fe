package store

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"crest/internal/model/report"
)

func holdAll(t testing.TB, s *Store, reports ...*report.Report) {
	t.Helper()
	must(t, s.Suspend(t.Context(), Holding))
	for _, r := range reports {
		if got := s.SaveAll(t.Context(), []Submission{{Report: r}})[0]; got.Origin.IsZero() || got != (Result{Origin: got.Origin, Held: true}) {
			t.Fatalf("holding %v gave %+v", r, got)
		}
	}
}

func (s *Store) holdsReports() bool {
	found := false
	err := s.EachHeld(func(Saved, []Digest) error { found = true; return nil })
	return found || err != nil || s.Held() > 0
}

func exportAll(t *testing.T, s *Store, after uint64) *Extract {
	e, err := s.Export(after)
	must(t, err)
	e, err = DecodeExtract(e.Encode())
	must(t, err)
	return e
}

func TestAHeldReportNeverTakesOverAnothersReceipt(t *testing.T) {
	s := openStore(t, t.TempDir())
	saveText(t, s, "a", 1)
	reports := []*report.Report{{ID: "a", Text: "a"}, {ID: "a", Text: "other"}, {ID: "b", Text: "one"}, {ID: "b", Text: "two"}}
	for range 2 {
		// Each was acknowledged on a disk that knew nothing of the others.
		for _, r := range reports {
			elsewhere := openStore(t, t.TempDir())
			must(t, elsewhere.SaveAll(t.Context(), []Submission{{Report: r}})[0].Err)
			must(t, s.Shelter(t.Context())(exportAll(t, elsewhere, 0)))
		}
		holdAll(t, s, reports...)
		must(t, s.Resume(t.Context()))
	}
	seqs := map[uint64]bool{}
	for i, r := range reports {
		seq, repeated, err := s.Save(t.Context(), r, nil)
		if !repeated || err != nil || seqs[seq] || i == 0 && seq != 1 || s.Head() != 4 {
			t.Errorf("a retry of %v gave %d, %t, %v, in a log of %d", r, seq, repeated, err, s.Head())
		}
		seqs[seq] = true
	}
	if _, _, err := s.Save(t.Context(), &report.Report{ID: "a", Text: "third"}, nil); !errors.Is(err, ErrConflict) {
		t.Errorf("a report that was never held: %v", err)
	}
}

func TestARepeatedMergeDoublesNoReportWithoutAnID(t *testing.T) {
	s, other := openStore(t, t.TempDir()), openStore(t, t.TempDir())
	for range 2 {
		_, _, err := other.Save(t.Context(), &report.Report{Text: "help"}, nil)
		must(t, err)
	}
	for range 3 {
		must(t, s.Shelter(t.Context())(exportAll(t, other, 0)))
		must(t, s.Shelter(t.Context())(exportAll(t, s, 0)))
		must(t, s.Resume(t.Context()))
	}
	if s.Head() != 2 {
		t.Errorf("2 reports became %d", s.Head())
	}
}

func TestNoCutPassesOverHeldReports(t *testing.T) {
	onSite(t, func(s *site) {
		s.hear(0)
		holdAll(s.t, s.Store, typical())
		s.persist = func([]entry) error { return syscall.EIO }
		must(s.t, s.Resume(s.t.Context()))
		s.wantCut(hubNow().Add(time.Minute), 0, syscall.EIO)
		held := s.holdsReports()
		s.persist = s.disk.write
		if s.wantCut(hubNow().Add(time.Minute), 1, nil); !held || s.holdsReports() {
			s.t.Errorf("it held reports: %t, and still does: %t", held, s.holdsReports())
		}
	})
}

func TestAMergeDoesNotHideWhatItCouldNotRead(t *testing.T) {
	dir, twinDir := t.TempDir(), t.TempDir()
	s := openStore(t, dir)
	saveText(t, s, "shared", 1)
	writeLog(t, twinDir, readLog(t, dir))
	twin := openStore(t, twinDir)
	saveText(t, twin, "theirs", 2)
	saveText(t, s, "two people on roof", 2)
	must(t, s.Close())
	spoil(t, dir, "two people", "ten people")
	s = openStore(t, dir)
	must(t, s.Suspend(t.Context(), Paused))
	must(t, s.Rewind(t.Context(), 1, 2))
	must(t, s.Adopt(t.Context(), exportAll(t, twin, 1)))
	if position, _ := s.Position(); position.LogID == twin.LogID() || position.Voids != 1 {
		t.Errorf("a report was lost, and the log is at %+v", position)
	}
}
