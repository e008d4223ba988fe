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

// lapse is a report's LapsesAt, in Unix milliseconds, and one hash of its LapsesIfAny.
type lapse struct {
	at   int64
	hash uint64
}

// lapsesOf returns none for a report that no ranking is thought to have counted.
func lapsesOf(r *report.Report) (all []lapse) {
	if r.LapsesAt.IsZero() {
		return nil
	}
	for _, hash := range r.LapsesIfAny() {
		all = append(all, lapse{r.LapsesAt.UnixMilli(), hash})
	}
	return all
}

func (l lapse) compare(other lapse) int {
	return cmp.Or(cmp.Compare(l.at, other.at), cmp.Compare(l.hash, other.hash))
}

func (l lapse) doubtOf(copies report.Runs, s rules.Settings) holding.Doubt {
	return holding.Doubt{Copies: copies, Epoch: s.EpochOf(time.UnixMilli(l.at)) - int64(s.Window), Hash: l.hash}
}

// lapses follows the copies whose originals leave the window after they were imported.
type lapses struct {
	coming map[lapse]report.Runs
	// past have counted and faded at their first cloudlet. Of the doubts, only the hub knows whether they counted.
	past   report.Runs
	doubts []holding.Doubt
}

func (l *lapses) add(copied *report.Report) {
	for _, when := range lapsesOf(copied) {
		runs := l.coming[when]
		runs.Add(copied.Origin.ID)
		l.coming[when] = runs
	}
}

// advance takes note of the time. Copies that count here by now stay until they are taken
// away, since to end them epoch by epoch would give the whole fleet new rules each time.
func (l *lapses) advance(now time.Time, r *rules.Rules, here string) {
	for _, when := range slices.SortedFunc(maps.Keys(l.coming), lapse.compare) {
		runs := l.coming[when]
		countHere := slices.ContainsFunc(r.Carried, func(c rules.Carried) bool { return c.CountedBy == here && len(runs.Within(c.Run)) > 0 })
		if now.UnixMilli() < when.at || countHere {
			continue
		}
		if delete(l.coming, when); when.hash == 0 {
			l.past = l.past.Union(runs)
		} else {
			l.doubts = append(l.doubts, when.doubtOf(runs, r.Settings))
		}
	}
}

// doubtsAfter adds the copies that have yet to lapse, and were first saved before an operation began.
// Those count no more if an ended one has counted them. No cut has the hash that they are given, so a ranking of the running one ends nothing.
func (l *lapses) doubtsAfter(began time.Time, s rules.Settings) []holding.Doubt {
	const noCutsHash = 1
	all := slices.Clip(l.doubts)
	for _, when := range slices.SortedFunc(maps.Keys(l.coming), lapse.compare) {
		if doubt := when.doubtOf(slices.Clone(l.coming[when]), s); doubt.Epoch < s.EpochOf(began) {
			doubt.Hash = noCutsHash
			all = append(all, doubt)
		}
	}
	return all
}

// next returns a channel that fires when more copies may have lapsed, or nil if none can.
func (l *lapses) next(now time.Time, s rules.Settings) <-chan time.Time {
	if len(l.coming) == 0 {
		return nil
	}
	return time.After(min(s.End(s.EpochOf(now)).Sub(now), s.Epoch()))
}
