// Package boltfile opens a hub's bbolt files so that damage gives an error.
// bbolt itself meets a damaged page with a panic, and a short file with a memory fault.
package boltfile

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// lockWait lets a hub that was just killed let go of the file.
const lockWait = time.Second

// ErrDamaged means that the file is not as bbolt left it.
var ErrDamaged = errors.New("the file is damaged")

// DB is a bbolt database whose transactions are guarded.
type DB struct{ *bolt.DB }

// Open opens the file at path. Unless readOnly, it creates one that is absent.
func Open(path string, readOnly bool) (db DB, err error) {
	err = Guard(func() (err error) {
		db.DB, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: lockWait, ReadOnly: readOnly})
		return err
	})
	if errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return DB{}, err
	}
	err = db.View(func(tx *bolt.Tx) error {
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

// View runs a transaction that reads.
func (db DB) View(fn func(*bolt.Tx) error) error {
	return Guard(func() error { return db.DB.View(fn) })
}

// Update runs a transaction that writes.
func (db DB) Update(fn func(*bolt.Tx) error) error {
	return Guard(func() error { return db.DB.Update(fn) })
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
