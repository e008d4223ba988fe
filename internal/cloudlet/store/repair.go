package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/sleep"
)

// RepairPause is the time between attempts at a repair that fails.
const RepairPause = 30 * time.Second

var errNoRoomForCopy = errors.New("there is no room for a second copy of " + logFile)

// damage is what reads have found wrong, and nobody has taken on to repair.
type damage struct {
	log    chan struct{}
	photos chan Digest
}

// A photo that finds the queue full is noticed again when it is next read.
func newDamage() damage { return damage{make(chan struct{}, 1), make(chan Digest, 64)} }

// Damage returns a channel that asks for a Repair, and one of photos that cannot be read.
func (s *Store) Damage() (log <-chan struct{}, photos <-chan Digest) {
	return s.damage.log, s.damage.photos
}

// notice asks for a repair if err calls for one, and returns it.
func (s *Store) notice(err error) error {
	if errors.Is(err, ErrCorrupt) {
		select {
		case s.damage.log <- struct{}{}:
			slog.Error("found damage in the report log", "dir", s.dir, "error", err)
		default:
		}
	}
	return err
}

func (s *Store) noticePhoto(d Digest) {
	select {
	case s.damage.photos <- d:
	default:
	}
}

// Fetch returns the twin's records after a seq, or nil if it has none.
type Fetch func(after uint64) (*Extract, error)

// Mend repairs, until ctx ends, a log that has no twin to fetch from.
func (s *Store) Mend(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.damage.log:
		}
		for s.Repair(ctx, nil) != nil && sleep.For(ctx, RepairPause) {
		}
	}
}

// Repair writes the log and its retry index into a new file. It fetches each
// lost report, and gives up those that fetch lacks, or all if it is nil.
// Reports and cuts wait meanwhile. If it fails, nothing has changed.
func (s *Store) Repair(ctx context.Context, fetch Fetch) error {
	err := s.change(ctx, func(next state) error {
		return s.rewrite(ctx, &copier{from: s.disk, old: next, next: next, fetch: fetch}, next.Head)
	})
	if err != nil {
		slog.Error("cannot repair the report log yet", "dir", s.dir, "error", err)
		return err
	}
	slog.Info("the report log is repaired", "dir", s.dir)
	return nil
}

// Rewind ends the log at keep, where it parted from its twin, which reaches to
// reach. A cloudlet holds the reports after keep, to give them new seqs. A copy
// drops them, so the cloudlet must have sheltered them first.
func (s *Store) Rewind(ctx context.Context, keep, reach uint64) error {
	return s.change(ctx, func(next state) error {
		if s.term.Load().mode == Numbering || keep > next.Head {
			return ErrParted
		}
		old := next
		if s.role != copied && old.Reach > old.Head { // A merge does not explain seqs that this log never had.
			reach = max(reach, old.Reach)
		}
		next.Reach, next.Counted = max(keep, reach), min(next.Counted, keep)
		next.Inherited = min(next.Inherited, keep)
		next.Timeline.Trim(keep)
		next.Sites = next.Sites.trimmed(keep)
		s.counted.Store(0)
		s.rewinds.Add(1)
		return s.rewrite(ctx, &copier{from: s.disk, old: old, next: next}, keep)
	})
}

// rebuild replaces a file whose pages do not fit together. It needs no twin, and gives
// nothing up: a report that is not intact leaves a gap, for a Repair to fill. If parks, it only sets the file aside.
func (s *Store) rebuild(parks bool) error {
	w, err := openWreck(s.disk.path)
	if err != nil {
		return err
	}
	defer w.close()
	old, err := s.stateOf(w)
	if err != nil {
		return err
	}
	if parks && old.Parked == nil {
		return s.park(w, old)
	}
	starting := s.current.Load() == nil
	return s.rebuildFrom(&copier{wreck: w, old: old, next: old, leavesGaps: true}, starting && s.role == mirrored)
}

