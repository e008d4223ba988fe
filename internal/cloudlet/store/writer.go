package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
)

// maxGroup stops a commit from gathering more requests, so that a cut never
// waits behind a very long one.
const maxGroup = 2048

type request struct {
	reports []pending
	done    chan struct{}
}

// send hands v to the writer, which then always answers.
func send[T any](ctx context.Context, s *Store, to chan<- T, v T) error {
	if s.disk.readOnly {
		return ErrReadOnly
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case to <- v:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.closing:
		return ErrClosed
	}
}

// change runs fn on the writer, between commits, with a copy of the state.
func (s *Store) change(ctx context.Context, fn func(next state) error) error {
	done := make(chan error, 1)
	task := func() {
		err := s.settle()
		if err == nil {
			err = fn(s.current.Load().state)
		}
		done <- err
	}
	if err := send(ctx, s, s.tasks, task); err != nil {
		return err
	}
	return <-done
}

// changeTime is change for the clock and the cuts, which need a log that is
// Numbering. A full disk gets a second try, since the first drops the ballast.
func (s *Store) changeTime(ctx context.Context, fn func(next state) error) error {
	checked := func(next state) error {
		if s.term.Load().mode != Numbering {
			return ErrPaused
		}
		return fn(next)
	}
	if err := s.change(ctx, checked); !errors.Is(err, ErrDiskFull) {
		return err
	}
	return s.change(ctx, checked)
}

// write is the only goroutine that changes the log. Tasks go before reports,
// since a ranking waits for them.
func (s *Store) write() {
	defer close(s.stopped)
	for {
		select {
		case task := <-s.tasks:
			task()
			continue
		default:
		}
		select {
		case task := <-s.tasks:
			task()
		case first := <-s.saves:
			s.saveGroup(first)
		case <-s.closing:
			return
		}
	}
}

// saveGroup commits first together with the requests that are already waiting.
func (s *Store) saveGroup(first *request) {
	var reports []pending
	for req := first; req != nil; {
		defer close(req.done)
		reports = append(reports, req.reports...)
		if req = nil; len(reports) < maxGroup {
			select {
			case req = <-s.saves:
			default:
			}
		}
	}
	if err := s.settle(); err != nil {
		fail(reports, err)
		return
	}
	switch s.term.Load().mode {
	case Paused:
		fail(reports, ErrPaused)
		return
	case Holding:
		s.hold(reports)
		return
	}
	fresh, dependent := s.number(reports)
	if len(fresh) == 0 {
		return
	}
	err := ErrDiskFull
	if s.space.after(sizeOf(fresh)) < cutsOnly {
		err = s.append(fresh)
	}
	if err != nil {
		fail(slices.Concat(fresh, dependent), err)
	}
}

// number gives every report its result, as if the commit will succeed. It
// returns the new ones, and those whose result rests on a new one.
func (s *Store) number(reports []pending) (fresh, dependent []pending) {
	head := s.Head()
	originals := map[retryKey]pending{}
	for _, p := range reports {
		if original, ok := originals[p.key]; ok {
			*p.result = p.repeatOf(original.result.Seq, original.content)
			dependent = append(dependent, p)
		} else if *p.result = s.findOriginal(p); *p.result == (Result{}) {
			if p.result.Err = s.link(&p, originals); p.result.Err != nil {
				continue
			}
			fresh = append(fresh, p)
			p.result.Seq = head + uint64(len(fresh))
			if p.key != (retryKey{}) {
				originals[p.key] = p
			}
		}
	}
	return fresh, dependent
}

// link gives a correction the seq that the report it names by id has in this log,
// or none. The report may be among originals, which await the same commit.
func (s *Store) link(p *pending, originals map[retryKey]pending) (err error) {
	if p.corrects == (retryKey{}) {
		return nil
	}
	r, photos, _ := decodeContent(p.content) // It was encoded here, or has passed its checksum.
	if original, ok := originals[p.corrects]; ok {
		r.Corrects = original.result.Seq
	} else if r.Corrects, err = s.retries.find(s.disk, p.corrects); err != nil {
		return s.notice(err)
	}
	p.content = encodeContent(&r, photos)
	return nil
}

// append commits new reports, along with any other entries.
func (s *Store) append(fresh []pending, others ...entry) error {
	next := s.current.Load().state
	reading := next.Timeline.Append(s.machine.Uptime(), next.Head+uint64(len(fresh)))
	records, keys := make([]record, len(fresh)), make([]retryKey, len(fresh))
	hash := next.Hash
	for i, p := range fresh {
		records[i], keys[i] = chain(hash, reading, p.content), p.key
		hash = records[i].hash
	}
	return s.extend(next, records, keys, others...)
}

// extend commits next, with records after its head that have the given retry keys.
func (s *Store) extend(next state, records []record, keys []retryKey, others ...entry) error {
	after := next.Head
	entries := slices.Concat(next.grow(records), s.retries.entries(after, keys), others)
	if err := s.commit(next, entries...); err != nil {
		return err
	}
	s.retries.committed(after, keys)
	return nil
}

// grow moves the head over records, and returns their entries.
func (s *state) grow(records []record) []entry {
	entries := make([]entry, len(records))
	for i, r := range records {
		s.Head, s.Hash = s.Head+1, r.hash
		entries[i] = newEntry(logTable, seqKey(s.Head), r.encode())
	}
	s.Reach = max(s.Reach, s.Head)
	return entries
}

// commit makes next and the entries durable, and then visible.
func (s *Store) commit(next state, entries ...entry) error {
	if s.role != copied {
		next.Version = formatVersion
		next.Commit++
		next.Counted = max(next.Counted, s.counted.Load())
	}
	if err := s.persist(append(entries, next.entry())); err != nil {
		s.unsettled = true
		return s.writeFailure(s.notice(err))
	}
	s.disk.witness.note(next.Reach)
	s.savedAnchor = next.Timeline.Anchor
	s.publish(next)
	return nil
}

// settle finds out whether a failed commit reached the disk. Until then no seq
// can be given out and no cut made.
func (s *Store) settle() error {
	if !s.unsettled {
		return nil
	}
	if err := s.restore(s.Head()); err != nil {
		return s.writeFailure(err)
	}
	return nil
}

func (s *Store) writeFailure(err error) error {
	slog.Error("cannot write the report log; check the disk", "dir", s.dir, "error", err)
	if isFull(err) {
		s.space.dropBallast()
		return ErrDiskFull
	}
	return fmt.Errorf("the cloudlet's disk failed a write (%w); try again, and tell its operator", err)
}
