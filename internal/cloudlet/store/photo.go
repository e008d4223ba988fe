package store

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"crest/internal/base/durable"

	"golang.org/x/sync/errgroup"
)

// spoolChunk is how much of a photo is written, and checked for room, at a time.
const spoolChunk = 32 << 10

// Upload is a photo on its way into the store. Its bytes wait on disk, so a slow
// sender holds no memory.
type Upload struct {
	digest Digest
	size   int64
	path   string // empty once kept or discarded
	// err is why the bytes could not be held. The digest is known all the same,
	// so a retry of a saved report is confirmed even on a full disk.
	err error
}

// Receive reads a photo to its end. It fails only if r does; trouble with the
// disk shows when the report is saved. The caller must Discard the upload.
func (s *Store) Receive(r io.Reader) (*Upload, error) {
	out := spool{space: s.space}
	u := &Upload{}
	if s.disk.readOnly() {
		out.err = ErrReadOnly
	} else if s.Stalled() {
		out.err = ErrStalled
	} else if out.file, out.err = os.CreateTemp(filepath.Join(s.dir, incomingDir), ""); out.err == nil {
		u.path = out.file.Name()
	}
	sum := sha256.New()
	chunks := bufio.NewWriterSize(io.MultiWriter(sum, &out), spoolChunk)
	size, err := chunks.ReadFrom(r)
	_ = chunks.Flush() // Neither writer fails.
	u.digest, u.size, u.err = Digest(sum.Sum(nil)), size, out.close()
	if err != nil || u.err != nil {
		u.Discard()
	}
	if err != nil {
		return nil, err
	}
	return u, nil
}

// Size returns the photo's length in bytes.
func (u *Upload) Size() int64 { return u.size }

// Digest returns the photo's SHA-256.
func (u *Upload) Digest() Digest { return u.digest }

// Spooled reports whether the disk took the photo's bytes. If not, saving it says why.
func (u *Upload) Spooled() bool { return u.err == nil }

// ReadBack fills buffer with the start of a photo that has not been saved yet.
func (u *Upload) ReadBack(buffer []byte) error {
	if u.err != nil {
		return u.err
	}
	f, err := os.Open(u.path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.ReadFull(f, buffer)
	return err
}

// Discard removes the photo, unless it was saved with a report.
func (u *Upload) Discard() {
	if u.path != "" {
		_ = os.Remove(u.path) // The next start removes what this cannot.
		u.path = ""
	}
}

// spool writes to a file while there is room for photos, and then only notes why not.
type spool struct {
	space *space
	file  *os.File
	err   error
}

func (w *spool) Write(p []byte) (int, error) {
	if w.err == nil && w.space.after(len(p)) >= textOnly {
		w.err = ErrNoRoomForPhotos
	}
	if w.err == nil {
		_, w.err = w.file.Write(p)
	}
	return len(p), nil
}

func (w *spool) close() error {
	if w.file == nil {
		return w.err
	}
	return errors.Join(w.err, w.file.Close())
}

// keepPhotos makes uploads durable under their own names.
func (s *Store) keepPhotos(uploads []*Upload) error {
	var group errgroup.Group // Syncs that overlap share one flush of the file system's journal.
	for _, u := range uploads {
		if u.Spooled() {
			s.space.photos.add(u.size)
		}
		group.Go(func() error { return u.keep(s.photoPath(u.digest)) })
	}
	err := group.Wait()
	if err == nil {
		err = durable.Sync(filepath.Join(s.dir, photoDir))
	}
	if isFull(err) {
		return ErrNoRoomForPhotos
	}
	return err
}

func (u *Upload) keep(path string) error {
	if u.err != nil {
		return u.err
	}
	if err := durable.Sync(u.path); err != nil {
		return err
	}
	if err := os.Rename(u.path, path); err != nil {
		return err
	}
	u.path = ""
	return nil
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (s *Store) photoPath(d Digest) string { return d.pathIn(s.dir) }

func (d Digest) pathIn(dir string) string {
	return filepath.Join(dir, photoDir, hex.EncodeToString(d[:]))
}

// Photo returns the original bytes of a report's nth photo, counting from 0.
func (s *Store) Photo(seq uint64, n int) ([]byte, error) {
	r, err := s.record(seq)
	if err != nil {
		return nil, err
	}
	photos := r.photos()
	if n < 0 || n >= len(photos) {
		return nil, fmt.Errorf("photo %d of report %d is %w", n, seq, ErrNotFound)
	}
	data, err := s.PhotoFile(photos[n])
	if err != nil {
		s.noticePhoto(photos[n])
		return nil, fmt.Errorf("read photo %d of report %d: %w", n, seq, err)
	}
	return data, nil
}

// Digests lists a report's photos.
func (s *Store) Digests(seq uint64) ([]Digest, error) {
	r, err := s.record(seq)
	return r.photos(), err
}

func (r record) photos() []Digest {
	_, photos, _ := decodeContent(r.content) // A void has none.
	return photos
}

// PhotoFile returns the photo with a digest, if the store has it whole.
func (s *Store) PhotoFile(d Digest) ([]byte, error) { return PhotoIn(s.dir, d) }

// PhotoIn is PhotoFile for a store's folder, which another process may have open.
func PhotoIn(dir string, d Digest) ([]byte, error) {
	data, err := os.ReadFile(d.pathIn(dir))
	if err == nil && sha256.Sum256(data) != d {
		return nil, fmt.Errorf("it fails its checksum: %w", ErrCorrupt)
	}
	return data, err
}

// HasPhoto reports whether a photo is known to be whole and durable here.
func (s *Store) HasPhoto(d Digest) bool {
	_, err := s.PhotoFile(d)
	return err == nil && durable.Sync(filepath.Join(s.dir, photoDir)) == nil
}

// PhotoLost reports whether an error of PhotoFile proves that the store does not have the photo.
func PhotoLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) }

// replaceLost takes from a retry the photos that have been lost since the report was saved.
func (s *Store) replaceLost(uploads []*Upload) {
	for _, u := range uploads {
		if _, err := s.PhotoFile(u.digest); PhotoLost(err) {
			_ = s.keepPhotos([]*Upload{u}) // The report's receipt holds without it.
		}
	}
}

// KeepPhoto makes durable a photo from the log's twin, ahead of its report.
func (s *Store) KeepPhoto(data []byte) error {
	u, err := s.Receive(bytes.NewReader(data))
	if err != nil {
		return err
	}
	defer u.Discard()
	return s.keepPhotos([]*Upload{u})
}

// DropPhoto frees the space of a photo that the log's twin has whole.
func (s *Store) DropPhoto(d Digest) error {
	info, err := os.Stat(s.photoPath(d))
	if err != nil {
		return err
	}
	s.space.photos.add(-info.Size())
	return os.Remove(s.photoPath(d))
}
