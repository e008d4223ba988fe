package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/model/report"
)

func TestReportsAndPhotosSurviveARestart(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "folder")
	s := openStore(t, dir)
	full, photos := typical(), [][]byte{[]byte("one"), []byte("two"), []byte("one")}
	_, _, err := s.Save(t.Context(), full, photos)
	must(t, err)
	saveText(t, s, "Inundación en Peñón", 2)
	id, boot := s.LogID(), s.boot
	must(t, s.Close())

	s, err = OpenReadOnly(dir)
	must(t, err)
	defer s.Close()
	got, err := scanAll(s)
	must(t, err)
	want := []Saved{{Seq: 1, Report: *full, Photos: 3}, {Seq: 2, Report: report.Report{ID: "Inundación en Peñón", Text: "Inundación en Peñón"}}}
	for i := range want {
		want[i].Report.Origin.ID = report.OriginID{Boot: boot, Counter: want[i].Seq}
	}
	if diff := cmp.Diff(want, got); diff != "" || s.LogID() != id {
		t.Errorf("log %d became %d: %s", id, s.LogID(), diff)
	}
	for n, photo := range photos {
		if got, err := s.Photo(1, n); !bytes.Equal(got, photo) {
			t.Errorf("photo %d = %q, %v", n, got, err)
		}
	}
	if _, err := s.Photo(1, 3); !errors.Is(err, ErrNotFound) {
		t.Errorf("a fourth photo: %v", err)
	}
	if err := s.Scan(0, 3, nil); !errors.Is(err, ErrNotFound) {
		t.Errorf("scanning past the head: %v", err)
	}
	if _, _, err := s.Save(t.Context(), typical(), photos); !errors.Is(err, ErrReadOnly) {
		t.Errorf("saving to a read-only log: %v", err)
	}
}

func TestTenRetriesAroundARestartSaveOneReport(t *testing.T) {
	dir := t.TempDir()
	firsts := make(chan bool, 10)
	for range 2 {
		s := openStore(t, dir)
		var wg sync.WaitGroup
		for range 5 {
			wg.Go(func() {
				r := &report.Report{ID: "a1", Reporter: "ana", Text: "Pelican Bridge is down"}
				seq, repeated, err := s.Save(t.Context(), r, [][]byte{[]byte("photo")})
				if seq != 1 || err != nil {
					t.Errorf("Save = %d, %v", seq, err)
				}
				if !repeated {
					firsts <- true
				}
			})
		}
		wg.Wait()
		if s.Head() != 1 || len(firsts) != 1 {
			t.Fatalf("head %d, with %d answers of a new report", s.Head(), len(firsts))
		}
		must(t, s.Close())
	}
}

func TestWhatCountsAsARetry(t *testing.T) {
	cases := []struct {
		report report.Report
		want   Result
	}{
		{report.Report{ID: "a2", Reporter: "ana", Text: "two people on roof"}, Result{Seq: 1}},
		{report.Report{ID: "a2", Reporter: "ana", Text: "three people on roof"}, Result{Err: ErrConflict}},
		{report.Report{ID: "a2", Reporter: "ana", Text: "two people on roof"}, Result{Seq: 1, Repeated: true}},
		{report.Report{ID: "2", Reporter: "anaa", Text: "another reporter"}, Result{Seq: 2}},
		{report.Report{ID: "a2", Text: "no reporter"}, Result{Seq: 3}},
		{report.Report{ID: "a2", Text: "no reporter"}, Result{Seq: 3, Repeated: true}},
		{report.Report{Reporter: "ana", Text: "no id"}, Result{Seq: 4}},
		{report.Report{Reporter: "ana", Text: "no id"}, Result{Seq: 5}},
	}
	var batch []Submission
	for i := range cases {
		batch = append(batch, Submission{Report: &cases[i].report})
	}
	together, apart := openStore(t, t.TempDir()).SaveAll(t.Context(), batch), openStore(t, t.TempDir())
	for i, c := range cases {
		alone := apart.SaveAll(t.Context(), batch[i:i+1])[0]
		for _, got := range []*Result{&alone, &together[i]} {
			if got.Origin.Boot = 0; got.Origin.Counter != got.Seq {
				t.Errorf("report %d got %v", i, *got)
			}
		}
		if c.want.Origin.Counter = c.want.Seq; alone != c.want || together[i] != c.want {
			t.Errorf("report %d got %v alone and %v in a batch; want %v", i, alone, together[i], c.want)
		}
	}
}

