package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	bolt "go.etcd.io/bbolt"

	"crest/internal/base/boltfile"
	"crest/internal/model/report"
)

// A record never changes, since hubs and mirrors know its hash. So one of an earlier format
// gets its origin when it is read. Held reports are written anew, at the first start.

// Held reports have places since format placesSince, and all reports have origins since originsSince.
const placesSince, originsSince = 4, 5

// errUnlisted means that the file has no correctionTable yet.
var errUnlisted = errors.New("the log's corrections are not listed yet")

// noteFormat adds to a state of an earlier format what later ones must know of its records.
func (s *state) noteFormat() {
	if s.Version < originsSince {
		s.UpgradedBoot = s.LogID | report.UpgradedBoot
	}
	if s.Version < placesSince && s.Voids > 0 {
		s.Inherited = s.Head
	}
	switch s.Version {
	case 2:
		s.Format2, s.Format3 = s.Head, s.Head
	case 3:
		s.Format3 = s.Head
	}
}

// upgrade gives origins to a report that was saved without, and to a target that it names only by seq.
func (v view) upgrade(r *report.Report, seq uint64) {
	if r.Origin.ID = v.identify(r.Origin.ID, seq); r.CorrectsID == "" {
		r.CorrectsOrigin = v.identify(r.CorrectsOrigin, r.Corrects)
	}
}

// sharesOriginOnly reports whether two reports with one origin are different ones. That
// happens if two copies of a log went their own ways before the upgrade.
func sharesOriginOnly(a, b *report.Report) bool {
	sameWords := a.Reporter == b.Reporter && a.Typed() == b.Typed() && a.Location.Matches(b.Location)
	atOtherTimes := a.Origin.CameBefore(b.Origin.Earliest) || b.Origin.CameBefore(a.Origin.Earliest)
	return !sameWords || a.Origin.ID.Upgraded() && atOtherTimes
}

// withOrigin returns the nth held report with an origin, if it has none.
func (s *state) withOrigin(a arrival, nth uint64) arrival {
	r, photos, _ := decodeContent(a.content) // It has passed its checksum.
	if r.Origin.IsZero() {
		// The mirror may have other reports at the next seqs, so the boot must differ from theirs.
		r.Origin.ID = report.OriginID{Boot: ^s.LogID | report.UpgradedBoot, Counter: s.Reach + nth}
		r.Origin.Site, r.Origin.Earliest = cmp.Or(a.site, s.Sites.at(s.Head)), unbounded
		a.content, a.site = encodeContent(&r, photos), nil
	}
	return a
}

// allHeld returns the held reports of any format, damaged ones too, and the entries that delete them.
func (s *Store) allHeld(now *state) (all []arrival, deletions []entry, err error) {
	err = s.disk.walk(waitingTable, nil, func(key, value []byte) bool {
		var a arrival
		if payload, whole := verify(key, value); whole {
			a = now.withOrigin(decodeArrival(bytes.Clone(payload)), uint64(len(all)+1))
		}
		all, deletions = append(all, a), append(deletions, entry{waitingTable, bytes.Clone(key), nil})
		return true
	})
	return all, deletions, err
}

// upgradeHeld gives places and origins to the reports that an earlier format held. A
// damaged or missing one gets a place that stays empty, which the repair counts as a loss.
func (s *Store) upgradeHeld(next *state) ([]entry, error) {
	if next.Version == formatVersion {
		return nil, nil
	}
	all, entries, err := s.allHeld(next)
	places := span{next.Held.After, next.Held.After}
	for _, a := range all {
		if a.damaged() {
			places.Through++
		} else {
			entries = append(entries, places.add(a)...)
		}
	}
	next.Held.Through = max(next.Held.Through, places.Through)
	if next.Version == 2 {
		next.HeldFormat2 = next.Held.count()
	}
	return entries, err
}

// listCorrections makes the correctionTable of a log that has none. It belongs to the writer.
func (s *Store) listCorrections() error {
	var entries []entry
	for seq, head := uint64(0), s.Head(); seq < head; {
		records, err := s.disk.records(seq, head, scanChunk)
		for _, r := range records {
			seq++
			entries = append(entries, r.listing(seq)...)
		}
		if errors.Is(s.notice(err), ErrCorrupt) {
			seq++ // The repair lists them all again.
		} else if err != nil {
			return err
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	err := s.disk.use(func(db boltfile.DB) error {
		return db.Update(func(tx *bolt.Tx) error {
			if _, err := tx.CreateBucket([]byte(correctionTable)); err != nil {
				return err
			}
			return put(tx, entries)
		})
	})
	if err != nil {
		s.unsettled = true
		return s.writeFailure(s.notice(err))
	}
	s.disk.witness.record(s.current.Load().state)
	return nil
}
