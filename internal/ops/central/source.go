// Package central runs Step the plain way, with every report at hand. It is
// the reference that a cluster is held to, and uses none of the rounds' code.
package central

import (
	"cmp"
	"fmt"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// source answers a step by counting everything.
type source struct {
	fold   *Fold
	record *ranking.Step
	in     step.Input
	// windows, readers and answers follow the input's producers.
	windows []*tally.Window
	readers []*tally.Reader
	answers []*answers
	// scored are the events of the last Top that have a score, by rank.
	scored []step.Scored
	// members are each producer's, under the scheme counted.
	members [][]tally.Member
	counted *tally.Scheme
}

// Load implements step.Source.
func (s *source) Load(at tally.Moment) (total tally.Load, _ error) {
	for _, load := range each(len(s.windows), func(i int) tally.Load { return s.windows[i].Load(at) }) {
		total.Add(load)
	}
	return total, nil
}

// Cuts implements step.Source.
func (s *source) Cuts() (cuts []uint64) {
	for _, w := range s.windows {
		cuts = append(cuts, w.Cuts.Cut)
	}
	return cuts
}

// Sizes implements step.Source.
func (s *source) Sizes() (sizes []uint64) {
	for _, w := range s.windows {
		sizes = append(sizes, tally.EarlySize(w.Cuts))
	}
	return sizes
}

// Evidence implements step.Source.
func (s *source) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	rest, under := q, cmp.Or(q.Unmatched, &tally.Scheme{}).Digest
	rest.Unmatched = nil
	query := fmt.Sprintf("%#v", rest)
	return each(len(s.windows), func(i int) []tally.Drawn {
		if q.Optional && s.record.Producers[i].Excused {
			return nil
		}
		limit := s.in.Producers[i].LimitFor(q, s.in.Rules)
		return s.answers[i].sample(sampleKey{query, under, limit}, func() ([]tally.Drawn, uint64) { return s.windows[i].Sample(q, limit) })
	}), nil
}

// Latest implements step.Source.
func (s *source) Latest(scheme *tally.Scheme, stride uint64, districts tally.Strides, _ step.Forecast) ([][]tally.Drawn, error) {
	query := fmt.Sprintf("latest %d %q", stride, districts)
	return each(len(s.windows), func(i int) []tally.Drawn {
		limit := s.in.Producers[i].LatestLimit(s.in.Rules.Settings)
		return s.answers[i].sample(sampleKey{query, scheme.Digest, limit}, func() ([]tally.Drawn, uint64) { return s.windows[i].Latest(scheme)(stride, districts, limit) })
	}), nil
}

// Top implements step.Source.
func (s *source) Top(scheme *tally.Scheme, k int, _ step.Forecast) (top step.Top, err error) {
	if err := s.fold.giveCensuses(s, scheme); err != nil {
		return top, err
	}
	s.counted, s.members = scheme, make([][]tally.Member, len(s.windows))
	all := each(len(s.windows), func(i int) (sums *tally.Sums) {
		sums, s.members[i] = s.answers[i].count(s.windows[i], scheme)
		return sums
	})
	events := make([]step.Scored, len(scheme.Events))
	for producer, sums := range all {
		top.All.Add(sums.All)
		top.Unmatched.Add(sums.Unmatched)
		top.Totals.Add(sums.Totals)
		top.Closed.Add(sums.Closed)
		for i, sum := range sums.Events {
			events[i].Index = i
			events[i].AddShare(producer, sum, sums.Members[i])
		}
	}
	events = slices.DeleteFunc(events, func(e step.Scored) bool { return e.Score == 0 })
	slices.SortFunc(events, step.ByRank)
	s.scored, top.Events = events, slices.Clone(events[:min(k, len(events))])
	return top, err
}

// Districts implements step.Source.
func (s *source) Districts(_ *tally.Scheme, q step.Quota) ([][]step.Scored, error) {
	return q.Fill(s.scored), nil
}

// Earlier implements step.Source.
func (s *source) Earlier(scheme *tally.Scheme) map[uint64]uint64 {
	counts := map[uint64]uint64{}
	for _, w := range s.windows {
		w.Censuses.AddEarlier(counts, scheme, w.Cuts)
	}
	return counts
}

// Guards implements step.Source.
func (s *source) Guards(_ *tally.Scheme, least uint64, limit int) (heavy []guard.Sum, _ error) {
	// Nearly all guards are light, and so are their buckets.
	buckets, totals := make([]uint64, guard.Buckets), map[guard.Key]uint64{}
	for _, a := range s.answers {
		for _, g := range a.guards {
			buckets[g.Key.Bucket()] += g.Score
		}
	}
	for _, a := range s.answers {
		for _, g := range a.guards {
			if buckets[g.Key.Bucket()] >= least {
				totals[g.Key] += g.Score
			}
		}
	}
	for key, score := range totals {
		if score >= least {
			heavy = append(heavy, guard.Sum{Key: key, Score: score})
		}
	}
	return guard.Heaviest(heavy, limit), nil
}

// each returns f(0) to f(n-1), computed on all cores.
func each[T any](n int, f func(i int) T) []T {
	results := make([]T, n)
	parallel.Each(n, func(i int) { results[i] = f(i) })
	return results
}
