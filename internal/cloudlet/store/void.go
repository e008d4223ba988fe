package store

import (
	"log/slog"

	"crest/internal/cloudlet/clock"
)

// voidsPerCommit bounds the memory for giving up a long run of reports.
const voidsPerCommit = 50_000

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
		if err := s.extend(next, voids); err != nil {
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
		s.NewVoids, s.Inherited = s.NewVoids+uint64(reports), s.Reach
		slog.Error("saved reports are lost; check the disk, then run `crest accept-loss`", "reports", reports)
	}
}

// Inherited returns how far the log reached when it last lost reports, or started with a witness that could
// not vouch for it. Up to there it is what is left of an earlier log, which a hub may have counted.
func (s *Store) Inherited() uint64 { return s.current.Load().Inherited }
