package cloudlet

import (
	"context"
	"os"
	"runtime"
	"time"

	"crest/internal/base/heap"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
)

// A report leaves about garbagePerReport bytes for the collector.
const garbagePerReport, mostLent = 16 << 10, 128 << 20

// lendForFloods gives the heap room for a second's garbage, until ctx ends. Within its usual
// budget, thousands of reports a second would have the collector take a third of the CPU.
func lendForFloods(ctx context.Context, log *store.Store) {
	for last := log.Head(); sleep.For(ctx, time.Second); {
		head := log.Head()
		heap.Lend(min((head-min(last, head))*garbagePerReport, mostLent))
		last = head
	}
}

// spareThreads is more than can be busy with counts, calls, previews and the collector.
const spareThreads = 6

// SpareThreads lets more goroutines run than there are cores. While other work fills those, a request
// then waits for the kernel, and not 10 ms at each step for Go. An operator's own GOMAXPROCS, or quota of CPU, stands.
func SpareThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == runtime.NumCPU() {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareThreads)
	}
}
