package rounds

import (
	"fmt"
	"log/slog"
	"strings"
	"time"
)

// Effort is what a step cost after its epoch had ended, or a Learn after its learning cut.
type Effort struct {
	// Rounds counts the exchanges that the step waited out, the push included, and
	// Restarts the times that it went on without some cloudlet. Waits describes the first few of both.
	Rounds, Restarts int
	Waits            []Wait
	// Pulled counts the partial sums and pages asked for, over all cloudlets.
	Pulled int
}

// Wait is one exchange: for "evidence", the "push" or a "pull". One that ended in a restart is "without".
type Wait struct {
	For string
	// Last was among the last cloudlets to answer, Until after the epoch's end.
	Last  string
	Until time.Duration
}

func (e *Effort) note(w Wait) {
	const described = 12
	if len(e.Waits) < described {
		e.Waits = append(e.Waits, w)
	}
}

// afterEnd returns the part of a Learn's effort that delays the ranking.
func (e Effort) afterEnd() (late Effort) {
	for _, w := range e.Waits {
		if w.Until < 0 {
			continue
		}
		if late.note(w); w.For == wentWithout {
			late.Restarts++
		} else {
			late.Rounds++
		}
	}
	return late
}

const wentWithout = "without"

// Timeline lists the waits, as in "push:p017:0.45s,pull:p203:1.12s".
func (e Effort) Timeline() string {
	var waits []string
	for _, w := range e.Waits {
		waits = append(waits, fmt.Sprintf("%s:%s:%.2fs", w.For, w.Last, w.Until.Seconds()))
	}
	return strings.Join(waits, ",")
}

// LogValue implements slog.LogValuer.
func (e Effort) LogValue() slog.Value {
	return slog.GroupValue(slog.Int("rounds", e.Rounds), slog.Int("restarts", e.Restarts),
		slog.Int("pulled", e.Pulled), slog.String("waits", e.Timeline()))
}
