package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/clock"
	"crest/internal/cloudlet/store/tape"
	"crest/internal/model/family"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// Errors that callers tell apart with errors.Is.
var (
	ErrConflict = errors.New("a different report was already saved with this reporter and id; " +
		"it stays as it was, so send a correction with a new id")
	ErrNoRoomForPhotos = errors.New("the cloudlet's disk is too full for photos, so nothing was saved; " +
		"send the report again without them")
	ErrDiskFull = errors.New("the cloudlet's disk is full; ask its operator to free space, then send the report again")
	ErrNoClock  = errors.New("the cut cannot be placed: reports near it were saved without the hub's time")
	ErrCorrupt  = errors.New("the report log is damaged; check the disk, and see docs/cloudlets.md if the cloudlet does not repair it")
	ErrNotFound = errors.New("not in this cloudlet's log")
	ErrInUse    = errors.New("another process is using the folder; stop it, or give each cloudlet its own folder")
	ErrClosed   = errors.New("the cloudlet is shutting down; try again when it is back")
	ErrReadOnly = errors.New("the report log was opened for reading only")
	ErrPaused   = errors.New("the cloudlet is checking its reports against its mirror; send the report again in a moment")
)

// role is what a store is opened as.
type role int

const (
	alone    role = iota // a cloudlet's only log
	reader               // a stopped node's log
	mirrored             // a cloudlet's log, which has a copy
	copied               // that copy
)

// Store is an open log. It is safe for concurrent use.
type Store struct {
	dir     string
	role    role
	lock    *os.File
	disk    *disk
	outer   *outerWitness // nil if the log has none
	space   *space
	machine clock.Machine
	// scratch is the folder of a reader's own copy of an earlier format's log, or "".
	scratch string

	current atomic.Pointer[snapshot]
	term    atomic.Pointer[term]
	counted atomic.Uint64
	// committing times the commit in progress.
	committing diskWait
	twin       twin
	// rewinds counts the times that saved reports have had to give up their seqs.
	rewinds       atomic.Uint64
	damage        damage
	secondOrigins secondOrigins
	// producer is that of WithProducer, and boot is in every origin that this store gives.
	producer string
	boot     uint64
	// site and siteBefore are those of WithSite.
	site       atomic.Pointer[report.Site]
	siteBefore *report.Site
	// following lets one Follow run at a time.
	following sync.Mutex
	// readsIn is that of InOperation.
	readsIn *operation.ID
	// openedInADrill is what the form says until the store is opened again.
	openedInADrill bool
	// outerPath and owner are those of WithWitness.
	outerPath string
	owner     uint64

	saves   chan *request
	tasks   chan func()
	closing chan struct{}
	stopped chan struct{}
	close   func() error

	// These belong to the writer.
	persist      func([]entry) error // disk.write, unless a test makes it fail
	savedAnchor  *clock.Anchor
	counter      uint64 // that of the last origin given
	families     *simplelru.LRU[string, *family.Log]
	heldIndex    heldIndex
	renamed      renamed
	senders      senders
	arrived      span // the places in the roll whose reports were found in this file
	spareFailing atomic.Bool
	unsettled    bool // a commit failed, so the disk may hold more than current says
}

// snapshot is the state as readers may know it. It is never modified.
type snapshot struct {
	state
	// reanchored is closed when the anchor changes, redivided when the operations or their erasure do, and replaced at any change.
	reanchored, redivided, replaced chan struct{}
}

// Open opens the log in dir, or starts one with a new identity.
func Open(dir string, options ...Option) (*Store, error) {
	return open(dir, alone, clock.Local(), options...)
}

// OpenReadOnly opens the log of a stopped cloudlet, and changes nothing in dir.
func OpenReadOnly(dir string, options ...Option) (*Store, error) {
	return open(dir, reader, clock.Local(), options...)
}

// OpenMirrored is Open for a log that has a copy. It starts Paused.
func OpenMirrored(dir string, options ...Option) (*Store, error) {
	return open(dir, mirrored, clock.Local(), options...)
}

// OpenCopy opens a mirror's copy of a log, which changes only by Adopt and Rewind.
func OpenCopy(dir string, options ...Option) (*Store, error) {
	return open(dir, copied, clock.Local(), options...)
}

func open(dir string, role role, machine clock.Machine, options ...Option) (*Store, error) {
	s := &Store{
		dir: dir, role: role, machine: machine, space: newSpace(dir), damage: newDamage(),
		saves: make(chan *request), tasks: make(chan func()),
		closing: make(chan struct{}), stopped: make(chan struct{}),
		boot: rand.Uint64N(report.UpgradedBoot), families: newFamilies(),
		twin: twin{photoAsks: make(chan PhotoAsk)},
	}
	for _, option := range options {
		option(s)
	}
	s.term.Store(newTerm(Paused))
	s.close = sync.OnceValue(func() error {
		close(s.closing)
		<-s.stopped
		return s.release()
	})
	err := s.load()
	s.openedInADrill = err == nil && s.current.Load().Operations.Running().Drill
	go s.write()
	if err == nil && role == alone {
		err = s.Resume(context.Background())
	}
	if err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("open the reports in %s: %w", dir, err)
	}
	return s, nil
}

