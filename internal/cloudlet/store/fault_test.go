package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"crest/internal/cloudlet/store/tape"
	"crest/internal/model/report"
)

// failNextCommit makes one commit fail, after its bytes reached the file or before.
func failNextCommit(t testing.TB, s *Store, written bool) {
	must(t, s.change(t.Context(), func(state) error {
		s.persist = func(entries []entry) error {
			s.persist = s.disk.write
			if written {
				return errors.Join(syscall.EIO, s.disk.write(entries))
			}
			return syscall.EIO
		}
		return nil
	}))
}

func readLog(t *testing.T, dir string) []byte {
	data, err := os.ReadFile(filepath.Join(dir, logFile))
	must(t, err)
	return data
}

// spoil changes a text in every file that has it.
func spoil(t *testing.T, dir, text, into string) {
	for _, path := range []string{filepath.Join(dir, logFile), filepath.Join(dir, witnessFile)} {
		data, err := os.ReadFile(path)
		must(t, errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(data, []byte(text), []byte(into)), 0o600)))
	}
}

var errLacking = errors.New("the log says that it lacks reports")

// scanImage returns the reports that a store finds in a log file and a spare with these bytes.
func scanImage(t *testing.T, image, spare []byte) ([]Saved, error) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, logFile), image, 0o600))
	must(t, os.WriteFile(filepath.Join(dir, witnessFile), spare, 0o600))
	s, err := Open(dir)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	all, err := scanAll(s)
	if _, lacking := s.Identity(); lacking {
		return all, errLacking
	}
	return all, err
}

func TestAFailedCommitAcknowledgesNothing(t *testing.T) {
	for _, written := range []bool{false, true} {
		s := openStore(t, t.TempDir())
		saveText(t, s, "first", 1)
		failNextCommit(t, s, written)
		r := typical()
		for _, got := range s.SaveAll(t.Context(), []Submission{{Report: r}, {Report: r}}) {
			if !errors.Is(got.Err, syscall.EIO) || got.Seq != 0 || s.Head() != 1 {
				t.Errorf("written=%t: got %v at head %d", written, got, s.Head())
			}
		}
		if seq, repeated, err := s.Save(t.Context(), r, nil); seq != 2 || repeated != written || err != nil {
			t.Errorf("written=%t: retry = %d, %t, %v", written, seq, repeated, err)
		}
		saveText(t, s, "third", 3)
	}
}

// A power cut during a commit leaves any of its data sectors written under the
// old root, or all of them and any part of the new root.
func TestAcknowledgedReportsSurviveATornCommit(t *testing.T) {
	dir := t.TempDir()
	s := openStore(t, dir)
	for range 10 {
		fill(t, s, 10)
	}
	acknowledged, err := scanAll(s)
	must(t, err)
	before := readLog(t, dir)
	spare, err := os.ReadFile(filepath.Join(dir, witnessFile))
	must(t, err)
	fill(t, s, 100)
	after := readLog(t, dir)

	random, roots := rand.New(rand.NewPCG(1, 1)), tape.BodyAt
	for trial := range 40 {
		image := make([]byte, len(after))
		copy(image, before)
		from, to, step := roots, len(after), 512
		if trial%2 == 0 {
			copy(image[roots:], after[roots:])
			from, to, step = 0, roots, 32
		}
		for at := from; at < to; at += step {
			if random.IntN(2) == 0 {
				copy(image[at:at+step], after[at:])
			}
		}
		got, err := scanImage(t, image, spare)
		if err != nil || len(got) != 100 && len(got) != 200 || !reflect.DeepEqual(got[:100], acknowledged) {
			t.Fatalf("trial %d: %d reports, %v", trial, len(got), err)
		}
	}
}

