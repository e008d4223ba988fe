package bounds

import (
	"cmp"
	"slices"

	"crest/internal/step"
)

// eventPage is the most events that one pull asks of a cloudlet: under 1 KB.
// On flat scores the likeliest go first, and what they reveal drops others.
const eventPage = 256

// interval holds a key's true total.
type interval[K any] struct {
	key          K
	lower, upper uint64
}

// contenders finds the keys that could be among the n heaviest of those that
// weigh at least least. Its threshold is the n-th highest lower bound, if that
// is more: n keys weigh that much, so a key whose upper bound is lower cannot
// be one of them. Keys that could tie are kept. The highest upper bound is first.
func contenders[K cmp.Ordered](keys []interval[K], n int, least uint64) (_ []interval[K], threshold uint64) {
	threshold = least
	if len(keys) >= n {
		slices.SortFunc(keys, func(a, b interval[K]) int { return cmp.Compare(b.lower, a.lower) })
		threshold = max(threshold, keys[n-1].lower)
	}
	keys = slices.DeleteFunc(keys, func(k interval[K]) bool { return k.upper < threshold })
	slices.SortFunc(keys, func(a, b interval[K]) int {
		return cmp.Or(cmp.Compare(b.upper, a.upper), cmp.Compare(a.key, b.key))
	})
	return keys, threshold
}

// open returns the first keys, up to limit, whose total is not known exactly.
func open[K any](keys []interval[K], limit int) (unknown []K) {
	for _, k := range keys {
		if k.lower < k.upper && len(unknown) < limit {
			unknown = append(unknown, k.key)
		}
	}
	return unknown
}

// ProveTop returns the k highest of a scheme's events, given a Partial with a
// push from each cloudlet. If the bounds do not prove them yet, it returns
// pulls instead: one for each cloudlet, nil where nothing is needed.
func ProveTop(partials []*Partial, events, k int) (top step.Top, pulls []*Request) {
	totals := make([]interval[int], events)
	for i := range totals {
		totals[i].key = i
	}
	for _, p := range partials {
		top.All.Add(p.summary.All)
		top.Unmatched.Add(p.summary.Unmatched)
		top.Totals.Add(p.summary.Totals)
		for i := range totals {
			lower, upper := p.Event(i)
			totals[i].lower += lower
			totals[i].upper += upper
		}
	}
	totals, _ = contenders(totals, k, 1)

	if unknown := open(totals, eventPage); len(unknown) > 0 {
		slices.Sort(unknown)
		return step.Top{}, pullEach(partials, func(p *Partial) (pull Request) {
			for _, index := range unknown {
				if lower, upper := p.Event(index); lower < upper {
					pull.Events = append(pull.Events, index)
				}
			}
			return pull
		})
	}

	for _, total := range totals[:min(k, len(totals))] {
		scored := step.Scored{Index: total.key}
		for _, p := range partials {
			scored.AddShare(p.events[total.key].Sum, p.events[total.key].Members)
		}
		top.Events = append(top.Events, scored)
	}
	return top, nil
}

// pullEach returns the request that pull makes for each cloudlet, or nil where
// that asks for nothing.
func pullEach(partials []*Partial, pull func(*Partial) Request) []*Request {
	pulls := make([]*Request, len(partials))
	for i, p := range partials {
		if r := pull(p); r.Push != nil || len(r.Events)+len(r.Guards)+len(r.Pages) > 0 {
			pulls[i] = &r
		}
	}
	return pulls
}
