package alarm

import "sort"

// Format 4 sent only some of a caller's later words, took many for all-clears that are none, and missed some pleas.
// So after an upgrade the last hours' calls and words go again, as they are read now.

// rereadFrom returns the seq after which the reports of the keptFor before a seq lie.
func (a *Alarm) rereadFrom(through uint64) uint64 {
	last, err := a.reports.Get(through)
	oldest := a.stamped(last).Received.Add(-keptFor)
	return uint64(sort.Search(int(through), func(i int) bool {
		saved, getErr := a.reports.Get(uint64(i + 1))
		return err == nil && (getErr != nil || !a.stamped(saved).Received.Before(oldest))
	}))
}
