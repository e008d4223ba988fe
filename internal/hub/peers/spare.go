package peers

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
)

// Spare gives out turns on what Raft leaves of a hub's line. Raft allows a batch of entries only the time
// that it takes on the slowest line, so one that had to share that line would be sent again for ever.
type Spare struct {
	busy atomic.Pointer[func() bool]
	turn sync.Mutex
}

// YieldWhile gives out no turn for as long as busy is true.
func (s *Spare) YieldWhile(busy func() bool) { s.busy.Store(&busy) }

// Turn returns when the caller may use the line, or ctx has ended. The turn must be short.
func (s *Spare) Turn(ctx context.Context) (done func()) {
	s.turn.Lock()
	for busy := s.busy.Load(); busy != nil && (*busy)() && sleep.For(ctx, 50*time.Millisecond); {
	}
	return s.turn.Unlock
}
