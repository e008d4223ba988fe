package config

import "time"

// packetBytes is about what a message's packet and acknowledgement add.
const packetBytes = 150

// TimeToPay returns how long one of so many parts of the budget, and of the daily cap, takes to pay for a message.
func (u Uplink) TimeToPay(bytes, parts int, epoch time.Duration) (longest time.Duration) {
	pay := func(budget int64, period time.Duration) {
		if budget > 0 {
			longest = max(longest, time.Duration(float64(period)*float64(parts*(bytes+packetBytes))/float64(budget)))
		}
	}
	pay(u.BudgetBytes, epoch)
	pay(u.DailyBytes, 24*time.Hour)
	return longest
}
