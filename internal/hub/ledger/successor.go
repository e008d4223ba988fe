package ledger

import (
	"errors"
	"os"
	"path/filepath"

	"crest/internal/base/boltfile"
	"crest/internal/base/durable"
)

// batchBytes is how much a successor writes at a time.
const batchBytes = 16 << 20

// successor is a new live file, which replaces the present one whole or not at all.
type successor struct {
	disk
	present *disk
	batch   []record
	size    int
}

func (d *disk) successor() *successor {
	return &successor{disk: disk{path: d.path + ".new", shelf: newShelf(d.shelf.folder), texts: newTexts()}, present: d}
}

func (s *successor) add(r record) error {
	if s.batch, s.size = append(s.batch, r), s.size+len(r.value); s.size < batchBytes {
		return nil
	}
	return s.finish()
}

// finish makes all that was added durable, with some last records.
func (s *successor) finish(last ...record) (err error) {
	if s.db.DB == nil {
		_ = os.Remove(s.path) // Only a crash leaves one.
		if s.db, err = boltfile.Create(s.path); err != nil {
			return err
		}
	}
	batch := append(s.batch, last...)
	s.batch, s.size = nil, 0
	return s.store(batch)
}

// takeOver follows finish. If it fails, the ledger must be opened again.
func (s *successor) takeOver(volumes []Volume) error {
	d := s.present
	if err := os.Rename(s.path, d.path); err != nil {
		return err
	}
	d.swapping.Lock()
	d.db, s.db = s.db, d.db
	d.shelf.set(volumes)
	d.texts.Purge()
	d.swapping.Unlock()
	return durable.Sync(filepath.Dir(d.path))
}

// discard closes whichever of the two files is not the ledger's.
func (s *successor) discard() {
	if s.db.DB != nil {
		_ = errors.Join(s.db.Close(), os.Remove(s.path)) // The next successor replaces what is left.
	}
}
