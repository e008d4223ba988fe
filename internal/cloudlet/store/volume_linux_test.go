package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/clock"
	"crest/internal/cloudlet/store/storetest"
	"crest/internal/model/report"
)

func TestVolumeFilledToTheLastByte(t *testing.T) {
	dir, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	s := openStore(t, filepath.Join(dir, "store"))
	must(t, s.SetClock(time.Now(), time.Now(), 0))
	for seq := range uint64(20) {
		saveText(t, s, fmt.Sprint("before ", seq), seq+1)
	}

	// Another program takes the space after the store has looked.
	s.space.measure = func() (free, total int64) { return 1 << 40, 1 << 40 }
	filler := filepath.Join(dir, "filler")
	if err := os.WriteFile(filler, make([]byte, 17<<20), 0o600); !isFull(err) {
		t.Fatalf("filling the volume: %v", err)
	}
	if _, _, err := s.Save(t.Context(), typical(), [][]byte{[]byte("photo")}); !errors.Is(err, ErrNoRoomForPhotos) {
		t.Errorf("saving a photo: %v", err)
	}
	long := &report.Report{ID: "long", Text: strings.Repeat("x", 200_000)}
	if _, _, err := s.Save(t.Context(), long, nil); !errors.Is(err, ErrDiskFull) {
		t.Errorf("saving text: %v", err)
	}
	for range 10 {
		if cut, err := s.CutAt(t.Context(), time.Now().Add(5*time.Millisecond)); cut != 20 || err != nil {
			t.Fatalf("cut on a full volume = %d, %v", cut, err)
		}
	}

	must(t, os.Remove(filler))
	saveText(t, s, "after", 21)
	if all, err := scanAll(s); len(all) != 21 || err != nil {
		t.Errorf("scanned %d reports: %v", len(all), err)
	}
}

func TestAFullVolumeStopsNoStartAndNoCut(t *testing.T) {
	volume, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	dir, filler := filepath.Join(volume, "store"), filepath.Join(volume, "filler")
	must(t, openStore(t, dir).Close())
	var s *Store
	for range 3 {
		_ = os.Remove(filler)
		if err := os.WriteFile(filler, make([]byte, 17<<20), 0o600); !isFull(err) {
			t.Fatalf("filling the volume: %v", err)
		}
		s = openStore(t, dir)
		must(t, s.SetClock(time.Now(), time.Now(), 0))
		for range 5 {
			if _, err := s.CutAt(t.Context(), time.Now().Add(5*time.Millisecond)); err != nil {
				t.Fatalf("cut on a full volume: %v", err)
			}
		}
		if _, _, err := s.Save(t.Context(), typical(), nil); !errors.Is(err, ErrDiskFull) {
			t.Errorf("saving text: %v", err)
		}
		must(t, s.Close())
	}
	s = openStore(t, dir)
	// A state that outgrows the log's free pages needs the ballast.
	must(t, s.changeTime(t.Context(), func(next state) error {
		next.Timeline.Gaps = make([]clock.Gap, 500)
		return s.commit(next)
	}))
	must(t, os.Remove(filler))
	saveText(t, s, "after", 1)
	if info, err := os.Stat(filepath.Join(dir, ballastFile)); err != nil || info.Size() != ballastBytes {
		t.Errorf("the ballast is not back: %v", err)
	}
}

func TestAMigrationOnANearlyFullVolumeIsWholeOrChangesNothing(t *testing.T) {
	volume, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	dir, filler := filepath.Join(volume, "store"), filepath.Join(volume, "filler")
	for _, name := range releasedFolders {
		want, err := scanAll(openStore(t, released(t, name)))
		must(t, errors.Join(err, os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(released(t, name)))))
		before := readLog(t, dir)
		_ = os.WriteFile(filler, make([]byte, 17<<20), 0o600) // It takes what there is.
		full, err := os.Stat(filler)
		must(t, err)
		for free := int64(0); ; free += 16 << 10 {
			must(t, os.Truncate(filler, full.Size()-free))
			s, err := Open(dir)
			if err == nil {
				must(t, errors.Join(s.Close(), os.Remove(filler)))
				break
			}
			if !bytes.Equal(readLog(t, dir), before) {
				t.Fatalf("%s, %d bytes free: the log has changed, and the start fails: %v", name, free, err)
			}
		}
		wantMigrated(t, dir, want)
	}
}
