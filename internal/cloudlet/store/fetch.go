package store

import (
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/operation"
)

// The hubs may learn only after a switch that a sender in a drill was no actor, or that a closed call has a later word.
// A share then takes that sender's reports after all. They are among its Kept, so no ranking changes.

// fetch returns a division whose share of one operation has what some Fetches ask for, and the seqs of those that the hubs lack.
func (s *Store) fetch(d division, into operation.ID, all []operation.Fetch, reader Reader) (_ division, lacked []uint64, _ error) {
	i := slices.IndexFunc(d.Shares, func(s share) bool { return s.Operation == into })
	if i < 0 {
		return d, nil, nil
	}
	taker, byDrill := d.Shares[i], map[operation.ID]map[uint64][]operation.Fetch{}
	for _, f := range all {
		if f.Into != into || f.Number <= d.Shares[i].LastFetch {
			continue
		}
		if byDrill[f.From] == nil {
			byDrill[f.From] = map[uint64][]operation.Fetch{}
		}
		byDrill[f.From][f.Sender], taker.LastFetch = append(byDrill[f.From][f.Sender], f), max(taker.LastFetch, f.Number)
	}
	var found, reopened []uint64
	running := d.scopeOf(into)
	for drill, bySender := range byDrill {
		err := s.scanIn(d.scopeOf(drill), 0, s.Head(), func(saved Saved) error {
			r := &saved.Report
			fetches := bySender[call.SenderKey(r.Reporter)]
			isLateCopy := r.CarriedTo(s.Producer()) && running.known.WasPlayed(operation.OfReport(r))
			isShown := running.keeps(saved.Seq) || running.has(saved.Seq) && !isLateCopy
			if len(fetches) == 0 || isShown && !running.Fetched.has(saved.Seq) { // After a restore the hubs may lack what they had.
				return nil
			}
			key, isOfItsTime := call.KeyOf(r.Origin.ID), saved.Seq <= d.after(drill).Began || isLateCopy
			switch {
			case slices.ContainsFunc(fetches, func(f operation.Fetch) bool { return slices.Contains(f.Had, key) }):
				if found = append(found, saved.Seq); len(fetches[0].Holders) > 0 {
					reopened = append(reopened, saved.Seq)
				}
			case isShown, isOfItsTime && slices.ContainsFunc(fetches, func(f operation.Fetch) bool {
				return len(f.Holders) == 0 && !slices.Contains(f.Closed, key) && (!saved.Received.Before(f.Since) || reader.Sort(r) >= Plea)
			}):
				found, lacked = append(found, saved.Seq), append(lacked, saved.Seq)
			}
			return nil
		})
		if err != nil {
			return d, nil, err
		}
	}
	d.Shares, taker.Reopened = slices.Clone(d.Shares), taker.Reopened.with(reopened)
	d.Shares[i] = taker.withFetched(found, lacked)
	return d, lacked, nil
}

// after returns the share that follows an operation's.
func (d division) after(id operation.ID) share {
	return d.Shares[slices.IndexFunc(d.Shares, func(s share) bool { return s.Operation > id })]
}

func (s share) withFetched(all, lacked []uint64) share {
	if len(all) > 0 {
		s.Kept, s.Fetched, s.Lacked = s.Kept.with(all), s.Fetched.with(all), s.Lacked.with(lacked)
		s.HasCalls = true
	}
	return s
}

// Fetched returns the reports that the running operation has taken from an ended one, and those of them that the hubs did not have there.
// A cursor says nothing of either.
func (s *Store) Fetched() (all, lacked []uint64) {
	now := s.scope()
	return now.Fetched, now.Lacked
}

// WasQuoted reports whether the hubs have fetched the report with a seq from their own record of an ended operation.
func (s *Store) WasQuoted(seq uint64) bool {
	now := s.scope()
	return now.Fetched.has(seq) && !now.Lacked.has(seq)
}
