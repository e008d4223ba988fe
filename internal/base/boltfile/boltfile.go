// Package boltfile opens bbolt files so that damage gives an error. bbolt itself
// meets a damaged page with a panic, and a short file with a memory fault.
package boltfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"crest/internal/base/durable"
)

// lockWait lets a node that was just killed let go of the file.
const lockWait = time.Second

// ErrDamaged means that the file is not as bbolt left it.
var ErrDamaged = errors.New("the file is damaged")

// DB is a bbolt database whose transactions are guarded.
type DB struct {
	*bolt.DB
	roots *rootWatch
}

// Create opens the file at path for writing. If the file or its folder is absent,
// it makes them and syncs their names, which bbolt does not.
func Create(path string) (DB, error) {
	dir := filepath.Dir(path)
	if err := durable.MakeDir(dir); err != nil {
		return DB{}, err
	}
	db, err := Open(path, false)
	if err != nil {
		return DB{}, err
	}
	if err := durable.Sync(dir); err != nil {
		return DB{}, errors.Join(err, db.Close())
	}
	return db, nil
}

// Open opens the file at path. Unless readOnly, it creates one that is absent.
func Open(path string, readOnly bool) (DB, error) {
	db, err := open(path, readOnly)
	if err != nil {
		return DB{}, err
	}
	err = db.View(func(tx *bolt.Tx) error {
		db.roots.committed.Store(uint64(tx.ID()))
		info, err := os.Stat(path)
		if err == nil && info.Size() < tx.Size() {
			err = fmt.Errorf("%w: it has %d of its %d bytes", ErrDamaged, info.Size(), tx.Size())
		}
		return err
	})
	if err != nil {
		return DB{}, errors.Join(err, db.Close())
	}
	return db, nil
}

func open(path string, readOnly bool) (db DB, err error) {
	var file *os.File
	options := bolt.Options{ReadOnly: readOnly, Timeout: lockWait, NoStatistics: true}
	options.OpenFile = func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
		file, err = os.OpenFile(name, flag, mode)
		return file, err
	}
	err = Guard(func() (err error) {
		db.DB, err = bolt.Open(path, 0o600, &options)
		return err
	})
	switch {
	case err == nil:
		db.roots = &rootWatch{file: file, pageSize: int64(db.Info().PageSize)}
	case errors.Is(err, ErrDamaged):
		// After a panic bbolt keeps its lock, and closing does not free it while the file is mapped.
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN)
		_ = file.Close()
	case errors.Is(err, bolterrors.ErrInvalid), errors.Is(err, bolterrors.ErrChecksum), lacksItsRoots(err):
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return db, err
}

// lacksItsRoots recognises bbolt's error for a file that ends within its first two pages, which has no type.
func lacksItsRoots(err error) bool { return strings.HasPrefix(err.Error(), "file size too small") }

// View runs a transaction that reads.
func (db DB) View(fn func(*bolt.Tx) error) error {
	if err := db.roots.check(); err != nil {
		return err
	}
	return Guard(func() error { return db.DB.View(fn) })
}

// Update runs a transaction that writes. If its commit fails, only opening the
// file again can tell whether it took effect.
func (db DB) Update(fn func(*bolt.Tx) error) error {
	if err := db.roots.check(); err != nil {
		return err
	}
	return Guard(func() error {
		// After a panic bbolt's own Update reads the free list again. If that panics
		// too, it keeps the write lock for ever. Rollback reads nothing.
		tx, err := db.Begin(true)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }() // After a commit there is nothing to undo.
		if err := fn(tx); err != nil {
			return err
		}
		id := uint64(tx.ID())
		if err := db.roots.checkFreeList(id - 1); err != nil {
			return err
		}
		if err := tx.Commit(); err != nil {
			return err
		}
		db.roots.committed.Store(id)
		return nil
	})
}

// Guard runs fn, and returns its panic or memory fault as ErrDamaged.
func Guard(fn func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
	}()
	return fn()
}
