package step

import (
	"cmp"

	"crest/internal/step/tally"
)

// In a long lead, an event often rises to the top after the learning cut, and Rank must then have the fleet count again.
// A second, small Learn finds it while nobody waits. journal/second-learn.md has the figures.

// LearnAgain follows an epoch's Learn. It founds or extends the events that have surged between the two learning
// cuts, and divides the guards that have got crowded. It returns the very state that it was given if there are none.
func LearnAgain(in Input, source Source) (*State, error) {
	in.Prepares = true
	r := newRun(in, source)
	r.learning = true
	if err := cmp.Or(r.loadTrail(), r.keepDivided(in.State.Divided, 0)); err != nil {
		return nil, err
	}
	began := r.scheme.Digest
	least, err := r.takeLateSample()
	if err != nil {
		return nil, err
	}
	// What is half way to the threshold may get there by the epoch's end.
	surges := r.surges(least / 2)
	if err = r.addLatest(); err == nil && len(surges) > 0 {
		err = r.growLate(surges)
	}
	if err != nil {
		return nil, err
	}
	// Learn has divided at a lower bar, so a sample's chance alone adds no guard.
	r.divideCrowded(least * 3 / 2)
	if err := r.rebuildScheme(); err != nil || r.scheme.Digest == began {
		return in.State, err
	}
	next := *in.State
	next.Catalog, next.Divided = r.catalog, r.crowdedIn
	return &next, nil
}

// takeLateSample takes Learn's samples again, and one of the unmatched votes since. It returns the weight from which a guard is now likely to be too heavy.
func (r *run) takeLateSample() (least uint64, err error) {
	if err := r.recall(); err != nil {
		return 0, err
	}
	if err := r.follow(); err != nil {
		return 0, err
	}
	r.early, r.latestUnder = r.evidence.unmatched, r.scheme
	late := r.planned.Late(r.scheme)
	samples, err := r.source.Evidence(late)
	if err != nil {
		return 0, err
	}
	r.latest = r.thinned(late, samples)
	f := r.forecast()
	load, err := r.source.Load(tally.Late)
	growth := whole * load.Mass / max(f.Mass, 1)
	return f.Least(f.Threshold*growth/whole, f.Unmatched), err
}

// Late returns the plan's query for the unmatched votes between the two learning cuts.
func (p Plan) Late(s *tally.Scheme) tally.Query {
	return tally.Query{At: tally.Late, Stride: p.UnmatchedStride, Unmatched: s}
}
