package ranker

import (
	"log/slog"
	"os"
	"time"

	"crest/internal/hub/edge"
)

// TraceVariable names the switch of the trace. It shows where a step's time went, cloudlet by cloudlet. It is off because it
// logs about 1 MB an epoch in a region. crest-bench host turns it on, as for journal/where-the-time-goes.md.
const TraceVariable = "CREST_TRACE"

// Traced is one message of the rounds.
type Traced struct {
	Cloudlet string
	// Way is "in", "out", or "copy" for one that the cloudlet had sent to the last leader.
	Way   string
	Bytes int
	// At is in Unix milliseconds.
	At int64
}

// trace holds the messages since the last step. A nil trace holds nothing.
type trace struct{ messages []Traced }

func newTrace() *trace {
	if os.Getenv(TraceVariable) == "" {
		return nil
	}
	return &trace{}
}

func (t *trace) note(cloudlet, way string, bytes int, at time.Time) {
	if t != nil && len(t.messages) < 16*edge.QueuedEvents {
		t.messages = append(t.messages, Traced{cloudlet, way, bytes, at.UnixMilli()})
	}
}

// flush logs the messages that led to a step. A Learn has revision 0.
func (t *trace) flush(epoch int64, revision int, computed, committed time.Time) {
	if t != nil {
		go slog.Info("traced", "epoch", epoch, "revision", revision, "computed", computed.UnixMilli(), "committed", committed.UnixMilli(), "messages", t.messages)
		t.messages = nil
	}
}
