package budget

// Aside returns the limits of a node that stands in for the leader. It leaves half of the budget
// to a leader that comes back, and speaks before it has heard of the other.
func (l Limits) Aside() Limits {
	l.standby = l.Epoch / 2
	return l
}

// Share takes the other end's word of how much it has received in the last window, from any sender.
// The account then spends no more than that leaves of the budget.
func (a *Account) Share(received int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	received += received / lostShare
	if unknown := min(received-a.standby, a.epoch.limit) - a.epoch.used(); unknown > 0 {
		a.epoch.count(unknown, 0)
	}
}
