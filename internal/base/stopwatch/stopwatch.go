// Package stopwatch lets others see for how long one goroutine has been waiting, as for a disk.
package stopwatch

import (
	"sync/atomic"
	"time"
)

// Watch is stopped at first. It is safe for concurrent use.
type Watch struct{ began atomic.Pointer[time.Time] }

// Start begins a wait.
func (w *Watch) Start() { w.began.Store(new(time.Now())) }

// Stop ends it.
func (w *Watch) Stop() { w.began.Store(nil) }

// Elapsed returns how long the wait has lasted, or zero if none is under way.
func (w *Watch) Elapsed() time.Duration {
	if began := w.began.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

// Exceeds reports whether a wait is under way, and has lasted longer than limit.
func (w *Watch) Exceeds(limit time.Duration) bool { return w.Elapsed() > limit }
