package step

import (
	"math"
	"math/bits"
	"slices"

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

// estimateGuards weighs the wanted guards over some items, as if all coarser ones were
// divided. A reporter's items must be together, the heaviest first.
func (r *run) estimateGuards(items []*learn.Evidence, wanted func(guard.Key) bool) map[guard.Key]estimate {
	return r.weighGuards(items, guardsOf(items, wanted))
}

// weighGuards is estimateGuards, given the wanted guards of each item.
func (r *run) weighGuards(items []*learn.Evidence, guards [][]guard.Key) map[guard.Key]estimate {
	estimates, weight := map[guard.Key]estimate{}, r.Rules.MaxWeight()
	for i, keys := range guards {
		for _, key := range keys {
			if e, item := estimates[key], items[i]; e.reporters == 0 || e.last != item.Reporter {
				estimates[key] = estimate{e.score + item.Weight*weight, e.reporters + 1, item.Reporter}
			}
		}
	}
	return estimates
}

// guardsOf returns the wanted guards of each item.
func guardsOf(items []*learn.Evidence, wanted func(guard.Key) bool) [][]guard.Key {
	return parallel.Map(items, func(item *learn.Evidence) []guard.Key {
		var room [64]guard.Key
		keys := slices.DeleteFunc(guard.All(room[:0], &item.Features), func(key guard.Key) bool { return !wanted(key) })
		return append([]guard.Key(nil), keys...)
	})
}

// among wants the guards of some sums.
func among(sums []guard.Sum) func(guard.Key) bool {
	wanted := map[guard.Key]bool{}
	for _, g := range sums {
		wanted[g.Key] = true
	}
	return func(key guard.Key) bool { return wanted[key] }
}

// sharedBy wants every guard that holds at least so many of the items, and a few others.
func sharedBy(fewest uint8, items []*learn.Evidence) func(guard.Key) bool {
	const slotsPerItem, odd = 32, 0x9e3779b97f4a7c15
	width := bits.Len(uint(slotsPerItem * len(items)))
	counts := make([]uint8, 1<<width)
	slot := func(key guard.Key) *uint8 { return &counts[uint64(key)*odd>>(64-width)] }
	var keys []guard.Key
	for _, item := range items {
		keys = guard.All(keys[:0], &item.Features)
		for _, key := range keys {
			*slot(key) = min(*slot(key), math.MaxUint8-1) + 1
		}
	}
	return func(key guard.Key) bool { return *slot(key) >= fewest }
}
