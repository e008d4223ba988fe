// Package store is a cloudlet's durable log of reports, with their photos and
// the cuts that divide the log into epochs.
//
// Nothing is returned before it is on disk. A report's photos are synced first,
// by the caller's goroutine. One writer then commits all waiting reports
// and the log's state together, and only afterwards moves Head and
// answers. Cuts and clock samples take their turn on the same writer.
//
// A store's folder holds:
//
//	reports.db   the log, the index of retry keys and the state
//	photos/      originals, each named by its SHA-256
//	incoming/    uploads in progress, emptied at each start
package store

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/cloudlet/clock"
)

// Errors that callers tell apart with errors.Is.
var (
	ErrConflict = errors.New("a different report was already saved with this reporter and id; " +
		"it stays as it was, so send a correction with a new id")
	ErrNoRoomForPhotos = errors.New("the cloudlet's disk is too full for photos, so nothing was saved; " +
		"send the report again without them")
	ErrDiskFull = errors.New("the cloudlet's disk is full; ask its operator to free space, then send the report again")
	ErrNoClock  = errors.New("the cut cannot be placed: reports near it were saved without the hub's time")
	ErrCorrupt  = errors.New("the report log is damaged; check the disk and restore the folder from a copy")
	ErrNotFound = errors.New("not in this cloudlet's log")
	ErrInUse    = errors.New("another process is using the folder; stop it, or give each cloudlet its own folder")
	ErrClosed   = errors.New("the cloudlet is shutting down; try again when it is back")
	ErrReadOnly = errors.New("the report log was opened for reading only")
)

// Store is an open log. It is safe for concurrent use.
type Store struct {
	dir     string
	lock    *os.File
	disk    *disk
	retries retryIndex
	space   *space
	machine clock.Machine

	current atomic.Pointer[snapshot]

	saves   chan *request
	tasks   chan func()
	closing chan struct{}
	stopped chan struct{}
	close   func() error

	// These belong to the writer.
	persist     func([]entry) error // disk.write, unless a test makes it fail
	savedAnchor *clock.Anchor
	unsettled   bool // a commit failed, so the disk may hold more than current says
}

// snapshot is the state as readers may know it. It is never modified.
type snapshot struct {
	state
	// reanchored is closed when the anchor changes.
	reanchored chan struct{}
}

// Open opens the log in dir, or starts one with a new identity.
func Open(dir string) (*Store, error) { return open(dir, false, clock.Local()) }

// OpenReadOnly opens the log of a stopped cloudlet, and changes nothing in dir.
func OpenReadOnly(dir string) (*Store, error) { return open(dir, true, clock.Local()) }

func open(dir string, readOnly bool, machine clock.Machine) (*Store, error) {
	s := &Store{
		dir: dir, machine: machine, space: newSpace(dir),
		saves: make(chan *request), tasks: make(chan func()),
		closing: make(chan struct{}), stopped: make(chan struct{}),
	}
	if err := s.load(readOnly); err != nil {
		_ = s.release()
		return nil, fmt.Errorf("open the reports in %s: %w", dir, err)
	}
	if t := s.current.Load().Timeline; !readOnly && t.Anchor == nil && t.Promised != 0 {
		// The last boot's promise must have come due before anything new is stamped.
		time.Sleep(clock.MaxLead - machine.Uptime())
	}
	s.close = sync.OnceValue(func() error {
		close(s.closing)
		<-s.stopped
		return s.release()
	})
	go s.write()
	return s, nil
}

func (s *Store) load(readOnly bool) (err error) {
	if !readOnly {
		if err := makeDir(s.dir); err != nil {
			return err
		}
	}
	if s.lock, err = lockDir(s.dir, readOnly); err != nil {
		return err
	}
	if !readOnly {
		if err := prepareFolder(s.dir); err != nil {
			return err
		}
	}
	s.disk = newDisk(s.dir, readOnly)
	s.persist = s.disk.write
	return s.restore(0)
}

// restore takes the state from the disk, at the start and after a failed commit.
// The retry keys of the reports up to known are already in memory.
func (s *Store) restore(known uint64) error {
	if err := s.disk.reopen(); err != nil {
		return err
	}
	saved, err := readState(s.disk)
	if err != nil {
		return err
	}
	if !s.disk.readOnly {
		if err := s.retries.recover(s.disk, known, saved.Head); err != nil {
			return err
		}
	}
	saved.Timeline.Resume(s.machine.Boot, s.machine.Uptime(), saved.Head)
	s.savedAnchor, s.unsettled = saved.Timeline.Anchor, false
	s.publish(saved)
	return nil
}

func (s *Store) publish(next state) {
	prev := s.current.Load()
	if prev != nil && prev.Timeline.Anchor == next.Timeline.Anchor {
		s.current.Store(&snapshot{next, prev.reanchored})
		return
	}
	s.current.Store(&snapshot{next, make(chan struct{})})
	if prev != nil {
		close(prev.reanchored)
	}
}

// Close finishes the commit in progress and frees the folder.
func (s *Store) Close() error { return s.close() }

func (s *Store) release() error {
	var err error
	if s.disk != nil {
		err = s.disk.close()
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// Head returns the seq of the last durable report, or 0 for an empty log.
func (s *Store) Head() uint64 { return s.current.Load().Head }

// LogID returns the log's random identity, which is never 0.
func (s *Store) LogID() uint64 { return s.current.Load().LogID }
