package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"crest/internal/base/boltfile"
	"crest/internal/base/mapping"
)

// readsPerTrim is how often the pages that reads have touched are let go. The
// kernel maps 64 KB around each, so this bounds them at about 8 MB.
const readsPerTrim = 128

// disk is the embedded database: sorted tables, changed by atomic durable writes.
type disk struct {
	path     string
	readOnly bool

	mu sync.RWMutex // held for writing only to replace db
	db boltfile.DB
	// checked means that the file's pages were found to fit together, and no write has met damage since.
	checked atomic.Bool
	// fault, which only tests set, can fail any operation.
	fault func() error

	reads atomic.Uint64

	// witness is nil if the file is read-only, or is not yet the folder's log.
	witness *witness
}

func newDisk(dir string, readOnly bool) *disk {
	return &disk{path: filepath.Join(dir, logFile), readOnly: readOnly}
}

// createDisk makes a database in dir that holds one entry.
func createDisk(dir string, first entry) error {
	db, err := boltfile.Open(filepath.Join(dir, logFile), false)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bolt.Tx) error {
		for _, t := range []table{stateTable, logTable, retryTable, waitingTable, correctionTable} {
			if _, err := tx.CreateBucket([]byte(t)); err != nil {
				return err
			}
		}
		return put(tx, []entry{first})
	})
	return errors.Join(err, db.Close())
}

// reopen forgets what it knew of the file, and makes what it finds there durable.
// If that fails, the file may still be open for reading.
func (d *disk) reopen() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget() // Whatever was wrong with it is why it is being replaced.
	err := corrupt(d.open())
	if err != nil {
		d.forget()
		d.db, _ = boltfile.Open(d.path, true)
	}
	return err
}

func (d *disk) forget() {
	if d.db.DB != nil {
		_ = d.db.Close()
		d.db.DB = nil
	}
}

func (d *disk) open() error {
	if err := d.injected(); err != nil {
		return err
	}
	info, err := os.Stat(d.path)
	if err != nil {
		return err
	}
	if info.Size() == 0 { // bbolt would take it for a new file.
		return fmt.Errorf("%s is empty: %w", logFile, ErrCorrupt)
	}
	if err := d.witness.mendRoot(); err != nil {
		return err
	}
	if d.readOnly {
		d.db, err = boltfile.Open(d.path, true)
		return err
	}
	if !d.checked.Load() {
		if err := boltfile.Check(d.path); err != nil {
			return err
		}
		d.checked.Store(true)
	}
	// It syncs the name too, which a repair has just replaced.
	if d.db, err = boltfile.Create(d.path); err != nil {
		return err
	}
	return rewriteStart(d.path, 2*d.db.Info().PageSize)
}

// rewriteStart writes bbolt's two root pages again, and syncs them. After a kill
// or a failed fsync, the newer may exist only in the kernel's cache, where it
// may even count as clean. The pages that it points to were synced before it.
func rewriteStart(path string, size int) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	roots := make([]byte, size)
	if _, err := f.ReadAt(roots, 0); err != nil {
		return err
	}
	if _, err := f.WriteAt(roots, 0); err != nil {
		return err
	}
	return f.Sync()
}

func (d *disk) close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.db.DB == nil {
		return nil
	}
	return d.db.Close()
}

// write stores all entries or none. If it fails, only reopen can tell which.
func (d *disk) write(entries []entry) error {
	return d.use(func(db boltfile.DB) error {
		err := corrupt(db.Update(func(tx *bolt.Tx) error { return put(tx, entries) }))
		if errors.Is(err, ErrCorrupt) {
			d.checked.Store(false)
		}
		return err
	})
}

func put(tx *bolt.Tx, entries []entry) error {
	for _, e := range entries {
		b, err := bucket(tx, e.table)
		if err != nil {
			return err
		}
		switch {
		case e.value == nil:
			err = b.Delete(e.key)
		case e.table == retryTable:
			err = putLinked(b, e.key, e.value)
		default:
			err = b.Put(e.key, e.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func bucket(tx *bolt.Tx, t table) (b *bolt.Bucket, err error) {
	if b = tx.Bucket([]byte(t)); b == nil {
		return nil, fmt.Errorf("no %s table: %w", t, ErrCorrupt)
	}
	if t == logTable {
		b.FillPercent = 1 // It only grows at its end.
	}
	return b, nil
}

// get returns a copy of a key's payload, or nil if the key is absent. It checks
// the value before it copies, since a damaged one can claim gigabytes.
func (d *disk) get(t table, key []byte) (payload []byte, err error) {
	err = d.view(t, func(b *bolt.Bucket) error {
		found, _, _, err := locate(b, t, key)
		payload = bytes.Clone(found.payload)
		return err
	})
	return payload, err
}

// walk visits a table's entries from a key on, until visit returns false. They
// are valid only during the visit, which must be brief: the file cannot grow
// past its mapping meanwhile.
func (d *disk) walk(t table, from []byte, visit func(key, value []byte) bool) error {
	return d.view(t, func(b *bolt.Bucket) error {
		c := b.Cursor()
		for k, v := c.Seek(from); k != nil && visit(k, v); k, v = c.Next() {
		}
		return nil
	})
}

func (d *disk) view(t table, read func(*bolt.Bucket) error) error {
	return d.use(func(db boltfile.DB) error {
		return db.View(func(tx *bolt.Tx) error {
			b, err := bucket(tx, t)
			if err != nil {
				return err
			}
			if d.reads.Add(1)%readsPerTrim == 0 {
				mapping.Trim(tx)
			}
			return read(b)
		})
	})
}

func (d *disk) use(fn func(boltfile.DB) error) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if err := d.injected(); err != nil {
		return err
	}
	if d.db.DB == nil {
		return fmt.Errorf("%s could not be reopened after a failed write; check the disk", d.path)
	}
	err := corrupt(fn(d.db))
	if errors.Is(err, bolterrors.ErrDatabaseNotOpen) {
		return ErrClosed
	}
	return err
}

func (d *disk) injected() error {
	if d.fault == nil {
		return nil
	}
	return d.fault()
}

// corrupt gives damage that bbolt met the name that callers know.
func corrupt(err error) error {
	if errors.Is(err, boltfile.ErrDamaged) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	return err
}