func TestOtherPhotosAreAConflictAndAreNotKept(t *testing.T) {
	dir := t.TempDir()
	s, r := openStore(t, dir), typical()
	_, _, err := s.Save(t.Context(), r, [][]byte{[]byte("roof")})
	must(t, err)
	for _, photos := range [][][]byte{nil, {[]byte("wall")}, {[]byte("roof"), []byte("wall")}} {
		if _, _, err := s.Save(t.Context(), r, photos); !errors.Is(err, ErrConflict) {
			t.Errorf("photos %q: %v", photos, err)
		}
	}
	if files, _ := filepath.Glob(filepath.Join(dir, "*", "*")); len(files) != 1 {
		t.Errorf("the folder holds %v", files)
	}
}

func TestRetriesAreFoundAtAnyAge(t *testing.T) {
	dir := t.TempDir()
	all := make([]Submission, 1<<16+5000)
	for i := range all {
		all[i].Report = &report.Report{ID: fmt.Sprint(i + 1), Text: "x"}
	}
	s := openStore(t, dir)
	for saved, size := 0, 1; saved < len(all); size += 97 {
		next := min(saved+size, len(all))
		must(t, s.SaveAll(t.Context(), all[saved:next])[0].Err)
		saved = next
	}
	// These lie on both sides of what a restart reads back from the log.
	retries := slices.Concat(all[:7000], all[len(all)-1000:])
	for restarts := range 2 {
		if restarts > 0 {
			must(t, s.Close())
			s = openStore(t, dir)
		}
		for i, got := range s.SaveAll(t.Context(), retries) {
			if id := retries[i].Report.ID; !got.Repeated || fmt.Sprint(got.Seq) != id {
				t.Fatalf("retry of report %s after %d restarts: %v", id, restarts, got)
			}
		}
	}
}

func TestSavingGoesOnDuringAScan(t *testing.T) {
	s := openStore(t, t.TempDir())
	fill(t, s, 3)
	must(t, s.Scan(1, 3, func(Saved) error {
		fill(t, s, 2000) // Enough to make the file grow.
		return nil
	}))
	if s.Head() != 4003 {
		t.Errorf("head = %d", s.Head())
	}
}

func TestHashTellsClonesApartFromWhereTheyPart(t *testing.T) {
	dir, clone := t.TempDir(), t.TempDir()
	a := openStore(t, dir)
	saveText(t, a, "shared", 1)
	must(t, os.CopyFS(clone, os.DirFS(dir)))
	b := openStore(t, clone)
	for i, s := range []*Store{a, b} {
		saveText(t, s, fmt.Sprint("own ", i), 2)
		saveText(t, s, "alike", 3)
	}
	for seq, same := range []bool{true, true, false, false} {
		x, errX := a.Hash(uint64(seq))
		y, errY := b.Hash(uint64(seq))
		must(t, errors.Join(errX, errY))
		if (x == y) != same {
			t.Errorf("hashes at %d are %x and %x", seq, x, y)
		}
	}
	if other := openStore(t, t.TempDir()); other.LogID() == a.LogID() {
		t.Error("two logs share an identity")
	}
}

func TestAFolderServesOneStore(t *testing.T) {
	dir := t.TempDir()
	s := openStore(t, dir)
	if _, err := Open(dir); !errors.Is(err, ErrInUse) {
		t.Errorf("second Open: %v", err)
	}
	must(t, s.Close())
	if _, _, err := s.Save(t.Context(), typical(), nil); !errors.Is(err, ErrClosed) {
		t.Errorf("Save after Close: %v", err)
	}
	if _, err := OpenReadOnly(t.TempDir()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("reading a folder without a log: %v", err)
	}
}
