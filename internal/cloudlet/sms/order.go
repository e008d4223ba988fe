package sms

import (
	"strings"
	"sync"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// retriesEndIn is how long a gateway may take to bring the texts that waited, once they can be saved.
const retriesEndIn = 2 * time.Minute

// Brought reports whether a report came as a text message. Its order among its sender's is then only that of their times.
func Brought(r *report.Report) bool { return strings.HasPrefix(r.Reporter, call.TextPrefix) }

// backlog knows when a gateway may be retrying. Each text has its own timer there, so they come in any order.
type backlog struct {
	mu sync.Mutex
	// resumed is the last moment at which a text may have been turned away.
	resumed time.Time
}

func (b *backlog) interrupt() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.resumed = time.Now()
}

// mayHold reports whether a text may be a retry, with nothing to tell when it was written.
func (b *backlog) mayHold(m message) bool { return m.sent.IsZero() && b.timeOf(m) != "" }

// timeOf returns the time of a text's report: the gateway's, or else one and the same for all that may be retries, so that none counts as later.
func (b *backlog) timeOf(m message) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case !m.sent.IsZero():
		return m.sent.UTC().Format(time.RFC3339)
	case time.Since(b.resumed) < retriesEndIn:
		return b.resumed.UTC().Format(time.RFC3339)
	}
	return ""
}
