package cloudlet

import (
	"context"
	"os"
	"runtime"
	"time"

	"crest/internal/base/heap"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/step/feature"
)

// A report leaves about garbagePerReport bytes for the collector.
const garbagePerReport, mostLent = 16 << 10, 128 << 20

// A busy cloudlet's budget of memory is higher by so much for each report of the last minute or so, which spares it most collections.
// The first fewReports of each second leave too little garbage for that.
const roomPerReport, mostRoom, fewReports = 256 << 10, 72 << 20, 8

// lendForFloods gives the heap room for a second's garbage, until ctx ends. Within its usual
// budget, thousands of reports a second would have the collector take a third of the CPU.
// It also keeps the reader's caches to the words of the last few minutes.
func lendForFloods(ctx context.Context, log *store.Store) {
	const wordsKeptFor = 10 * time.Minute
	forgotAt, room := time.Now(), uint64(0)
	for last := log.Head(); sleep.Tick(ctx, time.Second); {
		if time.Since(forgotAt) > wordsKeptFor {
			feature.ForgetWords()
			forgotAt = time.Now()
		}
		head := log.Head()
		saved := head - min(last, head)
		room = min(room-min(room/60+roomPerReport/60, room)+(saved-min(saved, fewReports))*roomPerReport, mostRoom)
		heap.Raise(room)
		heap.Lend(min(saved*garbagePerReport, mostLent))
		if last = head; room+saved == 0 { // It is idle.
			if position, moved := log.Position(); position.Head == head {
				sleep.TickOr(ctx, wordsKeptFor, moved)
			}
		}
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
