package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"crest/internal/model/health"
)

// stallLimit is how long a commit may take before the disk counts as hung.
const stallLimit = health.DiskPatience

// ErrStalled means that the disk has stopped answering. A report may yet be saved when it wakes.
var ErrStalled = errors.New("the cloudlet's disk does not answer; send the report again with the same id, and tell its operator")

// diskWait times one wait for a disk at a time.
type diskWait struct{ since atomic.Pointer[time.Time] }

func (w *diskWait) begin() (end func()) {
	w.since.Store(new(time.Now()))
	return func() { w.since.Store(nil) }
}

func (w *diskWait) tooLong() bool {
	since := w.since.Load()
	return since != nil && time.Since(*since) >= stallLimit
}

// Stalled reports whether a commit, or the witness, has been waiting for its disk for too long.
func (s *Store) Stalled() bool {
	return s.committing.tooLong() || s.outer != nil && s.outer.writing.tooLong()
}

// acknowledge tells the witness of the receipts that are about to be given, unless its disk hangs.
func (s *Store) acknowledge(through uint64) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.outer.acknowledge(through)
	}()
	select {
	case <-done:
		return nil
	case <-time.After(stallLimit):
		return ErrStalled
	}
}

// failingFor keeps a cut that needs no new space from hiding at once that a report was refused.
const failingFor = 3 * time.Second

// Failing reports whether the last commit failed, or one a moment ago.
func (s *Store) Failing() bool {
	at := s.space.failedAt.Load()
	return s.space.lastFailed.Load() || at != nil && time.Since(*at) < failingFor
}

// wrote notes the outcome of a commit, and returns it.
func (s *space) wrote(err error) error {
	if s.lastFailed.Store(err != nil); err != nil {
		s.failedAt.Store(new(time.Now()))
	}
	return err
}

// submit has the writer answer a request. After ErrStalled the writer may still set its results.
func (s *Store) submit(ctx context.Context, req *request) error {
	if s.disk.readOnly() {
		return ErrReadOnly
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	look := time.NewTicker(stallLimit / 10)
	defer look.Stop()
	saves, gone, closing := s.saves, ctx.Done(), s.closing
	for !s.Stalled() {
		select {
		case saves <- req:
			saves, gone, closing = nil, nil, nil
		case <-req.done:
			return nil
		case <-gone:
			return ctx.Err()
		case <-closing:
			return ErrClosed
		case <-look.C:
		}
	}
	return ErrStalled
}
