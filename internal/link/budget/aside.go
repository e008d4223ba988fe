package budget

// Aside returns the limits of a node that stands in for the leader, which has half of the budget.
func (l Limits) Aside() Limits {
	l.standby = l.Epoch / 2
	return l
}

// Share takes the other end's word of how much of the account's limit all senders together have spent in the last window.
func (a *Account) Share(spent int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if unknown := min(spent+spent/lostShare, a.epoch.limit) - a.epoch.used(); unknown > 0 {
		a.epoch.count(unknown, 0)
	}
}

// Yield has a leader leave a stand-in its half, until further notice.
func (a *Account) Yield(yields bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.yields = yields
}

// yielded has a sixteenth more than that half, for the welcomes of other hubs.
func (a *Account) yielded() int64 {
	if !a.yields {
		return 0
	}
	return (a.epoch.limit + a.standby) * 9 / 16
}
