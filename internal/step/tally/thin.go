package tally

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Thin returns the producers' answers to a query with at most most drawn votes in all, and their senders' later words. sites
// follows samples. The votes that one producer has of one district are a lot, and only the lots above a fair share are
// thinned, each as a longer stride would have drawn it. So a surge in one place takes no evidence from another.
func Thin(samples [][]Drawn, sites []*geo.Point, q Query, most int) [][]Drawn {
	if size(samples) <= most {
		return samples
	}
	sources, all := make([]map[int][]Drawn, len(samples)), []int{}
	for i, sample := range samples {
		sources[i] = map[int][]Drawn{}
		for _, d := range sample {
			if d.Weight > 0 {
				district := q.districtOf(&d.Features, sites[i])
				sources[i][district] = append(sources[i][district], d)
			}
		}
		for _, votes := range sources[i] {
			all = append(all, len(votes))
		}
	}
	share, thinned := evenShare(all, most), make([][]Drawn, len(samples))
	for i, sample := range samples {
		weights, floor := map[uint64]uint64{}, FloorOf(sample)
		for votes := range maps.Values(sources[i]) {
			stride := strideToFit(votes, share)
			for _, d := range votes {
				if stride == 1 || d.Stance == feature.Happening && wins(d.lot(), d.Value, stride) {
					weights[d.Seq] = max(d.Weight, stride)
				}
			}
			floor = max(floor, stride)
		}
		thinned[i] = keepWeighted(sample, weights, floor)
	}
	return thinned
}

func size(samples [][]Drawn) (votes int) {
	for _, sample := range samples {
		votes += len(sample)
	}
	return votes
}

// evenShare returns the most that each of some sizes may keep, so that all fit in some room.
func evenShare(sizes []int, room int) int {
	slices.Sort(sizes)
	for i, size := range sizes {
		if share := room / (len(sizes) - i); size > share {
			return share
		}
		room -= size
	}
	return math.MaxInt
}

// strideToFit returns the shortest stride that draws at most limit of some votes.
func strideToFit(votes []Drawn, limit int) uint64 {
	if len(votes) <= limit {
		return 1
	}
	longest := make([]uint64, len(votes)) // at which each is still drawn
	for i, d := range votes {
		longest[i] = max(d.Value, d.Value<<32/(uint64(d.lot())+1))
	}
	slices.SortFunc(longest, func(a, b uint64) int { return cmp.Compare(b, a) })
	return longest[limit] + 1
}

// keepWeighted returns the votes of a sample that have a weight, and the corrections and disputes that their senders sent later.
func keepWeighted(sample []Drawn, weights map[uint64]uint64, floor uint64) (kept []Drawn) {
	senders := map[uint32]bool{}
	for _, d := range sample {
		d.Weight, d.Floor = weights[d.Seq], floor
		if isLaterWord := senders[d.Device()] && (d.Corrects != 0 || d.Stance == feature.Disputing); d.Weight > 0 || isLaterWord {
			kept, senders[d.Device()] = append(kept, d), true
		}
	}
	return kept
}
