package store

import (
	"log/slog"
	"slices"
)

// astray stands for the reports that the cloudlet confirmed on another folder, while this one was away.
type astray struct {
	// Keys are those of the first and the last of them on each such folder. An import
	// goes in order, so a log that has both has those between.
	Keys []retryKey `json:"keys,omitempty"`
	// Mask changes the identity that the hubs see, so that they list the cloudlet as data-lost.
	// It goes back to Before once the reports are here, and stays if the loss is accepted.
	Mask   uint64 `json:"mask,omitempty"`
	Before uint64 `json:"before,omitempty"`
}

func (a astray) open() bool { return len(a.Keys) > 0 }

// add reports whether the other folder had confirmed any reports.
func (a *astray) add(other ends) bool {
	if other == (ends{}) {
		return false
	}
	if !a.open() {
		a.Before, a.Mask = a.Mask, newLogID()
	}
	a.Keys = slices.Concat(a.Keys, other[:])
	return true
}

// ends are the keys of the first and the last of some reports, or zero for none.
type ends [2]retryKey

// identityKey is the key under which a record's report is imported from an export.
func (r record) identityKey() retryKey {
	content, _, _ := decodeContent(r.content) // It was encoded here.
	return keyOf(own, content.Reporter, Saved{Report: content, Origin: r.hash}.Identity())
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
	if !next.Astray.open() || s.acceptedAstray() || s.unsettled {
		return
	}
	for _, key := range next.Astray.Keys {
		if seq, err := s.retries.find(s.disk, key); s.notice(err) != nil || seq == 0 {
			return
		}
	}
	next.Astray = astray{Mask: next.Astray.Before}
	if s.commit(next) == nil {
		slog.Info("the reports of the other folder are in this log")
		s.beginTerm(s.term.Load().mode) // The hub hears the identity when a link begins.
	}
}
