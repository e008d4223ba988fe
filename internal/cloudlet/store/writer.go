package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"
)

// maxGroup stops a commit from gathering more requests, so that a cut never
// waits behind a very long one.
const maxGroup = 2048

// settlePause is the time between attempts to open the log again, while nothing asks for a write.
const settlePause = time.Second

type request struct {
	reports []pending
	done    chan struct{}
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
	if s.disk.readOnly() {
		return ErrReadOnly
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case s.tasks <- task:
		return <-done
	case <-ctx.Done():
		return ctx.Err()
	case <-s.closing:
		return ErrClosed
	}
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
	var note <-chan time.Time
	for {
		select {
		case task := <-s.tasks:
			task()
			continue
		default:
		}
		var retry <-chan time.Time
		if s.unsettled {
			retry = time.After(settlePause)
		}
		if note == nil && s.awaitsStamps() {
			note = time.After(uptimePause)
		}
		select {
		case <-note:
			note = nil
			s.noteUptime()
		case <-retry:
			_ = s.reload() // The next write says why it fails.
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
	mode := s.term.Load().mode
	if mode == Paused {
		fail(reports, ErrPaused)
		return
	}
	if mode == Holding || s.admitHeld() != nil { // No report passes those that came before it.
		s.hold(reports)
		return
	}
	n := s.number(reports)
	if len(n.fresh) > 0 && !s.space.fits(n.fresh) {
		n = s.number(s.onlyPleas(n.dependent))
	}
	if len(n.fresh) == 0 {
		return
	}
	if err := n.commit(s.current.Load().state); err != nil {
		fail(slices.Concat(n.fresh, n.dependent), err)
	}
	s.welcomeAstray()
}

// append commits next with new reports.
func (s *Store) append(next state, fresh []pending) error {
	uptime := s.machine.Uptime()
	records := make([]record, len(fresh))
	hash := next.Hash
	for i, p := range fresh {
		if seq := next.Head + uint64(i+1); p.held != nil {
			records[i] = chain(hash, next.Timeline.AppendHeld(next.uptimeAt(*p.held, uptime), uptime, seq), p.content)
		} else {
			records[i] = chain(hash, next.Timeline.Append(uptime, seq), p.content)
		}
		hash = records[i].hash
	}
	s.outer.expect(len(records), s.Held() > 0, func(i int) token {
		return tokenOf(heldAs(records[i].content))
	})
	return s.extend(next, records)
}

// extend commits next, with records after its head.
func (s *Store) extend(next state, records []record) error {
	entries := next.grow(records)
	return s.commit(next, entries...)
}

// grow moves the head over records, and returns their entries.
func (s *state) grow(records []record) []entry {
	entries := make([]entry, len(records))
	for i, r := range records {
		s.Head, s.Hash = s.Head+1, r.hash
		entries[i] = entry{logTable, s.Head, r.encode()}
	}
	s.Reach = max(s.Reach, s.Head)
	return entries
}

// commit makes next and the entries durable, and then visible.
func (s *Store) commit(next state, entries ...entry) error {
	if err := s.makeDurable(&next, entries); err != nil {
		return err
	}
	s.publish(next)
	return nil
}

func (s *Store) makeDurable(next *state, entries []entry) error {
	if next.hasPurged(entries) {
		next.Erased = nil
	}
	if s.role != copied {
		next.Commit++
		next.Producer, next.Counter = s.Producer(), max(next.Counter, s.counter)
		if s.term.Load().mode == Numbering {
			next.NewVoids = 0
		}
		next.Counted = max(next.Counted, s.counted.Load())
		if s.acceptedAstray() {
			next.Astray = astray{Mask: next.Astray.Mask}
		}
	}
	return s.save(next, entries)
}

func (s *Store) save(next *state, entries []entry) error {
	defer s.committing.begin()()
	if s.role != copied {
		next.Timeline.See(s.machine)
	}
	if err := s.space.wrote(s.persist(append(entries, next.entry()))); err != nil {
		s.unsettled = true
		return s.writeFailure(s.notice(err))
	}
	s.witness(*next, next.onlyAddsReportsTo(&s.current.Load().state) && s.term.Load().mode == Numbering)
	s.savedAnchor = next.Timeline.Anchor
	return nil
}

func (s *state) onlyAddsReportsTo(last *state) bool {
	sameStanding := s.Astray == last.Astray && s.Carries == last.Carries && slices.Equal(s.Timeline.Gaps, last.Timeline.Gaps)
	return s.Head > last.Head && s.Held == last.Held && sameStanding
}

// settle undoes a failed commit, and makes a damaged index again. Until then no seq
// can be given out and no cut made.
func (s *Store) settle() error {
	if !s.unsettled && !s.disk.index.Damaged() {
		return nil
	}
	if err := s.reload(); err != nil {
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