func (s *Store) load() (err error) {
	if s.role != reader {
		if err := durable.MakeDir(s.dir); err != nil {
			return err
		}
	}
	if s.lock, err = lockDir(s.dir, s.role == reader); err != nil {
		return err
	}
	s.secondOrigins.load(s.dir)
	if s.role == reader {
		s.disk = newDisk(s.dir, nil)
		if err := s.migrate(); err != nil {
			return err
		}
		return s.reload()
	}
	s.disk = newDisk(s.dir, func(bytes int) bool { return s.space.after(bytes) < cutsOnly })
	s.persist = s.disk.write
	s.outer = openOuterWitness(s.outerPath, s.owner, s.role == mirrored, openNote)
	if err = s.start(); errors.Is(err, ErrCorrupt) && s.role != alone {
		slog.Error("the report log cannot be opened, so it is set aside and will be copied from its twin", "dir", s.dir, "error", err)
		if err = os.Rename(s.disk.path, filepath.Join(s.dir, damagedFile)); err == nil {
			err = s.start()
		}
	}
	return err
}

func (s *Store) start() error {
	if err := prepareFolder(s.dir, s.role != alone); err != nil {
		return err
	}
	if err := s.migrate(); err != nil {
		return err
	}
	s.space.layBallast()
	return s.reload()
}

// reload takes the state from the disk: at the start, and after a repair or a failed commit.
func (s *Store) reload() error {
	s.unsettled = true
	if err := s.disk.settle(); err != nil {
		return err
	}
	saved, err := decodeState(s.disk.tape.State())
	if err != nil {
		return err
	}
	if s.role != reader {
		if err := s.bringUpToDate(&saved); err != nil {
			return err
		}
	}
	s.resumeTimeline(&saved)
	s.savedAnchor, s.unsettled = saved.Timeline.Anchor, false
	s.publish(saved)
	return nil
}

// bringUpToDate adds to a state from the disk what the witnesses know.
func (s *Store) bringUpToDate(saved *state) (err error) {
	var entries []entry
	doubt, reach := s.mayLackACommit(), saved.Reach
	if s.disk.found.BadRoot {
		if entries, err = s.salvage(saved, doubt); err != nil {
			return err
		}
	}
	if doubt {
		saved.lose(1)
	}
	spare, _ := decodeState(s.disk.found.SpareState) // One that is damaged knows nothing.
	if saved.Reach = max(saved.Reach, spare.Reach); s.outer.correct(saved) || doubt || saved.Reach > reach {
		if err := s.persist(append(entries, saved.entry())); err != nil {
			return err
		}
	}
	if s.disk.gaps {
		_ = s.notice(fmt.Errorf("part of %s fails its checksums: %w", logFile, ErrCorrupt))
	}
	s.disk.found, s.disk.gaps = tape.Found{}, false
	s.heldIndex, s.arrived, s.renamed, s.senders = heldIndex{}, span{}, renamed{}, senders{}
	s.families.Purge()
	s.witness(*saved, false)
	return nil
}

// resumeTimeline makes a saved timeline this machine's. A copy keeps the cloudlet's as it is.
func (s *Store) resumeTimeline(saved *state) {
	if s.role != copied {
		saved.EarlierUptime += saved.Timeline.ResumeOn(s.machine, saved.Reach)
	}
}

func (s *Store) publish(next state) {
	now := &snapshot{next, make(chan struct{}), make(chan struct{}), make(chan struct{})}
	prev := s.current.Load()
	if prev == nil {
		s.current.Store(now)
		return
	}
	if prev.Timeline.Anchor == next.Timeline.Anchor {
		now.reanchored = prev.reanchored
	} else {
		defer close(prev.reanchored)
	}
	if prev.Operations.Covers(next.Operations) && len(prev.Erased) == len(next.Erased) {
		now.redivided = prev.redivided
	} else {
		defer close(prev.redivided)
	}
	s.current.Store(now)
	close(prev.replaced)
}

// Close finishes the commit in progress and frees the folder.
func (s *Store) Close() error { return s.close() }

func (s *Store) release() error {
	var err error
	if s.disk != nil {
		s.disk.close(true)
	}
	if s.outer != nil {
		err = errors.Join(s.outer.file.Close(), s.outer.lacks.close())
	}
	if s.scratch != "" {
		err = errors.Join(err, os.RemoveAll(s.scratch))
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// Dir returns the store's folder.
func (s *Store) Dir() string { return s.dir }

// Head returns the seq of the last durable report, or 0 for an empty log.
func (s *Store) Head() uint64 { return s.current.Load().Head }

// LogID returns the log's random identity, which is never 0.
func (s *Store) LogID() uint64 { return s.current.Load().LogID }
