package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
)

// parkedPause is the time between looks for room.
const parkedPause = time.Second

var errParked = errors.New("the damaged " + parkedFile + " waits for room for its repair, so reports are held; free as much space as it takes, with the cloudlet running")

// parked is the end of a log whose damaged file cannot be written, and has no room to be copied.
// A small file takes its place, which has no records and only holds new reports.
type parked struct {
	Head uint64 `json:"head"`
	Hash uint64 `json:"hash"`
}

func (s *Store) parkedPath() string { return filepath.Join(s.dir, parkedFile) }

func (s *Store) isParked() bool {
	now := s.current.Load()
	return now != nil && now.Parked != nil
}

// park replaces a wreck, whose last state is old, by a file with only its held reports.
func (s *Store) park(w *wreck, old state) error {
	_ = os.Remove(s.parkedPath()) // A crash may have left it.
	if err := errors.Join(os.Link(s.disk.path, s.parkedPath()), durable.Sync(s.dir)); err != nil {
		return err
	}
	next := old
	next.Parked = &parked{old.Head, old.Hash}
	if err := s.rewrite(context.Background(), &copier{wreck: w, old: old, next: next}, 0); err != nil {
		return err
	}
	_ = os.Remove(filepath.Join(s.dir, damagedFile)) // It is the same file, and would keep its space.
	return nil
}

// unpark rebuilds the log from the parked file and the held reports, or returns errParked.
func (s *Store) unpark() error {
	old := s.current.Load().state
	if old.Parked == nil {
		return nil
	}
	end := *old.Parked
	old.Parked = nil
	err := s.roomToCopy(s.parkedPath())
	if errors.Is(err, fs.ErrNotExist) { // The log is then short, like any that has lost its reports.
		return s.commit(old)
	}
	if err != nil || time.Since(s.unparkFailed) < RepairPause {
		return errParked
	}
	old.Head, old.Hash = end.Head, end.Hash
	w, err := openWreck(s.parkedPath())
	if err == nil {
		defer w.close()
		err = s.rebuildFrom(&copier{wreck: w, heldIn: s.disk, old: old, next: old, leavesGaps: true}, s.role == mirrored)
	}
	if err != nil {
		s.unparkFailed = time.Now()
		slog.Error("cannot repair the report log yet", "dir", s.dir, "error", err)
		return fmt.Errorf("%w: %w", errParked, err)
	}
	_ = os.Rename(s.parkedPath(), filepath.Join(s.dir, damagedFile)) // It is only for an expert to look into.
	return nil
}

// lookForRoom ends the wait if it can. A mirrored log is resumed by its keeper.
func (s *Store) lookForRoom() {
	if s.settle() == nil && s.unpark() == nil && s.role == alone {
		_ = s.resume() // The next look tries again.
	}
}

// waitsForRoom reports whether the writer must look for room.
func (s *Store) waitsForRoom() bool {
	return s.isParked() || s.role == alone && s.wasParked && s.term.Load().mode != Numbering
}
