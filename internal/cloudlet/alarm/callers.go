package alarm

import (
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// lookBack is how many reports from before its start a cloudlet searches for the call that
// an all-clear may answer. That is 20 hours of the mean load, and about a second's work.
const lookBack = 100_000

// caller is a device that has called.
type caller struct {
	kinds feature.KindSet
	// turn is that of its last call, which its all-clear must not overtake.
	turn int
}

// wordOf says whether a report is a call, or its sender's later word on one.
func (a *Alarm) wordOf(r reader, got *reading) (says call.Word, sent bool) {
	switch earlier := a.corrected(r, got); {
	case got.Danger:
		return call.Danger, true
	case earlier != nil && got.Report.Withdraws:
		return call.TakenBack, true
	case earlier != nil && got.Stance == feature.Disputing:
		return call.AllClear, true
	case earlier != nil:
		return call.Corrected, true
	case got.Stance != feature.Disputing || got.Report.Reporter == "":
		return 0, false
	}
	a.recallCallers(r)
	known, called := a.callers.Get(got.Report.Reporter)
	// "The power is back" does not say that a trapped family is safe.
	return call.AllClear, called && (got.Kinds == 0 || got.Kinds&(known.kinds|r.kindsOfSafety()) != 0)
}

// corrected returns the call that a report replaces, or nil. A report that was corrected
// into no call and then again is followed back to the call.
func (a *Alarm) corrected(r reader, got *reading) *reading {
	const maxSteps = 8
	for range maxSteps {
		if got.Report.Corrects == 0 {
			break
		}
		saved, err := a.Log.Get(got.Report.Corrects)
		if err != nil {
			break
		}
		if got = r.read(saved); got.Danger {
			return got
		}
	}
	return nil
}

func (r reader) kindsOfSafety() (kinds feature.KindSet) {
	for i, kind := range r.Rules.Lexicon.Kinds {
		if kind.Name == "rescue" || kind.Name == "medical" || kind.Name == "missing" {
			kinds |= 1 << (i + 1)
		}
	}
	return kinds
}

// recallCallers runs once, at the first all-clear since the start.
func (a *Alarm) recallCallers(r reader) {
	through := a.unread
	a.unread = 0
	// The ranking's own scan is what reports a damaged log.
	_ = a.Log.Scan(through-min(through, lookBack), through, func(saved store.Saved) error {
		if who := saved.Report.Reporter; who != "" && who != report.Crowd && !a.callers.Contains(who) {
			if got := r.read(saved); got.Danger {
				a.callers.Add(who, caller{kinds: got.Kinds})
			}
		}
		return nil
	})
}
