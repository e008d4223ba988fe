package store

import (
	"context"
	"log/slog"
	"time"

	"crest/internal/cloudlet/clock"
)

// voidsPerCommit bounds the memory for giving up a long run of reports.
const voidsPerCommit = 50_000

// Mode is what a store does with new reports.
type Mode int

const (
	// Numbering saves reports in the log. Only this mode makes cuts.
	Numbering Mode = iota
	// Paused refuses reports, while the log is compared with its copy or restored.
	Paused
	// Holding keeps reports durably beside the log, without seqs, because the
	// next seq is not known.
	Holding
)

// term is a time in which the mode stays the same, and the log only grows.
type term struct {
	mode  Mode
	ended chan struct{}
}

func newTerm(mode Mode) *term { return &term{mode, make(chan struct{})} }

// Mode returns the mode, and a channel that is closed when it changes or the log
// is rewritten. Whatever was read from the log must then be forgotten.
func (s *Store) Mode() (Mode, <-chan struct{}) {
	t := s.term.Load()
	return t.mode, t.ended
}

func (s *Store) beginTerm(mode Mode) { close(s.term.Swap(newTerm(mode)).ended) }

// Suspend makes the store Paused or Holding, until Resume.
func (s *Store) Suspend(ctx context.Context, mode Mode) error {
	return s.change(ctx, func(state) error {
		if mode != s.term.Load().mode {
			s.beginTerm(mode)
		}
		return nil
	})
}

// Resume takes the log as it stands, and makes the store Numbering. Reports that
// it knows to be missing are given up, and those that were held get seqs.
func (s *Store) Resume(ctx context.Context) error {
	return s.change(ctx, func(next state) error {
		if s.term.Load().mode != Numbering {
			if t := next.Timeline; t.Anchor == nil && t.Promised != 0 {
				// The last boot's promise must have come due before anything new is stamped.
				time.Sleep(clock.MaxLead - s.machine.Uptime())
			}
			if err := s.giveUpMissing(next); err != nil {
				return err
			}
			defer s.beginTerm(Numbering)
		}
		if err := s.admitHeld(); err != nil {
			slog.Error("cannot number the reports that were held; they stay held until the next start", "error", err)
		}
		return nil
	})
}

// giveUpMissing fills the log with voids up to its reach.
func (s *Store) giveUpMissing(next state) error {
	for ; next.Blank || next.Head < next.Reach; next = s.current.Load().state {
		next.Blank = false
		voids := make([]record, min(next.Reach-next.Head, voidsPerCommit))
		last := record{hash: next.Hash}
		if next.Head > 0 {
			last, _ = s.record(next.Head) // If that is damaged, its repair follows.
		}
		for i := range voids {
			voids[i] = last.voidAfter(next.Head + uint64(i))
			last = voids[i]
		}
		if next.Timeline.Anchor != nil {
			next.Timeline.Stamped = next.Reach
		}
		next.lose(len(voids))
		if err := s.extend(next, voids, make([]retryKey, len(voids))); err != nil {
			return err
		}
	}
	return nil
}

// voidAfter returns the void that follows r, which has the given seq.
func (r record) voidAfter(seq uint64) record {
	if r.void() {
		return chain(r.hash, r.reading, nil)
	}
	return chain(r.hash, clock.Reading(seq), nil)
}

// lose gives a log that has lost reports a new identity, by which the hubs list
// the cloudlet as data-lost even if they never heard of those reports.
func (s *state) lose(reports int) {
	if reports > 0 {
		s.LogID, s.Voids = newLogID(), s.Voids+uint64(reports)
		slog.Error("saved reports are lost, and their seqs stay unused; check the disk, then run `crest accept-loss`", "reports", reports)
	}
}
