package store

import "log/slog"

// astray stands for the reports that the cloudlet confirmed on another folder, while this one was away.
type astray struct {
	// Owed are their places in the roll.
	Owed span `json:"owed,omitzero"`
	// Unknown means that nothing lists them: this folder and its witness are copies, and the originals may have gone on.
	Unknown bool `json:"unknown,omitempty"`
	// Mask changes the identity that the hubs see, so that they list the cloudlet as data-lost.
	// It goes back to Before once the reports are here, and stays if the loss is accepted.
	Mask   uint64 `json:"mask,omitempty"`
	Before uint64 `json:"before,omitempty"`
}

func (a astray) open() bool { return a.Owed.count() > 0 || a.Unknown }

func (a *astray) mask() {
	if !a.open() {
		a.Before, a.Mask = a.Mask, newLogID()
	}
}

// add reports whether there are any such places.
func (a *astray) add(places span) bool {
	if places.count() == 0 {
		return false
	}
	a.mask()
	if a.Owed.count() > 0 {
		places = span{min(places.After, a.Owed.After), max(places.Through, a.Owed.Through)}
	}
	a.Owed = places
	return true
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
	seq, err := s.retries.find(s.disk, wanted.key())
	if s.notice(err) != nil || seq == 0 {
		return false
	}
	saved, err := s.Get(seq)
	return err == nil && tokenOf(saved) == wanted
}
