package alarm

import (
	"sort"

	"crest/internal/model/call"
)

// Format 4 sent only some of a caller's later words, and took many for all-clears that are none.
// So after an upgrade the last hours' words go again, as they are read now.

// rereadFrom returns the seq after which the reports of the keptFor before a seq lie.
func (a *Alarm) rereadFrom(through uint64) uint64 {
	last, err := a.reports.Get(through)
	oldest := a.stamped(last).Received.Add(-keptFor)
	return uint64(sort.Search(int(through), func(i int) bool {
		saved, getErr := a.reports.Get(uint64(i + 1))
		return err == nil && (getErr != nil || !a.stamped(saved).Received.Before(oldest))
	}))
}

// wordAgain returns what a report that is read again travels as, or nil. The hubs have its call,
// perhaps as a count. So that goes only to take off a mark that an earlier word has put back.
func (s *session) wordAgain(got *reading, w *word) *word {
	sender := call.SenderKey(got.Report.Reporter)
	switch {
	case w.says == call.Danger && s.ended[sender] && sender != 0:
		return &word{says: call.FollowUp, corrects: w.corrects, formerly: w.formerly}
	case w.says == call.Danger:
		return nil
	case w.says != call.FollowUp:
		s.ended[sender] = true
	}
	return w
}
