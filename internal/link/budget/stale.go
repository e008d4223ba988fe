package budget

import "time"

// A record's age may be unknown after a reboot, or a restart of all hubs, and its charges then count anew.
// So one that has come to overstate an account is written again, although no lease runs low.

// staleGap is how often a book looks for such accounts.
func (b *Book) staleGap() time.Duration { return max(Window(b.epoch)/savedSlots, time.Second/4) }

// isOverstated reports whether much of what the record holds against the account has expired.
func (a *Account) isOverstated() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.epoch.limit > 0 && a.onRecord-a.epoch.used()-a.claim.surcharge(a.claim.graceUsed.used()) > a.lease()/2
}

// hasLapsed reports whether the record still names an account that is not in use, such as a loss, and has no charge left.
func (a *Account) hasLapsed() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.epoch.limit == 0 && a.onRecord > 0 && a.epoch.used() == 0
}

func (b *Book) recordIsStale() bool {
	return len(b.where(func(a *Account) bool { return a.isOverstated() || a.hasLapsed() })) > 0
}

// noteRecorded is told of each entry that has become durable.
func (a *Account) noteRecorded(e entry) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.onRecord = 0
	for _, c := range e.epoch {
		a.onRecord += c.total
	}
}
