package store

import (
	"context"
	"fmt"
	"log/slog"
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
	fresh, dependent := s.number(reports)
	if len(fresh) == 0 {
		return
	}
	if err := s.append(fresh); err != nil {
		fail(fresh, err)
		fail(dependent, err)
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
			fresh = append(fresh, p)
			p.result.Seq = head + uint64(len(fresh))
			if p.key != (retryKey{}) {
				originals[p.key] = p
			}
		}
	}
	return fresh, dependent
}

func (s *Store) append(fresh []pending) error {
	next := s.current.Load().state
	after := next.Head
	next.Head += uint64(len(fresh))
	reading := next.Timeline.Append(s.machine.Uptime(), next.Head)
	entries := make([]entry, 0, len(fresh)+1)
	keys := make([]retryKey, 0, len(fresh))
	size := 0
	for _, p := range fresh {
		r := chain(next.Hash, reading, p.content)
		next.Hash = r.hash
		size += len(p.content)
		entries = append(entries, newEntry(logTable, seqKey(p.result.Seq), r.encode()))
		keys = append(keys, p.key)
	}
	if s.space.after(size) == cutsOnly {
		return ErrDiskFull
	}
	if err := s.commit(next, append(entries, s.retries.entries(after, keys)...)...); err != nil {
		return err
	}
	s.retries.committed(after, keys)
	return nil
}

// commit makes next and the entries durable, and then visible.
func (s *Store) commit(next state, entries ...entry) error {
	if err := s.persist(append(entries, next.entry())); err != nil {
		s.unsettled = true
		return s.writeFailure(err)
	}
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
		return ErrDiskFull
	}
	return fmt.Errorf("the cloudlet's disk failed a write (%w); try again, and tell its operator", err)
}
