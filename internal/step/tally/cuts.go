package tally

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// CutsOf returns an epoch's cuts in a log, given the last seq before any time.
func CutsOf(r *rules.Rules, epoch int64, cutAt func(time.Time) uint64) ranking.Cuts {
	cuts := EarlyCuts(r, epoch, cutAt)
	cuts.Cut = cutAt(r.Settings.End(epoch))
	return cuts
}

// EarlyCuts is CutsOf without the epoch's own cut. It asks about no time after the
// learning cut, but for those of rulings.
func EarlyCuts(r *rules.Rules, epoch int64, cutAt func(time.Time) uint64) (cuts ranking.Cuts) {
	s := r.Timing()
	if s.Window != rules.WindowAll {
		cuts.Earlier = make([]uint64, s.Window)
	}
	for age := s.Window; age > 0; age-- {
		cuts.Earlier[age-1] = cutAt(s.End(epoch - int64(age)))
	}
	cuts.LearnCut = cutAt(s.LearnAt(epoch))
	for ruling, at := range r.ClosedAt(epoch) {
		if cut := cutAt(at); cut > Start(cuts) {
			if cuts.Closed == nil {
				cuts.Closed = map[uint64]uint64{}
			}
			cuts.Closed[ruling] = cut
		}
	}
	if weak := cuts.Weak(); weak > 0 {
		newest := epoch - int64(s.Window+1)/2
		cuts.Older = newest - int64(firstTrue(int(newest), func(age int) bool { return cutAt(s.End(newest-int64(age)-1)) < weak }))
	}
	return cuts
}

// firstTrue is sort.Search for an answer that is usually near zero.
func firstTrue(n int, f func(int) bool) int {
	from, to := 0, 0
	for to < n && !f(to) {
		from, to = to+1, 2*to+1
	}
	return from + sort.Search(max(min(to, n)-from, 0), func(i int) bool { return f(from + i) })
}

// CheckCuts returns an error unless the cuts are in order, and as many as the
// window needs.
func CheckCuts(cuts ranking.Cuts, window int) error {
	if len(cuts.Earlier) != window {
		return fmt.Errorf("%d earlier cuts are given for a window of %d epochs", len(cuts.Earlier), window)
	}
	later := cuts.Cut
	for _, cut := range slices.Concat([]uint64{cuts.LearnCut}, cuts.Earlier) {
		if cut > later {
			return fmt.Errorf("cut %d comes before cut %d", cut, later)
		}
		later = cut
	}
	return nil
}