// rebuildFrom copies what is intact of c's wreck. If awaitsTwin, the log ends at the last such report.
func (s *Store) rebuildFrom(c *copier, awaitsTwin bool) error {
	w := c.wreck
	if err := w.sift(c.old); err != nil {
		return err
	}
	keep := c.old.Head
	if awaitsTwin {
		// A log that is known to be short gives no seq until it is restored.
		keep = 0
		if len(w.records) > 0 {
			keep = w.records[len(w.records)-1].number
		}
	}
	if err := s.rewrite(context.Background(), c, keep); err != nil {
		return err
	}
	if gaps := keep - uint64(len(w.records)); gaps > 0 {
		s.rebuilt = true
		_ = s.notice(fmt.Errorf("%d reports are not intact: %w", gaps, ErrCorrupt))
	} else {
		slog.Info("the report log is repaired", "dir", s.dir)
	}
	return nil
}

// stateOf returns the last state of a damaged file. If that is lost, it makes one from an
// older state and the records. That has no Hash, and ends in a gap for whatever came after them.
func (s *Store) stateOf(w *wreck) (state, error) {
	spare, spareErr := decodeState(s.disk.witness.state)
	saved, err := readState(s.disk)
	sameLog := saved.LogID == 0 || saved.LogID == spare.LogID
	switch {
	case spareErr == nil && sameLog && spare.Commit >= max(saved.Commit, w.newest.Commit):
		return spare, nil
	case err == nil:
		return saved, nil
	case w.newest.LogID == 0:
		return state{}, fmt.Errorf("no state of the log is intact; move %s away to start a new one: %w", s.disk.path, ErrCorrupt)
	}
	if err := w.follow(); err != nil {
		return state{}, err
	}
	saved = w.newest
	saved.Head, saved.Hash = max(saved.Head, w.lastSeq()), 0
	if len(w.held) > 0 {
		saved.Held.Through = max(saved.Held.Through, w.held[len(w.held)-1].number)
	}
	if s.role != mirrored { // A mirror can tell what came after.
		saved.Head++
	}
	saved.Reach = max(saved.Reach, saved.Head)
	if saved.Timeline.Anchor != nil {
		saved.Timeline.Stamped = saved.Head
	}
	return saved, nil
}

func (s *Store) roomToCopy(path string) error {
	info, err := os.Stat(path)
	if err == nil && s.space.after(int(info.Size())) == cutsOnly {
		return fmt.Errorf("%w; free %d bytes", errNoRoomForCopy, info.Size())
	}
	return err
}

// rewrite replaces the log's file by c's copy of the reports up to keep.
func (s *Store) rewrite(ctx context.Context, c *copier, keep uint64) error {
	if err := s.roomToCopy(s.disk.path); keep > 0 && errors.Is(err, errNoRoomForCopy) {
		return err
	}
	if s.role != copied { // A copy that counted its own commits would seem ahead.
		c.next.Commit++
	}
	incoming := filepath.Join(s.dir, incomingDir)
	c.path, c.to = s.disk.path, newDisk(incoming, false)
	c.to.fault = s.disk.fault
	defer func() { c.wreck.close() }()
	defer os.Remove(c.to.path)
	if err := createDisk(incoming, c.next.entry()); err != nil {
		return err
	}
	if err := errors.Join(c.run(ctx, keep, c.from != nil && s.role != copied), c.to.close()); err != nil {
		return err
	}
	return s.replaceLog(c.to.path, c.next)
}

// replaceLog makes the file at path, which holds next, the folder's log.
func (s *Store) replaceLog(path string, next state) error {
	if kept := filepath.Join(s.dir, damagedFile); !s.rebuilt {
		_ = os.Remove(kept)
		_ = os.Link(s.disk.path, kept) // It is only for an expert to look into.
	}
	if err := s.disk.witness.forget(next); err != nil {
		return err
	}
	// Nothing of the new file may be read under the old one's identity.
	defer s.beginTerm(s.term.Load().mode)
	s.beginTerm(Paused)
	if err := os.Rename(path, s.disk.path); err != nil {
		return err
	}
	s.unsettled, s.rebuilt = true, false
	s.retries.clear()
	s.publish(next)
	select {
	case <-s.damage.log: // That was in the old file.
	default:
	}
	return s.reload()
}
