package alarm

import (
	"fmt"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// Someone gives their gate code, an operation begins, and only then does their call reach the hubs, from here or from another cloudlet.
// So an alarm also reads the ended operation's recent reports, but only those that could never travel without such a call.

// withEndedWords is the source of an alarm that serves a log.
type withEndedWords struct {
	*store.Store
	reader func() reader
}

func (l withEndedWords) Scan(after, through uint64, fn func(store.Saved) error) error {
	return l.ScanWithWords(after, through, func(saved store.Saved, isEnded bool) error {
		if isEnded && !l.needsACall(saved) {
			return nil
		}
		return fn(saved)
	})
}

func (l withEndedWords) needsACall(saved store.Saved) bool {
	if content := &saved.Report; call.SenderKey(content.Reporter) == 0 || content.IsCorrection() || content.Replaced {
		return false
	}
	r := l.reader()
	got := r.read(saved)
	return !got.Danger && got.pleaChance() == 0 && !r.mayHideAPlea(got)
}

func (l withEndedWords) Get(seq uint64) (found store.Saved, err error) {
	err = l.Scan(max(seq, 1)-1, seq, func(saved store.Saved) error { found = saved; return nil })
	if err == nil && found.Seq == 0 {
		err = fmt.Errorf("report %d is %w", seq, store.ErrNotFound)
	}
	return found, err
}

// needsNoSending reports whether an ended operation has closed a report's call, or the hubs have taken it from their own record of one.
func (a *Alarm) needsNoSending(seq uint64) bool {
	return a.Log.IsSettled(seq) || a.Log.WasQuoted(seq) && !a.skips.Load()
}
