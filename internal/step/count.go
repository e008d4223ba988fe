package step

import "crest/internal/model/ranking"

// Count is Rank without learning, for an epoch whose Rank has failed. It scores the known events
// exactly, and gives the weight of all other reports as unexamined.
func Count(in Input, source Source) (*Result, error) {
	r, divided := newRun(in, source), in.State.Divided
	if !in.current() && in.From != nil {
		r.catalog, divided = in.rewind()
	}
	began := r.catalog
	if r.loadTrail() != nil {
		r.trail = nil // it would fail every later step as well
	}
	if err := r.keepDivided(divided, 0); err != nil {
		return nil, err
	}
	if err := r.countScheme(r.forecast()); err != nil {
		return nil, err
	}
	if unmatched := r.top.Unmatched; unmatched.Reports > 0 {
		r.unresolved = []ranking.Unresolved{{Guard: unexamined, Score: unmatched.Mass * r.Rules.MaxWeight()}}
	}
	return r.result(began)
}
