package store

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/model/report"
)

func TestAStoreKeepsToItsDeclaredSizeAndAnArchiveMakesRoom(t *testing.T) {
	t.Parallel()
	const size = 10e6
	dir, archive := t.TempDir(), filepath.Join(t.TempDir(), photoDir)
	options := []Option{WithSize(size), WithPleas(func(r *report.Report) bool { return r.Danger })}
	s, err := Open(dir, options...)
	must(t, err)
	var saved []Digest
	savePhoto := func() error {
		photo, err := s.Receive(io.LimitReader(rand.Reader, 200_000))
		must(t, err)
		defer photo.Discard()
		if err = s.SaveAll(t.Context(), []Submission{{Report: &report.Report{Text: "a tree is down"}, Photos: []*Upload{photo}}})[0].Err; err == nil {
			saved = append(saved, photo.Digest())
		}
		return err
	}
	for err == nil && len(saved) < 100 {
		err = savePhoto()
	}
	if !errors.Is(err, ErrNoRoomForPhotos) || len(saved) < 35 {
		t.Fatalf("after %d photos: %v", len(saved), err)
	}
	for err = nil; err == nil && s.Head() < 5000; {
		text := ""
		for range 100 {
			text += rand.Text()
		}
		_, _, err = s.Save(t.Context(), &report.Report{Text: text}, nil)
	}
	_, _, plea := s.Save(t.Context(), &report.Report{Text: "help", Danger: true}, nil)
	if used := bytesIn(dir) + bytesIn(filepath.Join(dir, photoDir)); !errors.Is(err, ErrDiskFull) || plea != nil || used > size {
		t.Fatalf("with %d bytes, a text gives %v, and a plea %v", used, err, plea)
	}

	inside := filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink(filepath.Join(dir, photoDir), inside))
	if _, _, err := ArchivePhotos(dir, inside, time.Now()); err == nil {
		t.Fatal("the store's own folder is taken for an archive")
	}
	if count, _, err := ArchivePhotos(dir, archive, time.Now().Add(-time.Hour)); count != 0 || err != nil {
		t.Fatalf("%d new photos were moved: %v", count, err)
	}
	_, _, err = ArchivePhotos(dir, archive, time.Now())
	for _, digest := range saved {
		_, failure := PhotoIn(filepath.Dir(archive), digest)
		must(t, errors.Join(err, failure))
	}
	must(t, s.Close())
	s, err = Open(dir, options...)
	must(t, errors.Join(err, savePhoto(), s.Close()))
}
