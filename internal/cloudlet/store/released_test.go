package store

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"crest/internal/base/boltfile"
	"crest/internal/model/report"
)

// released returns a folder as a release left it. A log has 600 reports of ana's, one of ben's without
// an id, and one with a photo and a contact. One that holds reports has 20 of ana's, and one without an id.
func released(t *testing.T, name string) string {
	archive, err := zip.OpenReader("testdata/" + name + ".zip")
	must(t, err)
	defer archive.Close()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, archive))
	return dir
}

func TestTheLogsOfReleasesOpenWhole(t *testing.T) {
	for release, keptContacts := range map[string]bool{"62bce8a": true, "e62e221": false} {
		dir := released(t, "log-"+release)
		for range 2 {
			s := openStore(t, dir)
			fill(t, s, 3000) // Their keys go among the release's.
			for i := range uint64(600) {
				r := &report.Report{ID: fmt.Sprint("r", i+1), Reporter: "ana", Text: fmt.Sprint("fire ", i+1)}
				if seq, repeated, err := s.Save(t.Context(), r, nil); seq != i+1 || !repeated {
					t.Fatalf("%s: a retry of %s gets %d, %t, %v", release, r.ID, seq, repeated, err)
				}
			}
			retry := func(text, contact string) error {
				_, _, err := s.Save(t.Context(), &report.Report{ID: "p", Reporter: "ben", Text: text, Contact: contact}, [][]byte{[]byte("photo")})
				return err
			}
			if retry("roof", "555") != nil || !errors.Is(retry("wall", "555"), ErrConflict) || errors.Is(retry("roof", "556"), ErrConflict) != keptContacts {
				t.Errorf("%s: retries get %v, %v and %v", release, retry("roof", "555"), retry("wall", "555"), retry("roof", "556"))
			}
			photo, err := s.Photo(602, 0)
			if position, _ := s.Position(); string(photo) != "photo" || position.Voids > 0 {
				t.Errorf("%s: the photo is %q, %v, in a log at %+v", release, photo, err, position)
			}
			must(t, s.Close())
		}
	}
}

func TestTheHeldReportsOfReleasesAreAllAdmitted(t *testing.T) {
	for _, release := range []string{"62bce8a", "e62e221"} {
		for _, damaged := range []bool{false, true} {
			dir := released(t, "held-"+release)
			if image := readLog(t, dir); damaged {
				root, _, _ := boltfile.NewestRoot(bytes.NewReader(image))
				clear(image[int64(root.FreeList())*root.PageSize():][:root.PageSize()])
				writeLog(t, dir, image)
			}
			s, err := OpenMirrored(dir)
			must(t, err)
			holdAll(t, s, &report.Report{ID: "h3", Reporter: "ana", Text: "flood 3"}, &report.Report{ID: "last", Text: "over"})
			must(t, s.Close())
			all, err := scanAll(openStore(t, dir))
			if len(all) != 22 || all[21].Report.ID != "last" || err != nil {
				t.Errorf("%s, damaged=%t: the log is %v, %v", release, damaged, all, err)
			}
		}
	}
}

func TestAMigrationThatMeetsDamageLosesNothingUnnoticed(t *testing.T) {
	want, err := scanAll(openStore(t, released(t, "log-62bce8a")))
	must(t, err)
	const page = 4096
	for at := 0; at < len(readLog(t, released(t, "log-62bce8a"))); at += page {
		dir := released(t, "log-62bce8a")
		image := readLog(t, dir)
		clear(image[at:][:page])
		writeLog(t, dir, image)
		s, err := Open(dir)
		if err != nil {
			if !strings.Contains(err.Error(), "start that release") || !bytes.Equal(readLog(t, dir), image) {
				t.Errorf("with damage at %d, the file has changed, or the refusal is: %v", at, err)
			}
			continue
		}
		if got, err := scanAll(s); len(got) != len(want) && !errors.Is(err, ErrCorrupt) {
			t.Errorf("with damage at %d, %d reports are left: %v", at, len(got), err)
		}
		must(t, s.Close())
	}
}

var releasedFolders = []string{"log-068a042", "log-62bce8a", "log-e62e221", "held-068a042", "held-62bce8a", "held-e62e221"}

func wantMigrated(t *testing.T, dir string, want []Saved) {
	t.Helper()
	s := openStore(t, dir)
	got, err := scanAll(s)
	must(t, errors.Join(err, s.Close()))
	same := func(a, b Saved) bool {
		return a.Report.Origin.ID == b.Report.Origin.ID && reflect.DeepEqual(a.Report.Words(), b.Report.Words())
	}
	if len(want) == 0 || !slices.EqualFunc(got, want, same) {
		t.Errorf("%d reports have become %d, or have changed", len(want), len(got))
	}
}

func TestAMigrationThatWasKilledBeginsAgain(t *testing.T) {
	for _, name := range releasedFolders {
		whole := openStore(t, released(t, name))
		want, err := scanAll(whole)
		must(t, errors.Join(err, whole.Close()))
		draft := readLog(t, whole.dir)
		for _, written := range []int{0, 5000, len(draft) / 2, len(draft) - 1, len(draft)} {
			dir := released(t, name)
			incoming := filepath.Join(dir, incomingDir)
			must(t, errors.Join(os.MkdirAll(incoming, 0o700), os.WriteFile(filepath.Join(incoming, logFile), draft[:written], 0o600)))
			wantMigrated(t, dir, want)
		}
	}
}
