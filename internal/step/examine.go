package step

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

const (
	// maxPasses bounds a step. Guards still heavy after it are listed as unresolved.
	maxPasses = 8
	// guardBatch is how many guards one pass examines.
	guardBatch = 64
	// crowd is the fewest sampled reporters that show a guard to hold no event.
	crowd = 6
	// dividedFor is how many epochs a guard stays divided without new evidence.
	dividedFor = 4
)

// examine looks for an event that the ranking has missed. It returns true if
// the scores must be counted again. When it returns false, every guard is
// lighter than the threshold, or was seen in full, or is listed as unresolved.
func (r *run) examine(pass int) (changed bool, err error) {
	r.unresolved = nil
	if r.top.Unmatched.Reports == uint64(len(r.evidence.unmatched)) {
		return false, nil // learning has seen every unmatched report
	}
	threshold := r.threshold()
	if threshold == 0 || r.light(threshold) {
		return r.sweep()
	}
	batch := guardBatch
	if !r.evidence.taken {
		batch = 1 // enough to show that the step needs a sample after all
	}
	heavy, err := r.source.Guards(r.scheme, threshold, batch)
	if err != nil || len(heavy) == 0 {
		return false, err
	}
	if !r.evidence.taken {
		return true, r.recall()
	}

	estimates := r.estimateGuards()
	unseen := map[guard.Key]uint64{}
	for _, g := range heavy {
		switch seen := r.wellSampled(g, estimates[g.Key]); {
		case pass == maxPasses || seen && !g.Key.Divisible():
			r.unresolved = append(r.unresolved, r.describe(g))
		case seen:
			r.divide(g.Key)
			changed = true
		default:
			unseen[g.Key] = r.closerStride(g, estimates[g.Key])
			r.examined[g.Key]++
		}
	}
	switch {
	case len(unseen) > 0:
		return true, r.lookCloser(tally.Query{At: tally.Final, Unmatched: r.scheme, Guards: unseen})
	case changed:
		r.divideCrowded(threshold)
		return true, r.rebuildScheme()
	case len(heavy) == guardBatch:
		r.unresolved = append(r.unresolved, ranking.Unresolved{Guard: "more", Score: heavy[len(heavy)-1].Score})
	}
	return false, nil
}

// sweep takes the place of guards when the threshold is a few votes or none:
// it shows learning every unmatched report. If they are too many for the
// links, the ranking says how much was left unseen.
func (r *run) sweep() (changed bool, err error) {
	if r.swept {
		unseen := r.top.Unmatched.Mass
		for _, item := range r.evidence.unmatched {
			unseen -= min(item.Value, unseen)
		}
		r.unresolved = []ranking.Unresolved{{Guard: "unexamined", Score: unseen * r.Rules.MaxWeight()}}
		return false, nil
	}
	r.swept = true
	stride := uint64(1)
	if most := 4 * r.sampleCap(); r.top.Unmatched.Reports > most {
		stride = r.top.Unmatched.Mass / most
	}
	return true, r.lookCloser(tally.Query{At: tally.Final, Stride: stride, Unmatched: r.scheme})
}

// wellSampled reports whether learning has already seen enough of a guard to
// have found an event in it.
func (r *run) wellSampled(g guard.Sum, e guardEstimate) bool {
	return e.score == g.Score || 3*e.score >= 2*g.Score && 2*e.reporters >= r.Rules.Settings.EvidencePerEvent
}

// closerStride returns the stride of the next look at a guard. A look costs a round
// trip, so it aims at several times the reporters in hand, and each at twice the last.
func (r *run) closerStride(g guard.Sum, e guardEstimate) uint64 {
	const gain, most = 4, 8
	denser := min(max(gain*e.reporters/max(r.Rules.Settings.EvidencePerEvent, 1), 1), most)
	return max(r.strideFor(g.Score)/denser>>r.examined[g.Key], 1)
}

// lookCloser adds a sample of unmatched reports to the evidence, and learns from it.
func (r *run) lookCloser(q tally.Query) error {
	if !r.evidence.taken {
		// Without their surroundings, the fringes of known events would look new.
		if err := r.takeUniformSample(); err != nil {
			return err
		}
	}
	if uint64(len(r.evidence.items)) < r.top.All.Reports {
		if err := r.take(q); err != nil {
			return err
		}
	}
	return r.grow()
}

// grow founds or extends the events that the evidence shows.
func (r *run) grow() error {
	r.catalog = learn.Grow(r.catalog, r.learnInput())
	if err := r.rebuildScheme(); err != nil {
		return err
	}
	r.divideCrowded(max(r.threshold(), r.forecast().Threshold))
	return r.rebuildScheme()
}

func (r *run) divide(key guard.Key) {
	r.divided[key], r.crowdedIn[key] = true, max(r.Epoch, r.State.Epoch)
}

// divideCrowded divides the guards that the evidence shows to be getting heavy
// although learning found no event in them, level by level. A guard that was
// divided before stays so until it is much lighter, which keeps the links quiet.
func (r *run) divideCrowded(threshold uint64) {
	for again := threshold > 0 && !r.light(threshold); again; {
		again = false
		for key, e := range r.estimateGuards() {
			if !key.Divisible() || 4*e.score < threshold || e.reporters < crowd/2 {
				continue
			}
			if _, wasDivided := r.State.Divided[key]; wasDivided || 5*e.score >= 2*threshold && e.reporters >= crowd {
				r.divide(key)
				again = true
			}
		}
	}
}

// describe gives an unresolved guard a place and a name from its evidence.
func (r *run) describe(g guard.Sum) ranking.Unresolved {
	u := ranking.Unresolved{Guard: g.Key.String(), Score: g.Score}
	for _, item := range r.evidence.unmatched {
		if !slices.Contains(r.divided.Keys(nil, &item.Features), g.Key) {
			continue
		}
		if u.Location == nil && item.Source != feature.Nowhere {
			lat, lon := item.Place.Degrees()
			u.Location = &ranking.Location{Lat: lat, Lon: lon}
		}
		if u.Name == "" && len(item.Phrases) > 0 {
			u.Name = item.Phrases[0].Text
		}
	}
	return u
}

// guardEstimate is what the evidence says of a guard.
type guardEstimate struct {
	score, reporters uint64
	// last is the last reporter counted.
	last uint64
}

func (r *run) estimateGuards() map[guard.Key]guardEstimate {
	const usualKeys = 16
	keys := parallel.Map(r.evidence.unmatched, func(item *learn.Evidence) []guard.Key {
		return r.divided.Keys(make([]guard.Key, 0, usualKeys), &item.Features)
	})
	estimates, weight := make(map[guard.Key]guardEstimate, usualKeys/4*len(keys)), r.Rules.MaxWeight()
	for i, item := range r.evidence.unmatched {
		for _, key := range keys[i] {
			if e := estimates[key]; e.reporters == 0 || e.last != item.Reporter {
				estimates[key] = guardEstimate{e.score + item.Weight*weight, e.reporters + 1, item.Reporter}
			}
		}
	}
	return estimates
}
