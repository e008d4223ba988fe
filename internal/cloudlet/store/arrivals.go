package store

import (
	"sort"
	"time"
)

// arrivals tells when the held reports came, so that they enter the log with that time and not with
// the time of their admission. It errs to later ones: it knows only what this process has seen.
type arrivals []arrival

// arrival says that the places up to through were held by an uptime.
type arrival struct {
	through uint64
	uptime  time.Duration
}

// by returns the earliest uptime by which a place is known to have been held.
func (a arrivals) by(place uint64, now time.Duration) time.Duration {
	if i := sort.Search(len(a), func(i int) bool { return a[i].through >= place }); i < len(a) {
		return a[i].uptime
	}
	return now
}

func (s *Store) noteArrival(held span) {
	if n := len(s.arrivals); held.count() > 0 && (n == 0 || s.arrivals[n-1].through < held.Through) {
		s.arrivals = append(s.arrivals, arrival{held.Through, s.machine.Uptime()})
	}
}
