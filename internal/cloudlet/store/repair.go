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
	"crest/internal/cloudlet/store/tape"
)

// RepairPause is the time between attempts at a repair that fails.
const RepairPause = 30 * time.Second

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
		case photo := <-s.damage.photos:
			_ = s.giveUpPhoto(ctx, photo) // It is noticed again when it is next read.
			continue
		case <-s.damage.log:
		}
		for s.Repair(ctx, nil) != nil && sleep.For(ctx, RepairPause) {
		}
	}
}

// Repair writes the log into a new file, and makes its index again. It fetches each
// lost report, and gives up those that fetch lacks, or all if it is nil.
// Reports and cuts wait meanwhile. If it fails, nothing has changed.
func (s *Store) Repair(ctx context.Context, fetch Fetch) error {
	scanner := s.disk.waitOutReadErrors(ctx)
	err := s.change(ctx, func(next state) error {
		return s.rewrite(ctx, &copier{old: next, next: next, fetch: fetch, scanner: scanner}, next.Head)
	})
	if err != nil {
		slog.Error("cannot repair the report log yet", "dir", s.dir, "error", err)
		return err
	}
	slog.Info("the report log is repaired", "dir", s.dir)
	return nil
}

// waitOutReadErrors reads the whole file, so that the wait for a bad sector holds up no report.
func (d *disk) waitOutReadErrors(ctx context.Context) (scanner tape.Scanner) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.tape == nil {
		return scanner
	}
	scanner = d.tape.Scanner()
	scanner.Scan(0)(func(int64, []byte) bool { return ctx.Err() == nil })
	return scanner
}

// giveUpPhoto counts a photo that fails its checksum as a loss, once. One that is missing may have been archived.
func (s *Store) giveUpPhoto(ctx context.Context, d Digest) error {
	if _, err := s.PhotoFile(d); !errors.Is(err, ErrCorrupt) {
		return nil
	}
	return s.change(ctx, func(next state) error {
		next.lose(1)
		if err := s.commit(next); err != nil {
			return err
		}
		s.beginTerm(s.term.Load().mode) // The hub hears the identity when a link begins.
		return os.Rename(s.photoPath(d), s.photoPath(d)+".damaged")
	})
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
		next.Sites, next.division = next.Sites.trimmed(keep), next.trimmed(keep)
		s.counted.Store(0)
		s.rewinds.Add(1)
		return s.rewrite(ctx, &copier{old: old, next: next}, keep)
	})
}

func (s *Store) roomToCopy(bytes int64) error {
	if s.space.after(int(bytes)) == cutsOnly {
		return fmt.Errorf("there is no room for a second copy of %s; free %d bytes", logFile, bytes)
	}
	return nil
}

// rewrite replaces the log's file by c's copy of the reports up to keep.
func (s *Store) rewrite(ctx context.Context, c *copier, keep uint64) (err error) {
	if err := s.roomToCopy(s.disk.tape.End()); keep > 0 && err != nil {
		return err
	}
	if s.role != copied { // A copy that counted its own commits would seem ahead.
		c.next.Commit++
	}
	if c.to, err = newDraft(filepath.Join(s.dir, incomingDir)); err != nil {
		return err
	}
	defer c.to.discard()
	if c.from = s.disk; c.scanner.Of != s.disk.tape {
		c.scanner = s.disk.tape.Scanner()
	}
	if err := c.run(ctx, keep, s.role != copied); err != nil {
		return err
	}
	return s.replaceLog(c.to.file.Name(), c.next)
}

// replaceLog makes the file at path, which holds next, the folder's log.
func (s *Store) replaceLog(path string, next state) error {
	kept := filepath.Join(s.dir, damagedFile)
	_, _ = os.Remove(kept), os.Link(s.disk.path, kept) // It is only for an expert to look into.
	// The new file may reach less far than the witnesses know.
	if err := errors.Join(s.disk.tape.ClearSpare(), s.outer.lower(next)); err != nil {
		return err
	}
	// Nothing of the new file may be read under the old one's identity.
	defer s.beginTerm(s.term.Load().mode)
	s.beginTerm(Paused)
	if err := os.Rename(path, s.disk.path); err != nil {
		return err
	}
	s.disk.close(false)
	s.publish(next)
	select {
	case <-s.damage.log: // That was in the old file.
	default:
	}
	return s.reload()
}
