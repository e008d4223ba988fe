package store

import (
	"slices"
	"sort"
)

// stretches of a log each have the reports after one seq, through another. They rise, and do not touch. They are never changed, only replaced.
type stretches [][2]uint64

func (all stretches) has(seq uint64) bool {
	i := all.from(seq)
	return i < len(all) && all[i][0] < seq
}

// from returns the place of the first that has a seq, or a later one.
func (all stretches) from(seq uint64) int {
	return sort.Search(len(all), func(i int) bool { return all[i][1] >= seq })
}

func (all stretches) without(after, through uint64) (left stretches) {
	if after >= through {
		return all
	}
	for _, s := range all {
		for _, part := range [][2]uint64{{s[0], min(s[1], after)}, {max(s[0], through), s[1]}} {
			if part[0] < part[1] {
				left = append(left, part)
			}
		}
	}
	return left
}

func (all stretches) with(after, through uint64) stretches {
	if after >= through {
		return all
	}
	for _, s := range all {
		if touches := s[0] <= through && after <= s[1]; touches {
			after, through = min(after, s[0]), max(through, s[1])
		}
	}
	left := all.without(after, through)
	return slices.Insert(left, sort.Search(len(left), func(i int) bool { return left[i][0] > after }), [2]uint64{after, through})
}
