package alarm

import (
	"strings"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

const (
	// lookBack is how many reports from before its start a cloudlet searches for the call that
	// a later word may be about. That is 20 hours of the mean load, and about a second's work.
	lookBack = 100_000
	// For followFor after a call, its sender's next usualRun reports follow it.
	followFor = 3 * time.Hour
)

// caller is a device that has called.
type caller struct {
	kinds feature.KindSet
	// turn is that of its last call, which its later words must not overtake.
	turn int
	// last is when it called, and followUps how many more of its reports may follow.
	last      time.Time
	followUps int
}

// after returns the caller once it has said one more thing.
func (c caller) after(got *reading, says call.Word) caller {
	switch says {
	case call.Danger:
		c.kinds, c.last, c.followUps = c.kinds|got.Kinds, got.Received, usualRun
	case call.FollowUp:
		c.followUps--
	default:
		c.followUps = 0
	}
	return c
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
	case earlier != nil && r.whereOf(&got.Features).House != "" && r.trouble(got) == 0:
		return call.FollowUp, true
	case earlier != nil:
		return call.Corrected, true
	case got.Report.Reporter == "" || got.Report.Withdraws:
		return 0, false
	}
	a.recallCallers(r)
	known, called := a.callers.Get(got.Report.Reporter)
	if got.Stance == feature.Disputing {
		// "The power is back" does not say that a trapped family is safe.
		return call.AllClear, called && (got.Kinds == 0 || got.Kinds&(known.kinds|r.kindsOfSafety()) != 0)
	}
	// A time is zero if the cloudlet did not know it yet.
	recent := known.followUps > 0 && (known.last.IsZero() || got.Received.Sub(known.last) < followFor)
	// "A tree is down at 14 Elm Street" does not say where its sender is trapped.
	return call.FollowUp, recent && (len(got.Phrases) == 0 || r.trouble(got)&^known.kinds == 0)
}

// trouble returns the hazards that a report tells of outside its names: "18 Example Lane" is no blocked road.
func (r reader) trouble(got *reading) feature.KindSet {
	rest := report.Report{Text: got.Report.Text}
	for _, p := range got.Phrases {
		rest.Text = strings.Replace(rest.Text, p.Text, "", 1)
	}
	return r.Extractor.Extract(&rest, nil).Kinds & got.Kinds &^ r.kindsOfSafety()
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

// recallCallers runs once, at the first report since the start that may be a caller's later word.
func (a *Alarm) recallCallers(r reader) {
	through, earlier := a.unread, map[string]caller{}
	if a.unread = 0; through == 0 {
		return
	}
	// The ranking's own scan is what reports a damaged log.
	_ = a.Log.Scan(through-min(through, lookBack), through, func(saved store.Saved) error {
		if who := saved.Report.Reporter; who != "" && who != report.Crowd {
			if got := r.read(saved); got.Danger {
				earlier[who] = earlier[who].after(got, call.Danger)
			}
		}
		return nil
	})
	for who, known := range earlier {
		if !a.callers.Contains(who) {
			a.callers.Add(who, known)
		}
	}
}
