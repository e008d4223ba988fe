// Package heap keeps the garbage collector from doubling a large heap.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"crest/internal/base/sleep"
)

// CollectAt has the heap collected whenever it has grown by so many percent. An operator's own GOGC stands.
func CollectAt(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// Tighten waits until the live heap is over a size, as with a large gazetteer, and from then
// on has it collected whenever it has grown by a fifth.
func Tighten(ctx context.Context, overBytes uint64) {
	const percent, every = 20, time.Second
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for sleep.For(ctx, every) {
		if metrics.Read(live); live[0].Value.Uint64() > overBytes {
			CollectAt(percent)
			return
		}
	}
}
