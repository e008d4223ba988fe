package rounds

import (
	"slices"

	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// heldSource is the step.Source of a rehearsal. It knows of no moves, and of nothing that a closing has closed.
type heldSource struct {
	in      step.Input
	windows []*tally.Window
	// sums and scored are of the last Top.
	sums   []*tally.Sums
	scored []step.Scored
}

func (s *heldSource) Load(at tally.Moment) (total tally.Load, _ error) {
	for _, w := range s.windows {
		total.Add(w.Load(at))
	}
	return total, nil
}

func (s *heldSource) Cuts() []uint64 {
	return parallel.Map(s.windows, func(w *tally.Window) uint64 { return w.Cuts.Cut })
}

func (s *heldSource) Sizes() []uint64 {
	return parallel.Map(s.windows, func(w *tally.Window) uint64 { return tally.EarlySize(w.Cuts) })
}

func (s *heldSource) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	samples := make([][]tally.Drawn, len(s.windows))
	parallel.Each(len(samples), func(i int) { samples[i], _ = s.windows[i].Sample(q, s.in.Producers[i].LimitFor(q, s.in.Rules)) })
	return samples, nil
}

func (s *heldSource) Latest(scheme *tally.Scheme, stride uint64, districts tally.Strides, _ step.Forecast) ([][]tally.Drawn, error) {
	samples := make([][]tally.Drawn, len(s.windows))
	parallel.Each(len(samples), func(i int) {
		samples[i], _ = s.windows[i].Latest(scheme)(stride, districts, s.in.Producers[i].LatestLimit(s.in.Rules.Settings))
	})
	return samples, nil
}

func (s *heldSource) Top(scheme *tally.Scheme, k int, _ step.Forecast) (top step.Top, _ error) {
	s.sums = parallel.Map(s.windows, func(w *tally.Window) *tally.Sums { return w.Count(scheme) })
	events := make([]step.Scored, len(scheme.Events))
	for producer, sums := range s.sums {
		top.All.Add(sums.All)
		top.Unmatched.Add(sums.Unmatched)
		top.Totals.Add(sums.Totals)
		top.Closed.Add(sums.Closed)
		for i, sum := range sums.Events {
			events[i].Index = i
			events[i].AddShare(producer, sum, sums.Members[i])
		}
	}
	s.scored = slices.DeleteFunc(events, func(e step.Scored) bool { return e.Score == 0 })
	slices.SortFunc(s.scored, step.ByRank)
	top.Events = slices.Clone(s.scored[:min(k, len(s.scored))])
	return top, nil
}

func (s *heldSource) Districts(_ *tally.Scheme, q step.Quota) ([][]step.Scored, error) {
	return q.Fill(s.scored), nil
}

func (s *heldSource) Guards(_ *tally.Scheme, least uint64, limit int) (heavy []guard.Sum, _ error) {
	totals := map[guard.Key]uint64{}
	for _, sums := range s.sums {
		for key, score := range sums.Guards {
			totals[key] += score
		}
	}
	for key, score := range totals {
		if score >= least {
			heavy = append(heavy, guard.Sum{Key: key, Score: score})
		}
	}
	return guard.Heaviest(heavy, limit), nil
}

func (s *heldSource) Earlier(*tally.Scheme) map[uint64]uint64 { return nil }

func (s *heldSource) Moves(*tally.Scheme) (step.Moved, error) { return step.Moved{}, nil }
