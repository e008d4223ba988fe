package fleetclock

import (
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/witness"
)

// Passed returns the latest time that the fleet's clock is known to have reached.
func Passed(l *ledger.Ledger, w *witness.Witness) time.Time {
	passed := l.FirstRules().Settings.End(w.Record().Reach.Epoch)
	if latest := l.Latest(); latest != nil && latest.PublishedAt.After(passed) {
		return latest.PublishedAt
	}
	return passed
}

// HasHistory reports whether the fleet's clock has run before.
func HasHistory(l *ledger.Ledger, w *witness.Witness) bool { return Passed(l, w).After(FirstPlausible) }
