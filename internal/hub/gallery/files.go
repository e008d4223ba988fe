package gallery

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/durable"
	"crest/internal/photo"
)

// sweepGap is how long a file may stay that nothing names, such as a part of a preview.
const sweepGap = 30 * time.Minute

const noteSuffix = ".json"

var errGap = errors.New("the photo's earlier bytes are gone")

// files holds photos of either size, or their first bytes, each in a file
// named by the hash of the whole. The hub that fetches a photo syncs it before the ledger names it. Any
// other file that a power cut has shortened or damaged fails its hash, and is copied or fetched again.
type files struct {
	dir string
	// writing is held during a change, and mu only to look at sizes.
	writing sync.Mutex
	mu      sync.RWMutex
	sizes   map[photo.ID]int
	// removals counts the files that have been deleted.
	removals atomic.Uint64
	failed   failure
}

// openFiles begins with none if the folder cannot be read. Photos are copies, and are fetched again.
func openFiles(dir string) *files {
	f := &files{dir: filepath.Join(dir, "photos"), sizes: map[photo.ID]int{}}
	f.failed.logging.Interval = time.Minute
	made := durable.MakeDir(f.dir)
	entries, err := os.ReadDir(f.dir)
	if err = cmp.Or(made, err); err != nil {
		f.failed.note(err)
	}
	for _, entry := range entries {
		var id photo.ID
		if info, err := entry.Info(); err == nil && id.UnmarshalText([]byte(entry.Name())) == nil {
			f.sizes[id] = int(info.Size())
		}
	}
	return f
}

func (f *files) path(id photo.ID) string { return filepath.Join(f.dir, id.String()) }

// note keeps the description of a preview beside its first bytes, so that a restarted hub can ask for the rest.
func (f *files) note(o photo.Offer) {
	data, _ := json.Marshal(o)
	_ = os.WriteFile(f.path(o.ID)+noteSuffix, data, 0o600) // without it, the preview starts again
}

func (f *files) dropNote(id photo.ID) { _ = os.Remove(f.path(id) + noteSuffix) }

// notes gives the descriptions of the unfinished previews.
func (f *files) notes() (offers []photo.Offer) {
	entries, _ := os.ReadDir(f.dir)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), noteSuffix) {
			var o photo.Offer
			if data, _ := os.ReadFile(filepath.Join(f.dir, entry.Name())); json.Unmarshal(data, &o) == nil {
				offers = append(offers, o)
			}
		}
	}
	return offers
}

// size tells how many of a photo's bytes are here. It does no I/O.
func (f *files) size(id photo.ID) int {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.sizes[id]
}

// tail gives what is here of a photo, from an offset on.
func (f *files) tail(id photo.ID, offset int) []byte {
	if offset < 0 || offset >= f.size(id) {
		return nil
	}
	data, _ := os.ReadFile(f.path(id))
	return data[min(offset, len(data)):]
}

// read gives a whole photo. If the file is not that, it is deleted, and the error is photo.ErrBadPreview.
func (f *files) read(id photo.ID) ([]byte, error) {
	data, err := os.ReadFile(f.path(id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if photo.Sum(data) != id {
		f.remove(id)
		return nil, photo.ErrBadPreview
	}
	return data, nil
}

// keep is read, for a photo that must then outlast a power cut.
func (f *files) keep(id photo.ID) ([]byte, error) {
	data, err := f.read(id)
	if err == nil {
		err = errors.Join(durable.Sync(f.path(id)), durable.Sync(f.dir))
	}
	return data, err
}

// write adds a photo's bytes from an offset on, but for those that are here.
func (f *files) write(id photo.ID, offset int, data []byte) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	size := f.size(id)
	if offset > size {
		return errGap
	}
	if offset+len(data) <= size {
		return nil
	}
	file, err := os.OpenFile(f.path(id), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		f.failed.note(err)
		_ = durable.MakeDir(f.dir) // It may be back for the next try.
		return err
	}
	_, err = file.WriteAt(data[size-offset:], int64(size))
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sizes[id] = offset + len(data)
	return nil
}

func (f *files) remove(id photo.ID) {
	f.writing.Lock()
	defer f.writing.Unlock()
	_ = os.Remove(f.path(id)) // if it stays, it is written over
	f.dropNote(id)
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.sizes, id)
	f.removals.Add(1)
}

// sweep deletes the files that are not to be kept, and were last written before a time.
func (f *files) sweep(keep func(photo.ID) bool, before time.Time) {
	f.mu.RLock()
	ids := slices.Collect(maps.Keys(f.sizes))
	f.mu.RUnlock()
	for _, id := range ids {
		if keep(id) {
			continue
		}
		if info, err := os.Stat(f.path(id)); err != nil || info.ModTime().Before(before) {
			f.remove(id)
		}
	}
}
