package carrier

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// lapse is a report's LapsesAt, in Unix milliseconds, and its LapsesIf.
type lapse struct {
	at   int64
	hash uint64
	// cameHome means that this is its first cloudlet, which counts it unless the hub says otherwise.
	cameHome bool
}

// lapses follows the copies whose originals leave the window after they were imported.
type lapses struct {
	coming map[lapse]report.Runs
	// past have counted and faded at their first cloudlet. Of the doubts, only the hub knows whether they counted.
	past   report.Runs
	doubts []holding.Doubt
}

func (l *lapses) add(copied *report.Report, here string) {
	if copied.LapsesAt.IsZero() || copied.CountedElsewhere {
		return
	}
	when := lapse{copied.LapsesAt.UnixMilli(), copied.LapsesIf, !copied.CarriedTo(here)}
	runs := l.coming[when]
	runs.Add(copied.Origin.ID)
	l.coming[when] = runs
}

// advance takes note of the time. Copies that count here by now stay until they are taken
// away, since to end them epoch by epoch would give the whole fleet new rules each time.
func (l *lapses) advance(now time.Time, r *rules.Rules, here string) {
	byTime := func(a, b lapse) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.hash, b.hash)) }
	for _, when := range slices.SortedFunc(maps.Keys(l.coming), byTime) {
		runs := l.coming[when]
		countHere := slices.ContainsFunc(r.Carried, func(c rules.Carried) bool { return c.CountedBy == here && len(runs.Within(c.Run)) > 0 })
		if now.UnixMilli() < when.at || countHere {
			continue
		}
		if delete(l.coming, when); when.hash == 0 && !when.cameHome {
			l.past = l.past.Union(runs)
		} else {
			savedIn := r.Settings.EpochOf(time.UnixMilli(when.at)) - int64(r.Settings.Window)
			l.doubts = append(l.doubts, holding.Doubt{Copies: runs, Epoch: savedIn, Hash: when.hash})
		}
	}
}

// next returns a channel that fires when more copies may have lapsed, or nil if none can.
func (l *lapses) next(now time.Time, s rules.Settings) <-chan time.Time {
	if len(l.coming) == 0 {
		return nil
	}
	return time.After(min(s.End(s.EpochOf(now)).Sub(now), s.Epoch()))
}
