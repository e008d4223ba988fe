package gallery

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/contain"
)

// Photos matter less than rankings and calls, so no failure of the gallery reaches its callers. It is logged, and listed in the status.

// failureShownFor outlasts the pause between two tries of anything that failed.
const failureShownFor = 10 * time.Minute

// contained runs work, and notes a panic.
func (g *Gallery) contained(work func()) {
	if err := contain.Run(func() error { work(); return nil }); err != nil {
		g.files.failed.note(err)
	}
}

// work runs in the background, and Close waits for it.
func (g *Gallery) work(job func()) { g.workers.Go(func() { g.contained(job) }) }

// failure is when something last went wrong.
type failure struct {
	at      atomic.Pointer[time.Time]
	logging rate.Sometimes
}

func (f *failure) note(err error) {
	f.at.Store(new(time.Now()))
	f.logging.Do(func() { slog.Error("the photo gallery failed; rankings and calls go on", "error", err) })
}

// Failing reports whether some photos may be missing for a recent failure.
func (g *Gallery) Failing() bool {
	at := g.files.failed.at.Load()
	return at != nil && time.Since(*at) < failureShownFor
}
