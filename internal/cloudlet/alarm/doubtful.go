package alarm

import (
	"time"

	"crest/internal/model/call"
)

// A doubtful message is no call, but may be a plea. It travels behind every call, in their packets if it can. So does
// all that its sender writes from call.LeadIn before it until call.FollowFor after it, since that may be the address.

// pleaChance is 0 for a message that is not doubtful.
func (got *reading) pleaChance() uint8 {
	if got.muted || got.Report.Withdraws {
		return 0
	}
	return got.PleaChance
}

// doubtfulWord is wordOf for a report that is no call and no caller's. It must follow recallSender.
func (a *Alarm) doubtfulWord(got *reading, replaced versions) *word {
	if got.pleaChance() == 0 && !replaced.doubtful && !a.followsDoubt(got) {
		return nil
	}
	return &word{says: saysByItself(got), corrects: replaced.key, doubtful: true}
}

// followsDoubt reports whether a message's sender has lately written a doubtful one, at any cloudlet.
func (a *Alarm) followsDoubt(got *reading) bool {
	sender := call.SenderKey(got.Report.Reporter)
	at := a.history.writers[sender].doubtAt
	wroteHere := at != 0 && got.Received.Sub(time.Unix(at, 0)) < call.FollowFor
	return !got.muted && (wroteHere || a.visitors.wrote(doubtKey(sender), leadTime(&got.Saved)))
}
