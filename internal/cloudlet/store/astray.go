package store

import (
	"cmp"
	"log/slog"

	"crest/internal/model/report"
)

// astray stands for the reports that the cloudlet confirmed on another folder, while this one was away.
type astray struct {
	// Owed are their places in the roll.
	Owed span `json:"owed,omitzero"`
	// Since is where the log ended when it was found to lack them.
	Since uint64 `json:"since,omitempty"`
	// Unknown means that nothing lists them: this folder and its witness are copies, and the originals may have gone on.
	Unknown bool `json:"unknown,omitempty"`
	// Mask changes the identity that the hubs see, so that they list the cloudlet as data-lost.
	// It goes back to Before once the reports are here, and stays if the loss is accepted.
	Mask   uint64 `json:"mask,omitempty"`
	Before uint64 `json:"before,omitempty"`
}

func (a astray) open() bool { return a.Owed.count() > 0 || a.Unknown }

// mask gives each loss an identity of its own, so that accepting one covers no other.
func (a *astray) mask(head uint64) {
	if !a.open() {
		a.Before, a.Since = a.Mask, head
	}
	a.Mask = newLogID()
}

// add reports whether there are any such places.
func (a *astray) add(places span, head uint64) bool {
	if places.count() == 0 {
		return false
	}
	if a.Owed.count() > 0 {
		places = span{min(places.After, a.Owed.After), max(places.Through, a.Owed.Through)}
	}
	if places != a.Owed {
		a.mask(head)
		a.Owed = places
	}
	return true
}

func (a *astray) addUnknown(head uint64) {
	a.mask(head)
	a.Unknown = true
}

// Identity returns the log's identity for the hubs, and whether it is known to lack confirmed reports.
func (s *Store) Identity() (id uint64, lacking bool) {
	now := s.current.Load()
	return now.LogID ^ now.Astray.Mask, now.Voids > 0 || now.Astray.open()
}

// acceptedAstray reports whether a hub counts the log without those reports, as it does only after `crest accept-loss`.
func (s *Store) acceptedAstray() bool { return s.counted.Load() > 0 }

// welcomeAstray gives the log its identity back if those reports have come. The next report tries again if it fails.
func (s *Store) welcomeAstray() {
	next := s.current.Load().state
	if !next.Astray.open() || next.Astray.Unknown || s.acceptedAstray() || s.unsettled {
		return
	}
	owed := next.Astray.Owed
	if s.arrived.After != owed.After {
		s.arrived = span{owed.After, owed.After}
	}
	for ; s.arrived.Through < owed.Through; s.arrived.Through++ {
		if !s.hasArrived(s.arrived.Through) {
			return
		}
	}
	next.Astray = astray{Mask: next.Astray.Before}
	if s.commit(next) == nil {
		slog.Info("the reports of the other folder are in this log")
		s.beginTerm(s.term.Load().mode) // The hub hears the identity when a link begins.
	}
}

// hasArrived reports whether the log is known to have the report that follows a place in the roll.
func (s *Store) hasArrived(after uint64) bool {
	wanted, err := rollOf(s.outerPath).read(after)
	if err != nil {
		return false
	}
	return s.hasAsItWas(wanted) || s.hasRenamed(wanted)
}

func (s *Store) hasAsItWas(wanted token) bool {
	seq, err := s.disk.find(wanted.key())
	if s.notice(err) != nil || seq == 0 {
		return false
	}
	saved, err := s.Get(seq)
	return err == nil && tokenOf(saved) == wanted
}

// renamed holds the tokens that the reports up to a seq may have had in the other folder.
type renamed struct {
	through uint64
	tokens  map[token]bool
}

// hasRenamed looks for a report that has no id, or whose id was taken, or that was outdated, when it came here.
func (s *Store) hasRenamed(wanted token) bool {
	now, known := s.current.Load(), &s.renamed
	if known.tokens == nil {
		known.tokens = map[token]bool{}
	}
	// What cannot be read stays owed, and is tried again.
	_ = s.Scan(min(max(known.through, now.Astray.Since), now.Head), now.Head, func(saved Saved) error {
		r := &saved.Report
		r.ID, r.Reporter = report.BeforeImport(cmp.Or(unsuffixed(r.ID), r.ID)), report.BeforeImport(r.Reporter)
		its := tokenOf(saved)
		if r.ID == "" && r.Origin.ID.Upgraded() { // Its key was a hash of its record in that folder.
			its = its.withoutKey()
		}
		known.through, known.tokens[its] = saved.Seq, true
		return nil
	})
	return known.tokens[wanted] || known.tokens[wanted.withoutKey()]
}
