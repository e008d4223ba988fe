package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// recountEvery is how soon a store notices that photos were moved away.
const recountEvery = time.Minute

// WithSize has the store treat its folder as a disk of so many bytes, or of no more than it has if that is 0.
// Pleas are still saved beyond that.
func WithSize(bytes int64) Option {
	return func(s *Store) {
		if bytes == 0 {
			return
		}
		disk := s.space.measure
		s.space.measure = func() (int64, int64) {
			left := max(bytes-bytesIn(s.dir)-bytesIn(filepath.Join(s.dir, incomingDir))-bytesIn(filepath.Join(s.dir, indexDir))-s.space.photos.bytes(s.dir), 0)
			if free, total := disk(); total > 0 && free < left {
				return free, min(total, bytes)
			}
			return left, bytes
		}
	}
}

// photoTally follows the size of the folder of photos, which takes too long to read for each report.
type photoTally struct {
	// added is all that this process has put there, and rest what the last count found beside that.
	added, rest atomic.Int64
	first       sync.Once
	recounts    rate.Sometimes
}

func (t *photoTally) bytes(storeDir string) int64 {
	count := func() {
		added := t.added.Load()
		t.rest.Store(bytesIn(filepath.Join(storeDir, photoDir)) - added)
	}
	t.first.Do(func() { t.recounts.Interval = recountEvery; t.recounts.Do(count) })
	t.recounts.Do(func() { go count() })
	return t.rest.Load() + t.added.Load()
}

// add takes the size of a photo, which fills whole blocks.
func (t *photoTally) add(size int64) {
	const block = 4096
	t.added.Add((size + block - 1) / block * block)
}

// bytesIn returns the room that a folder's own files take.
func bytesIn(dir string) (total int64) {
	_ = eachFile(dir, func(info fs.FileInfo) error { // What cannot be read counts as nothing.
		const unit = 512
		total += info.Sys().(*syscall.Stat_t).Blocks * unit
		return nil
	})
	return total
}

func eachFile(dir string, visit func(fs.FileInfo) error) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	for {
		entries, err := folder.ReadDir(1024)
		for _, entry := range entries {
			if info, gone := entry.Info(); gone == nil && info.Mode().IsRegular() {
				if err := visit(info); err != nil {
					return err
				}
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
