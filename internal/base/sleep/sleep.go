// Package sleep waits in a way that a context can cut short.
package sleep

import (
	"context"
	"time"
)

// For waits for d or until ctx ends, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Until is For, up to a time.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }

// Tick is For, up to the clock's next multiple of gap. Loops that only look for work then wake together,
// and waking an idle process costs more than such a look.
func Tick(ctx context.Context, gap time.Duration) bool {
	return For(ctx, gap-time.Duration(time.Now().UnixNano())%gap)
}
