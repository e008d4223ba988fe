package ranker

import (
	"sync"
	"time"

	"crest/internal/model/ranking"
)

// Failures holds the latest fault of this hub's computation, for the status.
type Failures struct {
	mu     sync.Mutex
	latest *ranking.Failure
	until  time.Time
}

func (f *Failures) note(failure ranking.Failure, until time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest, f.until = &failure, until
}

// Shown returns nil unless a step has failed of late.
func (f *Failures) Shown(now time.Time) *ranking.Failure {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.After(f.until) {
		return nil
	}
	return f.latest
}
