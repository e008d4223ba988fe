package budget

// Usage is what a link has carried, in IP bytes, as one end sees it. An epoch
// and a day are the sliding windows that end now.
type Usage struct {
	// SentEpoch is what counts against the budget, so it includes what a crash or
	// a change of leader has forfeited.
	SentEpoch     int64 `json:"sent_epoch"`
	ReceivedEpoch int64 `json:"received_epoch"`
	// SentDay outlasts a restart only under a daily cap, and the received bytes never do.
	SentDay     int64 `json:"sent_day"`
	ReceivedDay int64 `json:"received_day"`
	// BudgetBytes and DailyBytes are the limits, each way. DailyBytes is zero if there is none.
	BudgetBytes int64 `json:"budget_bytes"`
	DailyBytes  int64 `json:"daily_bytes"`
	// Queued is the bytes of ranking messages that the other end has yet to acknowledge. The link fills it in.
	Queued int64 `json:"queued,omitempty"`
}

// WithoutStandby returns a hub's usage with only the budget that it may spend.
func (u Usage) WithoutStandby() Usage {
	u.BudgetBytes -= Limits{Epoch: u.BudgetBytes}.WithStandby().standby
	return u
}

// Received counts a packet from the other end.
func (a *Account) Received(size int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.epochIn.count(int64(size), 0)
	a.dayIn.count(int64(size), 0)
}

// Usage returns what the link has carried.
func (a *Account) Usage() Usage {
	a.mu.Lock()
	defer a.mu.Unlock()
	return Usage{
		SentEpoch: a.epoch.limit - a.left(), ReceivedEpoch: a.epochIn.used(),
		SentDay: a.day.used(), ReceivedDay: a.dayIn.used(),
		BudgetBytes: a.epoch.limit + a.standby, DailyBytes: a.day.limit,
	}
}
