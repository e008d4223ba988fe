package whole

import (
	"slices"
	"sync"
)

// Shrink returns a part of a list of faults with which a run still fails, and from which no single fault can be left out.
// It calls fails for several lists at once.
//
// A run with fewer faults also takes another course, so a failure that hangs on timing may keep faults that play no part in it.
func Shrink(faults []int, fails func(faults []int) bool) []int {
	for size := len(faults); size > 0; {
		var candidates [][]int
		for from := 0; from < len(faults); from += size {
			rest := append([]int{}, faults[:from]...)
			candidates = append(candidates, append(rest, faults[min(from+size, len(faults)):]...))
		}
		failed := make([]bool, len(candidates))
		var runs sync.WaitGroup
		for i, candidate := range candidates {
			runs.Go(func() { failed[i] = fails(candidate) })
		}
		runs.Wait()
		// Later faults go first, since the run is the same until they begin.
		slices.Reverse(failed)
		if i := slices.Index(failed, true); i >= 0 {
			faults = candidates[len(candidates)-1-i]
			size = min(size, len(faults))
		} else if size > 1 {
			size = (size + 1) / 2
		} else {
			break
		}
	}
	return faults
}