func TestDamageIsAnErrorAndNeverAnotherReport(t *testing.T) {
	dir := t.TempDir()
	s := openStore(t, dir)
	fill(t, s, 150)
	want, err := scanAll(s)
	must(t, err)
	whole := readLog(t, dir)

	random, page, noticed := rand.New(rand.NewPCG(2, 2)), tape.PageBytes, 0
	for trial := range 150 {
		image := slices.Clone(whole)
		start := tape.BodyAt + page*(random.IntN((len(whole)-tape.BodyAt)/page+2)-2)
		if start < tape.BodyAt {
			start = tape.BodyAt - (tape.BodyAt-start)/page*tape.SlotBytes
		}
		switch trial % 4 {
		case 0:
			image[start+random.IntN(page)] ^= 1 << random.IntN(8)
		case 1:
			image[start+random.IntN(64)] ^= 1 << random.IntN(8) // A root's head.
		case 2:
			clear(image[start : start+page])
		case 3:
			image = image[:random.IntN(start)]
		}
		got, err := scanImage(t, image, nil)
		if err != nil {
			noticed++
		}
		if !reflect.DeepEqual(got, want[:len(got)]) && len(got) > 0 || err == nil && len(got) != len(want) {
			t.Fatalf("trial %d: %d reports, some wrong or silently missing (%v)", trial, len(got), err)
		}
	}
	if noticed < 30 {
		t.Errorf("only %d trials hit anything", noticed)
	}
}

func TestADamagedReportDoesNotStopTheCloudlet(t *testing.T) {
	dir := t.TempDir()
	s := openStore(t, dir)
	saveText(t, s, "two people on roof", 1)
	_, _, err := s.Save(t.Context(), typical(), [][]byte{[]byte("photo")})
	must(t, errors.Join(err, s.Close()))
	spoil(t, dir, "two people", "ten people")
	photos, _ := filepath.Glob(filepath.Join(dir, photoDir, "*"))
	must(t, os.WriteFile(photos[0], []byte("other"), 0o600))

	s = openStore(t, dir)
	if _, err := scanAll(s); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "report 1 ") {
		t.Errorf("Scan: %v", err)
	}
	if _, err := s.Photo(2, 0); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Photo: %v", err)
	}
	saveText(t, s, "two people on roof", 3)
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, errors.Join(prepareFolder(dir, false), createLog(dir, state{Version: 99})))
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "format 99") {
		t.Errorf("Open: %v", err)
	}
}

func TestAFillingDiskRefusesPhotosThenTextButNotCuts(t *testing.T) {
	s := openStore(t, t.TempDir())
	must(t, s.SetClock(time.Now(), time.Now(), 0))
	original, photos := typical(), [][]byte{[]byte("photo")}
	_, _, err := s.Save(t.Context(), original, photos)
	must(t, err)
	for _, c := range []struct {
		free        int64
		logged      fullness
		photo, text error
	}{
		{1 << 30, low, nil, nil},
		{100 << 20, textOnly, ErrNoRoomForPhotos, nil},
		{1 << 20, cutsOnly, ErrNoRoomForPhotos, ErrDiskFull},
		{50 << 30, roomy, nil, nil},
	} {
		s.space.measure = func() (free, total int64) { return c.free, 100 << 30 }
		_, _, photoErr := s.Save(t.Context(), typical(), photos)
		_, _, textErr := s.Save(t.Context(), typical(), nil)
		if logged := fullness(s.space.logged.Load()); !errors.Is(photoErr, c.photo) || !errors.Is(textErr, c.text) || logged != c.logged {
			t.Errorf("%d bytes free: photo %v, text %v, level %d", c.free, photoErr, textErr, logged)
		}
		if seq, _, err := s.Save(t.Context(), original, photos); seq != 1 {
			t.Errorf("%d bytes free: retry of a saved report: %v", c.free, err)
		}
		if cut, err := s.CutAt(t.Context(), time.Now().Add(10*time.Millisecond)); cut != s.Head() || err != nil {
			t.Errorf("%d bytes free: cut = %d, %v", c.free, cut, err)
		}
	}
}

func TestALogThatCannotGrowIsAFullDisk(t *testing.T) {
	s := openStore(t, t.TempDir())
	s.persist = func([]entry) error { return &os.PathError{Op: "sync", Path: logFile, Err: syscall.ENOSPC} }
	if _, _, err := s.Save(t.Context(), typical(), nil); !errors.Is(err, ErrDiskFull) {
		t.Errorf("got %v", err)
	}
}

func FuzzDecodeContent(f *testing.F) {
	f.Add(encodeContent(typical(), []Digest{{}}))
	f.Add(encodeContent(&report.Report{}, nil))
	f.Fuzz(func(t *testing.T, content []byte) {
		first, _, err := decodeContent(content)
		if err != nil {
			return
		}
		second, _, err := decodeContent(encodeContent(&first, nil))
		if err != nil || fmt.Sprint(first.Location) != fmt.Sprint(second.Location) || first.Text != second.Text {
			t.Errorf("%v became %v, %v", first, second, err)
		}
	})
}
