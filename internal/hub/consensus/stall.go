package consensus

import (
	"errors"
	"sync/atomic"
	"time"
)

// stallTimeout is how long one write may take before the hub makes way for another.
// It is far above a slow disk's, since the next leader's may be no faster,
// and leaves time for an election within the 10 s that a ranking may take after a hub's failure.
const stallTimeout = 7 * time.Second

var errStalled = errors.New("this hub's disk does not finish a write")

// stopwatch times the writes of one goroutine. Raft's heartbeats do not touch
// the disk, so a leader whose disk hangs would otherwise never be replaced.
type stopwatch struct{ began atomic.Pointer[time.Time] }

func (w *stopwatch) start() { w.began.Store(new(time.Now())) }
func (w *stopwatch) stop()  { w.began.Store(nil) }

func (w *stopwatch) stalled() bool {
	began := w.began.Load()
	return began != nil && time.Since(*began) > stallTimeout
}
