package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/model/report"
)

func savePhoto(t *testing.T, s *Store) Digest {
	seq, _, err := s.Save(t.Context(), typical(), [][]byte{[]byte("photo")})
	must(t, err)
	digests, err := s.Digests(seq)
	must(t, err)
	return digests[0]
}

func TestAnArchiveThatIsTheFolderOfPhotosIsRefused(t *testing.T) {
	s, elsewhere := openStore(t, t.TempDir()), filepath.Join(t.TempDir(), "big")
	photo, photos := savePhoto(t, s), filepath.Join(s.dir, photoDir)
	must(t, os.Rename(photos, elsewhere))
	must(t, os.Symlink(elsewhere, photos))
	if _, _, err := ArchivePhotos(s.dir, elsewhere, time.Now().Add(time.Hour)); err == nil || !s.HasPhoto(photo) {
		t.Errorf("got %v, and the photo is left: %t", err, s.HasPhoto(photo))
	}
}

func TestADamagedPhotoIsOneLossAndAnArchivedOneIsNone(t *testing.T) {
	onSite(t, func(s *site) {
		ctx, stop := context.WithCancel(s.t.Context())
		defer stop()
		go s.Mend(ctx)
		path := s.photoPath(savePhoto(s.t, s.Store))
		lostAfterReads := func() uint64 {
			for range 2 {
				_, _ = s.Photo(1, 0)
				synctest.Wait()
			}
			return s.current.Load().Voids
		}
		must(s.t, os.Remove(path))
		archived := lostAfterReads()
		must(s.t, os.WriteFile(path, []byte("phot0"), 0o600))
		if damaged := lostAfterReads(); archived != 0 || damaged != 1 {
			s.t.Errorf("it counts %d and then %d losses", archived, damaged)
		}
	})
}

func TestAFullDiskTakesOnlyPleasAndTheWordsOfTheirSenders(t *testing.T) {
	for _, mode := range []Mode{Numbering, Holding} {
		s, err := Open(t.TempDir(), WithPleas(func(r *report.Report) bool { return r.Danger }))
		must(t, err)
		defer s.Close()
		said := func(who, id string, danger bool) Submission {
			return Submission{Report: &report.Report{Reporter: who, ID: id, Text: "words", Danger: danger}}
		}
		s.SaveAll(t.Context(), []Submission{said("caller", "1", true), said("other", "1", false)})
		must(t, s.Suspend(t.Context(), mode))
		s.space.measure = func() (free, total int64) { return 1 << 20, 1 << 30 }
		var refused []bool
		for _, result := range s.SaveAll(t.Context(), []Submission{
			said("other", "1", false), said("other", "2", false), said("other", "2", false), said("new", "1", true), said("caller", "2", false),
		}) {
			refused = append(refused, errors.Is(result.Err, ErrDiskFull))
		}
		if fmt.Sprint(refused) != "[false true true false false]" || s.Head()+s.Held() != 4 {
			t.Errorf("mode %d: it refuses %v, and has %d reports", mode, refused, s.Head()+s.Held())
		}
	}
}

func TestAWitnessThatHangsCountsAsAHungDisk(t *testing.T) {
	s, err := OpenMirrored(t.TempDir(), WithWitness(filepath.Join(t.TempDir(), "witness"), "p0"))
	must(t, err)
	defer s.Close()
	must(t, s.Suspend(t.Context(), Holding))
	roll := s.outer.roll.path
	must(t, syscall.Mkfifo(roll, 0o600)) // To open it for writing hangs until it has a reader.
	answered := make(chan error)
	go func() { _, _, err := s.Save(t.Context(), typical(), nil); answered <- err }()
	for began := time.Now(); s.outer.writing.since.Load() == nil && time.Since(began) < time.Minute; {
		time.Sleep(time.Millisecond)
	}
	s.Position() // The status needs this meanwhile.
	timed := s.outer.writing.since.Swap(new(time.Now().Add(-stallLimit))) != nil
	if err := <-answered; !timed || !errors.Is(err, ErrStalled) {
		t.Errorf("the write is timed: %t, and the report gets %v", timed, err)
	}
	reader, err := os.Open(roll)
	must(t, err)
	must(t, reader.Close())
}
