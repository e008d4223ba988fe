package hub

import (
	"sync"
	"time"

	"crest/internal/model/ranking"
)

// failures holds the latest fault of this hub's computation, for the status.
type failures struct {
	mu     sync.Mutex
	latest *ranking.Failure
	until  time.Time
}

func (f *failures) note(failure ranking.Failure, until time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest, f.until = &failure, until
}

// shown returns nil unless a step has failed of late.
func (f *failures) shown(now time.Time) *ranking.Failure {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.After(f.until) {
		return nil
	}
	return f.latest
}
