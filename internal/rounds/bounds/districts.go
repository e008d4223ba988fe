package bounds

import (
	"slices"

	"crest/internal/step"
	"crest/internal/step/catalog"
)

// ProveDistricts is ProveTop for each district's own events, each against its district's threshold.
func ProveDistricts(partials []*Partial, q step.Quota) ([][]step.Scored, []*Request) {
	totals, lowers := intervals(partials, len(q.Homes))
	thresholds := q.Thresholds(lowers)
	totals = slices.DeleteFunc(totals, func(t interval) bool {
		home := q.Homes[t.index]
		return home == catalog.NoHome || t.upper < max(thresholds[home], 1)
	})
	if slices.ContainsFunc(totals, interval.isOpen) {
		return nil, pullEach(partials, func(p *Partial) Request { return Request{Events: p.unknownOf(totals)} })
	}
	return q.Fill(scored(partials, totals, len(totals), len(q.Homes))), nil
}
