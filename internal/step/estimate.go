package step

import (
	"maps"
	"math/bits"
	"slices"

	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
)

// A report has some thirty guards, if all count as divided, and nearly all of a sample's hold a
// single report. So the sample weighs only those that are asked about, or that several share.

// estimate is what a sample says of a guard.
type estimate struct {
	score, reporters uint64
	// last is the last reporter counted.
	last uint64
}

// estimateGuards weighs some guards over some items, as if all coarser ones were
// divided. A reporter's items must be together, the heaviest first.
func (r *run) estimateGuards(items []*learn.Evidence, wanted []guard.Sum) map[guard.Key]estimate {
	return r.weighGuards(items, guardsOf(items, among(wanted)))
}

// weighGuards is estimateGuards, given the wanted guards of each item.
func (r *run) weighGuards(items []*learn.Evidence, guards [][]guard.Key) map[guard.Key]estimate {
	// Each core takes a part of the guards.
	var parts [4]map[guard.Key]*estimate
	weight := r.Rules.MaxWeight()
	parallel.Each(len(parts), func(part int) {
		own := map[guard.Key]*estimate{}
		for i, keys := range guards {
			for _, key := range keys {
				if int(key/2)%len(parts) != part {
					continue
				}
				if e, item := own[key], items[i]; e == nil {
					own[key] = &estimate{item.Weight * weight, 1, item.Reporter}
				} else if e.last != item.Reporter {
					*e = estimate{e.score + item.Weight*weight, e.reporters + 1, item.Reporter}
				}
			}
		}
		parts[part] = own
	})
	estimates := map[guard.Key]estimate{}
	for _, part := range parts {
		for key, e := range part {
			estimates[key] = *e
		}
	}
	return estimates
}

// guardsOf returns the wanted guards of each item.
func guardsOf(items []*learn.Evidence, wanted func(guard.Key) bool) [][]guard.Key {
	return guardsBy(items, func(keys []guard.Key, f *feature.Features) []guard.Key {
		all := guard.All(keys, f)
		return all[:len(keys)+len(slices.DeleteFunc(all[len(keys):], func(key guard.Key) bool { return !wanted(key) }))]
	})
}

// guardsBy returns the guards that a function appends for each item.
func guardsBy(items []*learn.Evidence, appendGuards func([]guard.Key, *feature.Features) []guard.Key) [][]guard.Key {
	const batch, usual = 256, 40
	guards := make([][]guard.Key, len(items))
	parallel.Each((len(items)+batch-1)/batch, func(n int) {
		keys := make([]guard.Key, 0, usual*min(batch, len(items)))
		for i := n * batch; i < min((n+1)*batch, len(items)); i++ {
			from := len(keys)
			keys = appendGuards(keys, &items[i].Features)
			guards[i] = keys[from:]
		}
	})
	return guards
}

// among wants the guards of some sums.
func among(sums []guard.Sum) func(guard.Key) bool {
	wanted := map[guard.Key]bool{}
	for _, g := range sums {
		wanted[g.Key] = true
	}
	return func(key guard.Key) bool { return wanted[key] }
}

// crowdedGuards estimates those that have at least so many reporters, and at least a score. Sums by hash rule out most others first.
func (r *run) crowdedGuards(items []*learn.Evidence, reporters, score uint64) map[guard.Key]estimate {
	const slotsPerItem, odd = 16, 0x9e3779b97f4a7c15
	guards, weight, width := guardsBy(items, guard.All), r.Rules.MaxWeight(), bits.Len(uint(slotsPerItem*len(items)))
	sums := make([]uint64, 1<<width)
	slot := func(key guard.Key) *uint64 { return &sums[uint64(key)*odd>>(64-width)] }
	for i, keys := range guards {
		for _, key := range keys {
			*slot(key) += items[i].Weight * weight
		}
	}
	for i := range guards {
		guards[i] = slices.DeleteFunc(guards[i], func(key guard.Key) bool { return *slot(key) < score })
	}
	estimates := r.weighGuards(items, guards)
	maps.DeleteFunc(estimates, func(_ guard.Key, e estimate) bool { return e.reporters < reporters || e.score < score })
	return estimates
}
