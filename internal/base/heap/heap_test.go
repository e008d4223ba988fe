package heap

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

var garbage []byte

// This comes first, since the limit that the next test sets lasts as long as the process.
func TestOnlyALargeHeapWithLittleRoomIsCollectedEarly(t *testing.T) {
	const size = 16 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	held := make([]byte, size)
	collects := func(leastBytes uint64, garbageBytes int) bool {
		var before, after runtime.MemStats
		garbage = nil
		runtime.GC()
		garbage = make([]byte, garbageBytes)
		runtime.ReadMemStats(&before)
		CollectEarly(leastBytes)
		runtime.ReadMemStats(&after)
		return after.NumForcedGC > before.NumForcedGC
	}
	if small, roomy, full := collects(4*size, size/3), collects(size, 0), collects(size, size/3); small || roomy || !full {
		t.Errorf("it collects a small heap: %t; one with room: %t; one without: %t", small, roomy, full)
	}
	runtime.KeepAlive(held)
}

func TestTheLimitIsTheBudgetUntilTheLiveHeapOutgrowsIt(t *testing.T) {
	const budget = 32 << 20
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	await := func(least, most int64) {
		t.Helper()
		limit := int64(math.MaxInt64)
		for end := time.Now().Add(time.Minute); limit < least || limit > most; limit = debug.SetMemoryLimit(-1) {
			if runtime.GC(); time.Now().After(end) {
				t.Fatalf("the limit is %d, and not from %d to %d", limit, least, most)
			}
		}
	}
	Within(budget, 60)
	await(budget, budget)
	Raise(budget)
	await(2*budget, 2*budget)
	held := make([]byte, 4*budget)
	await(9*budget/2, 5*budget)
	runtime.KeepAlive(held)
	Raise(0)
	await(budget, budget)
}
