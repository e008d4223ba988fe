package importer

import (
	"context"
	"time"

	"crest/internal/base/sleep"
)

const replayTick = 50 * time.Millisecond

// replay sends at an even pace. Keeping the gaps between the times would let one
// phone that claims 1970 squeeze all other rows into an instant.
func replay(ctx context.Context, items []*item, over time.Duration, to *sender) error {
	start := time.Now()
	for i, it := range items {
		due := start.Add(time.Duration(float64(over) * float64(i+1) / float64(len(items))))
		if wait := time.Until(due); wait > 0 {
			to.flush(ctx)
			if !sleep.For(ctx, max(wait, replayTick)) {
				return ctx.Err()
			}
		}
		to.add(ctx, it)
	}
	return nil
}
