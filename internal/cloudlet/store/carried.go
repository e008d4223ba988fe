package store

import (
	"cmp"
	"context"
	"slices"

	"crest/internal/model/family"
)

// Carries reports whether the log has ever taken a report that another cloudlet saved first, or one that may have counted before.
func (s *Store) Carries() bool { return s.current.Load().Carries }

// Renew saves again those of some reports that still stand, so that they are in the window once more.
// They keep their origins, and their places in the order.
func (s *Store) Renew(ctx context.Context, seqs []uint64) error {
	for some := range slices.Chunk(seqs, maxGroup) {
		if err := s.amend(ctx, func(n *numbering) error { return n.renew(some) }); err != nil {
			return err
		}
	}
	return nil
}

func (n *numbering) renew(seqs []uint64) error {
	for _, seq := range seqs {
		saved, err := n.Get(seq)
		if err != nil {
			return err
		}
		r := &saved.Report
		if stands, err := n.standingFor(r); err != nil {
			return err
		} else if stands != r.Origin.ID {
			continue
		}
		// The new entry replaces the first, and a later correction ends that one chain.
		again := family.Repeat{Of: seq, Link: family.Link{Corrects: cmp.Or(r.Corrects, seq)}}
		if log := n.logs[r.Reporter]; log != nil {
			noteVersion(log, saved)
			log.Note(family.VersionOf(r), family.Place{Seq: n.nextSeq()}, again.Link)
		}
		if err := n.repeat(again); err != nil {
			return err
		}
	}
	return nil
}
