// Package heap keeps the garbage collector from doubling a large heap.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// CollectAt has the heap collected whenever it has grown by so many percent. An operator's own GOGC stands.
func CollectAt(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// Within has the process stay within a budget of memory while its live heap allows, by collecting
// sooner. A larger heap may grow by an eighth between collections, or by so many percent of its part
// with pointers, which makes them costly. Unlike a fixed limit, that never has the collector run without
// end. An operator's own GOGC or GOMEMLIMIT stands.
func Within(budgetBytes, percent uint64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	// The limit also covers stacks, the runtime's tables and the gaps between objects.
	live, scanned, overhead := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	for _, s := range samples[3:] {
		overhead -= s.Value.Uint64()
	}
	const cheapToScan = 5 << 20
	scanned -= min(scanned, cheapToScan)
	debug.SetMemoryLimit(int64(max(budgetBytes+raise.Load(), overhead+live+max(live/8, scanned*percent/100)) + loan.Load()))
	// The next collection frees this, and so sets the limit again.
	runtime.AddCleanup(new(*byte), func(struct{}) { Within(budgetBytes, percent) }, struct{}{})
}

// CollectEarly collects now, if the live heap has at least so many bytes, and a quarter of its room to grow is used up.
func CollectEarly(leastBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	live, used, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if live >= leastBytes && used > live+(max(goal, live)-live)/4 {
		runtime.GC()
	}
}

var raise, loan atomic.Uint64

// Raise adds to the budget of Within, from the next collection until Raise is called again. Unlike a loan, that adds nothing to a heap that has outgrown it.
func Raise(bytes uint64) { raise.Store(bytes) }

// Lend lets Within use so many more bytes, from the next collection until Lend is called again.
func Lend(bytes uint64) { loan.Store(bytes) }
