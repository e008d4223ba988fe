package store

import (
	"context"
	"log/slog"
	"time"

	"crest/internal/cloudlet/clock"
)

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
	return s.change(ctx, func(state) error { return s.resume() })
}

func (s *Store) resume() error {
	if s.term.Load().mode != Numbering {
		next := s.current.Load().state
		if t := next.Timeline; t.Anchor == nil && t.Promised != 0 {
			// The last boot's promise must have come due before anything new is stamped.
			time.Sleep(clock.MaxLead - s.machine.Uptime())
		}
		if err := s.giveUpMissing(next); err != nil {
			return err
		}
		if err := s.standAt(s.current.Load().state, s.site.Load()); err != nil {
			return err
		}
		s.outer.vouch()
		s.noteStart()
		defer s.beginTerm(Numbering)
	}
	if err := s.admitHeld(); err != nil {
		slog.Error("cannot number the reports that were held, so no cut is made; check the disk", "error", err)
	}
	s.welcomeAstray()
	return nil
}
