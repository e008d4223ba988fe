package importer

import (
	"context"
	"slices"
	"time"

	"crest/internal/base/sleep"
)

const replayTick = 50 * time.Millisecond

// inTimeOrder reads all items. One without a time stays behind the row above it,
// and a correction behind its original.
func inTimeOrder(ctx context.Context, s *source, p *progress) ([]*item, error) {
	var items []*item
	err := s.items(ctx, p, func(it *item) error {
		if it.when.IsZero() && len(items) > 0 {
			it.when = items[len(items)-1].when
		}
		if it.original != nil && it.when.Before(it.original.when) {
			it.when = it.original.when
		}
		items = append(items, it)
		return nil
	})
	slices.SortStableFunc(items, func(a, b *item) int { return a.when.Compare(b.when) })
	return items, err
}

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
