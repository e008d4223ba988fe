package store

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/clock"
	"crest/internal/model/operation"
)

// A purged operation's reports become voids that keep their hashes, so the log still passes every check of the hubs and of its twin.
// Each of the two copies erases itself.

// erasePause follows an attempt that fails, as on a disk without room for a second copy of the log.
const erasePause = 5 * time.Second

// purges returns a test for the records that only purged operations have.
func (d division) purges() func(seq uint64, r record) bool {
	var left []scope
	var ends []uint64
	for i, o := range d.Operations {
		if !o.IsPurged() {
			end := ^uint64(0)
			if i+1 < len(d.Operations) {
				next := d.scopeOf(d.Operations[i+1].ID)
				end = max(next.Floor, next.Began)
			}
			left, ends = append(left, d.scopeOf(o.ID)), append(ends, end)
		}
	}
	return func(seq uint64, r record) bool {
		if r.void() {
			return false
		}
		content, _, _ := decodeContent(r.content) // It has passed its checksum.
		drill, isPlayed := d.Operations.EndedDrillOf(operation.OfReport(&content))
		for i, s := range left {
			// A drill's report that was copied here later is the drill's.
			if s.keeps(seq) || s.has(seq) && seq <= ends[i] && (!isPlayed || s.Operation <= drill.ID) {
				return false
			}
		}
		return !isPlayed || drill.IsPurged()
	}
}

// hasPurged reports whether some new entries must be erased, as a bundle's or a twin's may.
func (s *state) hasPurged(entries []entry) bool {
	if len(s.Erased) == 0 || len(entries) == 0 {
		return false
	}
	isPurged := s.purges()
	return slices.ContainsFunc(entries, func(e entry) bool {
		r, err := decodeRecord(e.number, e.payload)
		return e.table == logTable && err == nil && isPurged(e.number, r)
	})
}

func (s *state) progress() operation.Progress {
	running := s.scopeOf(s.Operations.Running().ID)
	return operation.Progress{
		Running: s.Operations.Running().ID, Warning: running.Warning, Recalled: running.Recalled, Denials: running.Denials, LastFetch: running.LastFetch, Erased: s.Erased,
	}
}

// Progress says how far this disk has followed the operations.
func (s *Store) Progress() operation.Progress { return s.current.Load().progress() }

// Progress is that of the extract's source.
func (e *Extract) Progress() operation.Progress { return e.source.progress() }

// KeepErasing deletes the reports and photos of purged operations, until ctx ends. Before that, also deletes what others keep of them.
func (s *Store) KeepErasing(ctx context.Context, also func(photos []Digest) error) {
	for ctx.Err() == nil {
		list, changed := s.Operations()
		if s.Progress().Covers(list) {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		} else if err := s.erase(ctx, also); err != nil && ctx.Err() == nil {
			slog.Warn("cannot yet delete the reports of a purged operation", "dir", s.dir, "error", err)
			sleep.For(ctx, erasePause)
		}
	}
}

// eraser writes a copy of the log without the purged reports.
type eraser struct {
	*Store
	to       *draft
	isPurged func(uint64, record) bool
	// copied counts the copy's records. lastReport is the last of them that is no void.
	copied     state
	lastReport uint64
	erased     int
	// isNeeded has each photo of the log, and whether a report that stays has it.
	isNeeded map[Digest]bool
}

// erase copies nearly all of the log while reports go on being saved.
func (s *Store) erase(ctx context.Context, also func([]Digest) error) (err error) {
	began, term, was, rewinds := time.Now(), s.term.Load(), s.current.Load().state, s.rewinds.Load()
	dir := filepath.Join(s.dir, incomingDir, "erasing")
	defer os.RemoveAll(dir)
	if err := errors.Join(s.change(ctx, func(state) error { return s.roomToCopy(s.disk.tape.End()) }), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	e := &eraser{Store: s, isPurged: was.purges(), isNeeded: map[Digest]bool{}}
	if e.to, err = newDraft(dir); err != nil {
		return err
	}
	defer e.to.discard()
	if err := errors.Join(e.copyThrough(ctx, was.Head), e.to.flush()); err != nil {
		return err
	}
	if err := e.dropPhotos(began, also); err != nil { // The log still names them, so a crash forgets none.
		return err
	}
	return s.change(ctx, func(next state) error {
		if term != s.term.Load() || rewinds != s.rewinds.Load() || next.Held.count() > 0 || !was.Operations.Covers(next.Operations) {
			return ErrPaused
		}
		erasedBefore := e.erased
		if err := e.copyThrough(ctx, next.Head); err != nil {
			return err
		}
		if e.erased > erasedBefore {
			return errors.New("more of them have come meanwhile")
		}
		return e.finish(next)
	})
}

func (e *eraser) copyThrough(ctx context.Context, head uint64) error {
	for e.copied.Head < head {
		records, err := e.disk.records(e.copied.Head, head, scanChunk)
		if err := errors.Join(e.notice(err), ctx.Err()); err != nil {
			return err
		}
		for i, r := range records {
			seq := e.copied.Head + uint64(i) + 1
			isPurged := e.isPurged(seq, r)
			for _, photo := range r.photos() {
				e.isNeeded[photo] = e.isNeeded[photo] || !isPurged
			}
			if isPurged {
				e.erased++
			}
			if isPurged || r.void() {
				records[i] = record{hash: r.hash, reading: clock.Reading(e.lastReport)}
			} else {
				e.lastReport = seq
			}
		}
		if err := e.to.add(e.copied.grow(records)); err != nil {
			return err
		}
	}
	return nil
}

// dropPhotos spares a file that has been written since a time. A new report has the same photo then.
func (e *eraser) dropPhotos(since time.Time, also func([]Digest) error) error {
	var gone []Digest
	for photo, isNeeded := range e.isNeeded {
		if info, err := os.Stat(e.photoPath(photo)); isNeeded || err == nil && info.ModTime().After(since) {
			continue
		}
		for _, err := range []error{e.DropPhoto(photo), os.Remove(e.photoPath(photo) + ".damaged")} {
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		gone = append(gone, photo)
	}
	return errors.Join(also(gone), durable.Sync(filepath.Join(e.dir, photoDir)))
}

// finish belongs to the writer. It records the erasure only once no file has anything left.
func (e *eraser) finish(next state) error {
	if e.erased > 0 {
		if e.role != copied {
			next.Commit++
		}
		if err := e.to.finish(next); err != nil {
			return err
		}
		if err := e.replaceLog(e.to.file.Name(), next); err != nil {
			return err
		}
	}
	if err := errors.Join(e.disk.tape.WipeSpare(), os.RemoveAll(filepath.Join(e.dir, damagedFile)), durable.Sync(e.dir)); err != nil {
		return err
	}
	next = e.current.Load().state
	next.Erased = next.Operations.Purged()
	slog.Info("the reports of the purged operations are deleted", "dir", e.dir, "reports", e.erased)
	return e.commit(next)
}
