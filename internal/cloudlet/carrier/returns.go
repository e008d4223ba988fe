package carrier

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// returns holds the cloudlet's own reports that entered its log late, as when they came back to a new disk.
type returns map[returnKey]report.Runs

// returnKey has no lapse for reports whose export did not say that they had counted.
type returnKey struct {
	savedIn int64
	lapse
}

func (all returns) add(r *report.Report, savedIn int64) {
	lapses := lapsesOf(r)
	if len(lapses) == 0 {
		lapses = []lapse{{}}
	}
	for _, when := range lapses {
		runs := all[returnKey{savedIn, when}]
		runs.Add(r.Origin.ID)
		all[returnKey{savedIn, when}] = runs
	}
}

// inWindow forgets those that have left an epoch's window, and returns the rest.
func (all returns) inWindow(epoch int64, s rules.Settings) (list []holding.Return) {
	maps.DeleteFunc(all, func(key returnKey, _ report.Runs) bool { return key.savedIn+int64(s.Window) <= epoch })
	byTime := func(a, b returnKey) int { return cmp.Or(cmp.Compare(a.savedIn, b.savedIn), a.compare(b.lapse)) }
	for _, key := range slices.SortedFunc(maps.Keys(all), byTime) {
		r := holding.Return{Doubt: holding.Doubt{Copies: all[key]}, SavedIn: key.savedIn}
		if key.at != 0 {
			r.Doubt = key.doubtOf(all[key], s)
		}
		list = append(list, r)
	}
	return list
}
