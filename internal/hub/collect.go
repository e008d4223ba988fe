package hub

import (
	"context"
	"time"

	"crest/internal/base/heap"
	"crest/internal/base/sleep"
)

const (
	// The collector takes a ranking's cores for tenths of a second once the heap has largeHeap.
	largeHeap = 256 << 20
	// collectAhead is long enough for several times that, and short enough to leave little new garbage.
	collectAhead = 4 * time.Second
	// With epochs shorter than leastEpochToCollectIn, that would be a large part of a hub's work.
	leastEpochToCollectIn = time.Minute
)

// collectBeforeCuts has a large heap collected shortly before each epoch's end, so that the collector need not run during its ranking.
func (h *hub) collectBeforeCuts(ctx context.Context) {
	settings := h.ledger.FirstRules().Settings
	for settings.Epoch() >= leastEpochToCollectIn {
		ahead := h.clock.Now().Add(collectAhead)
		if !sleep.For(ctx, settings.End(settings.EpochOf(ahead)).Sub(ahead)) {
			return
		}
		heap.CollectEarly(largeHeap)
		sleep.For(ctx, collectAhead)
	}
}
