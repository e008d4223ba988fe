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
func Tick(ctx context.Context, gap time.Duration) bool { return For(ctx, ToTick(gap)) }

// ToTick returns how long Tick would wait.
func ToTick(gap time.Duration) time.Duration { return gap - time.Duration(time.Now().UnixNano())%gap }

// TickOr is Tick, but also ends at a signal. It waits for the signal alone if gap is 0.
func TickOr(ctx context.Context, gap time.Duration, signal <-chan struct{}) bool {
	var tick <-chan time.Time
	if gap > 0 {
		tick = time.After(ToTick(gap))
	}
	select {
	case <-tick:
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
