package bounds

import (
	"cmp"
	"slices"

	"crest/internal/step"
	"crest/internal/step/parallel"
)

// interval holds an event's true total.
type interval struct {
	index        int
	lower, upper uint64
}

func (t interval) isOpen() bool { return t.lower < t.upper }

// intervals returns that of each event, and their lower ends.
func intervals(partials []*Partial, events int) ([]interval, []uint64) {
	totals, lowers := make([]interval, events), make([]uint64, events)
	for _, p := range partials {
		for _, e := range p.events {
			lowers[e.Index] += e.Score
		}
		for i := 0; i < p.knownEvent.among && p.eventFloor > 0; i++ {
			if !p.knownEvent.has(i) {
				totals[i].upper += p.eventFloor
			}
		}
	}
	for i, lower := range lowers {
		totals[i] = interval{i, lower, lower + totals[i].upper}
	}
	return totals, lowers
}

// contenders finds the events that could be among the k highest, by rising index.
// The threshold is the k-th highest lower bound: k events score that much, so one whose
// upper bound is lower cannot be one of them. Events that could tie are kept.
func contenders(partials []*Partial, events, k int) (_ []interval, threshold uint64) {
	totals, lowers := intervals(partials, events)
	if slices.Sort(lowers); events >= k {
		threshold = lowers[events-k]
	}
	return slices.DeleteFunc(totals, func(t interval) bool { return t.upper < max(threshold, 1) }), threshold
}

// ProveTop returns the k highest of a scheme's events, given a Partial with a
// push from each cloudlet. If the bounds do not prove them yet, it returns
// pulls instead: one for each cloudlet, nil where nothing is needed. Their replies
// prove it. The pulls also ask for what the guards will need.
func ProveTop(partials []*Partial, k int, f step.Forecast) (top step.Top, pulls []*Request) {
	for _, p := range partials {
		top.All.Add(p.summary.All)
		top.Unmatched.Add(p.summary.Unmatched)
		top.Totals.Add(p.summary.Totals)
		top.Closed.Add(p.summary.Closed)
	}
	totals, threshold := contenders(partials, len(f.Scores), k)

	if slices.ContainsFunc(totals, interval.isOpen) {
		pullGuards := func(*Partial) Request { return Request{} }
		if f.Guards {
			pullGuards = boundGuards(partials).pull(f.Least(threshold, top.Unmatched))
		}
		return step.Top{}, pullEach(partials, func(p *Partial) Request {
			pull := pullGuards(p)
			pull.Events = p.unknownOf(totals)
			return pull
		})
	}
	top.Events = scored(partials, totals, k, len(f.Scores))
	return top, nil
}

// unknownOf returns those of some events whose share the cloudlet has not given.
func (p *Partial) unknownOf(totals []interval) (events []int) {
	for _, total := range totals {
		if lower, upper := p.Event(total.index); lower < upper {
			events = append(events, total.index)
		}
	}
	return events
}

// scored returns the k highest of some exact totals, among so many events.
func scored(partials []*Partial, totals []interval, k, events int) (top []step.Scored) {
	const eventsPerCore, mostCores = 500, 4
	slices.SortStableFunc(totals, func(a, b interval) int { return cmp.Compare(b.lower, a.lower) })
	places := make([]int, events)
	for _, total := range totals[:min(k, len(totals))] {
		top = append(top, step.Scored{Index: total.index})
		places[total.index] = len(top)
	}
	// Each core takes a part of the events.
	parts := 1 + min(len(top)/eventsPerCore, mostCores-1)
	parallel.Each(parts, func(part int) {
		for producer, p := range partials {
			for i := range p.events {
				if e, place := &p.events[i], places[p.events[i].Index]; place > 0 && place%parts == part {
					top[place-1].AddShare(producer, e.Sum, e.Members)
				}
			}
		}
	})
	return top
}

// pullEach returns the request that pull makes for each cloudlet, or nil where
// that asks for nothing. It returns nil if none asks for anything.
func pullEach(partials []*Partial, pull func(*Partial) Request) (pulls []*Request) {
	for i, p := range partials {
		if r := pull(p); r.Push != nil || len(r.Events)+len(r.Buckets) > 0 {
			if pulls == nil {
				pulls = make([]*Request, len(partials))
			}
			pulls[i] = &r
		}
	}
	return pulls
}
