package budget

import (
	"math"
	"time"
)

const (
	// Day is the span of a daily cap.
	Day = 24 * time.Hour
	// A day is spent once a full datagram no longer fits, and stays so until a
	// handshake and a ranking do, lest every byte that comes back go on handshakes.
	spentBelow = 1400
	resumeAt   = 12_000
)

// DayReserve is the part of a daily cap that only Control packets may use.
func DayReserve(dailyBytes int64) int64 { return dailyBytes / 16 }

// dayMeter is a daily cap. A limit of zero means that there is none.
type dayMeter struct {
	meter
	spent bool
}

func (d *dayMeter) room(class Class) int64 {
	if d.limit == 0 {
		return math.MaxInt64
	}
	left := d.left()
	ranking := left - DayReserve(d.limit)
	d.spent = ranking < spentBelow || d.spent && ranking < resumeAt
	switch {
	case class == Control:
		return left
	case d.spent:
		return 0
	case class == Dispatch:
		return ranking - d.limit/32
	case class == Photo || class == Request:
		return left - d.limit/2
	}
	return ranking
}

// DayLow reports whether three quarters of the daily cap are spent.
func (a *Account) DayLow() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.day.limit > 0 && a.day.left() < a.day.limit/4
}

// DaySpent reports whether the daily cap holds back all but Control packets.
func (a *Account) DaySpent() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.day.room(Ranking) == 0
}

// RaiseDay replaces a daily cap with a higher one, or with none for zero. It reports whether it did.
func (a *Account) RaiseDay(limit int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	rises := a.day.limit != 0 && (limit == 0 || limit > a.day.limit)
	if rises {
		a.day.limit, a.day.spent = limit, false
	}
	return rises
}
