package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"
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
		case <-s.damage.log:
		}
		if s.Repair(ctx, nil) != nil {
			select {
			case <-ctx.Done():
			case <-time.After(RepairPause):
			}
		}
	}
}

// Repair writes the log and its retry index into a new file. It fetches each
// damaged report, and gives up those that fetch lacks, or all if it is nil.
// Reports and cuts wait meanwhile. If it fails, nothing has changed.
func (s *Store) Repair(ctx context.Context, fetch Fetch) error {
	err := s.change(ctx, func(next state) error {
		return s.rewrite(ctx, next, next.Head, fetch)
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
		next.Reach, next.Counted = max(keep, reach), min(next.Counted, keep)
		next.Timeline.Trim(keep)
		s.counted.Store(0)
		s.rewinds.Add(1)
		return s.rewrite(ctx, next, keep, nil)
	})
}

// rewrite replaces the log's file by a new one with the reports up to keep.
func (s *Store) rewrite(ctx context.Context, next state, keep uint64, fetch Fetch) error {
	if info, err := os.Stat(s.disk.path); err == nil && keep > 0 && s.space.after(int(info.Size())) == cutsOnly {
		return fmt.Errorf("there is no room for a second copy of %s; free %d bytes", logFile, info.Size())
	}
	incoming := filepath.Join(s.dir, incomingDir)
	c := copier{from: s.disk, to: newDisk(incoming, false), fetch: fetch, next: next}
	defer os.Remove(c.to.path)
	if err := createDisk(incoming, next.entry()); err != nil {
		return err
	}
	if err := errors.Join(c.run(ctx, keep, s.role != copied), c.to.close()); err != nil {
		return err
	}
	return s.replaceLog(c.to.path, c.next)
}

// replaceLog makes the file at path, which holds next, the folder's log.
func (s *Store) replaceLog(path string, next state) error {
	kept := filepath.Join(s.dir, damagedFile)
	_ = os.Remove(kept)
	_ = os.Link(s.disk.path, kept) // It is only for an expert to look into.
	if err := s.disk.witness.forget(); err != nil {
		return err
	}
	// Nothing of the new file may be read under the old one's identity.
	defer s.beginTerm(s.term.Load().mode)
	s.beginTerm(Paused)
	if err := os.Rename(path, s.disk.path); err != nil {
		return err
	}
	s.unsettled = true
	s.publish(next)
	select {
	case <-s.damage.log: // That was in the old file.
	default:
	}
	return errors.Join(syncPath(s.dir), s.restore(0))
}

// copier fills a new file from one that may be damaged.
type copier struct {
	from, to *disk
	fetch    Fetch
	next     state
	retries  retryIndex
	last     record
	lost     int
}

func (c *copier) run(ctx context.Context, keep uint64, holdRest bool) error {
	if err := c.to.reopen(); err != nil {
		return err
	}
	head := c.next.Head
	for c.next.Head, c.next.Hash = 0, c.next.LogID; c.next.Head < keep; {
		if err := errors.Join(ctx.Err(), c.copyRecords(keep)); err != nil {
			return err
		}
	}
	for after := keep; holdRest && after < head; {
		records, _ := c.from.records(after, head, extractBytes)
		if len(records) == 0 {
			c.lost++
		} else if err := c.to.write(heldEntries(records)); err != nil {
			return err
		}
		after += uint64(max(len(records), 1))
	}
	if err := c.copyHeld(); err != nil {
		return err
	}
	c.next.Commit++
	c.next.lose(c.lost)
	return c.to.write([]entry{c.next.entry()})
}

// copyRecords copies the next whole records, or replaces one that is damaged.
func (c *copier) copyRecords(keep uint64) error {
	after := c.next.Head
	records, err := c.from.records(after, keep, extractBytes)
	if len(records) == 0 {
		if !errors.Is(err, ErrCorrupt) {
			return err
		}
		r, err := c.replacement(after)
		if err != nil {
			return err
		}
		records = []record{r}
	}
	keys := make([]retryKey, len(records))
	for i, r := range records {
		keys[i], _ = r.key() // It has passed its checksum.
	}
	if err := c.to.write(append(c.next.grow(records), c.retries.entries(after, keys)...)); err != nil {
		return err
	}
	c.retries.committed(after, keys)
	c.last = records[len(records)-1]
	return nil
}

// replacement returns the twin's record after a seq if it continues this log, or else a void.
func (c *copier) replacement(after uint64) (record, error) {
	if c.fetch != nil {
		e, err := c.fetch(after)
		if err != nil {
			return record{}, fmt.Errorf("fetch report %d: %w", after+1, err)
		}
		if e != nil && e.after == after && len(e.records) > 0 && (e.base == c.next.Hash || after == 0) && !e.records[0].void() {
			return e.records[0], nil
		}
	}
	c.lost++
	return c.last.voidAfter(after), nil
}

func (c *copier) copyHeld() error {
	for after := []byte(nil); ; {
		entries, err := c.from.held(after)
		if err != nil {
			c.lost++
		}
		if len(entries) == 0 {
			return nil
		}
		if err := c.to.write(entries); err != nil {
			return err
		}
		after = entries[len(entries)-1].key
	}
}
