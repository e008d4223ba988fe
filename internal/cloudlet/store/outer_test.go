package store

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"crest/internal/model/report"
)

func copyOf(t *testing.T, dir string) string {
	other := t.TempDir()
	must(t, os.CopyFS(other, os.DirFS(dir)))
	return other
}

func TestAFolderThatIsEmptiedOrPutBackIsKnownToBeShort(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	start := func(dir, owner string, saved, lost uint64) *Store {
		t.Helper()
		s, err := Open(dir, WithWitness(path, owner))
		must(t, err)
		t.Cleanup(func() { _ = s.Close() })
		if position, _ := s.Position(); position.Head != saved || position.Voids != lost {
			t.Fatalf("the log is at %+v; want %d saved and %d lost", position, saved, lost)
		}
		return s
	}
	s := start(t.TempDir(), "p0", 0, 0)
	fill(t, s, 10)
	older := copyOf(t, s.dir)
	fill(t, s, 20)
	must(t, s.Close())
	must(t, start(older, "p0", 10, 20).Close())
	must(t, start(older, "p0", 10, 20).Close())
	saveText(t, start(t.TempDir(), "p0", 0, 10), "meanwhile", 1)
	if original := start(s.dir, "p0", 30, 0); original.LogID() != s.LogID() {
		t.Error("the original folder came back as another log")
	}
	start(t.TempDir(), "a cloudlet of another cluster", 0, 0)
}

func TestHeldReportsAreNotLostUnnoticed(t *testing.T) {
	witness := WithWitness(filepath.Join(t.TempDir(), "witness"), "p0")
	s, err := OpenMirrored(t.TempDir(), witness)
	must(t, err)
	holdAll(t, s, &report.Report{Text: "fire"}, &report.Report{Text: "flood"})
	must(t, s.Close())
	emptied := t.TempDir()
	for range 2 {
		s, err = OpenMirrored(emptied, witness)
		must(t, err)
		if position, _ := s.Position(); position.Voids != 2 {
			t.Errorf("two held reports are gone, and the log is at %+v", position)
		}
		must(t, s.Close())
	}
}

func TestEachWriteOfTheWitnessIsSynced(t *testing.T) {
	s, err := Open(t.TempDir(), WithWitness(filepath.Join(t.TempDir(), "witness"), "p0"))
	must(t, err)
	defer s.Close()
	flags, err := unix.FcntlInt(s.outer.file.Fd(), unix.F_GETFL, 0)
	if err != nil || flags&unix.O_DSYNC == 0 {
		t.Errorf("its flags are %#x: %v", flags, err)
	}
}

// A disk that is lost between a commit and the mirror's answer has lost nothing that was promised.
func TestTheWitnessOfAMirroredLogKnowsJustWhatWasAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		wantReach := func(want uint64) {
			t.Helper()
			emptied, err := OpenMirrored(t.TempDir(), WithWitness(filepath.Join(copyOf(t, dir), "witness"), "p0"))
			must(t, err)
			defer emptied.Close()
			if position, _ := emptied.Position(); position.Reach != want || position.Voids != 0 {
				t.Errorf("an empty disk would be at %+v; want it to expect %d reports", position, want)
			}
		}
		s, err := OpenMirrored(t.TempDir(), WithWitness(filepath.Join(dir, "witness"), "p0"))
		must(t, err)
		defer s.Close()
		holdAll(t, s, typical())
		must(t, s.Resume(t.Context()))
		wantReach(1)
		for seq, mirrorAnswers := range []bool{true, false} {
			s.TwinHolds(0)
			receipt := make(chan Result)
			go func() { receipt <- s.SaveAll(t.Context(), []Submission{{Report: typical()}})[0] }()
			synctest.Wait()
			wantReach(uint64(seq + 1))
			if mirrorAnswers {
				s.TwinHolds(s.current.Load().Commit)
			}
			if got := <-receipt; got.Mirrored != mirrorAnswers {
				t.Errorf("got %+v", got)
			}
			wantReach(uint64(seq + 2))
		}
	})
}
