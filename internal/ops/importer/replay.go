package importer

import (
	"context"
	"time"

	"crest/internal/base/sleep"
)

const replayTick = 50 * time.Millisecond

// replay returns a function that sends the rows at an even pace. Keeping the gaps between the
// times would let one phone that claims 1970 squeeze all other rows into an instant.
func replay(ctx context.Context, rows int, over time.Duration, to *sender) func(*item) error {
	var start time.Time
	sent := 0
	return func(it *item) error {
		if sent++; sent == 1 {
			start = time.Now()
		}
		due := start.Add(time.Duration(float64(over) * float64(sent) / float64(rows)))
		if wait := time.Until(due); wait > 0 {
			to.flush(ctx)
			if !sleep.For(ctx, max(wait, replayTick)) {
				return ctx.Err()
			}
		}
		to.add(ctx, it)
		return nil
	}
}
