package peers

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
)

// Spare gives out turns on what Raft leaves of a hub's line. Raft allows a batch of entries only the time
// that it takes on the slowest line, so one that had to share that line would be sent again for ever.
type Spare struct {
	busy atomic.Pointer[func() bool]
	turn sync.Mutex
	line atomic.Pointer[sharedLine]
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

// Line is a hub's way out, which its links share with the other hubs if those are far away.
type Line struct {
	// Kbps is its declared rate, or zero.
	Kbps  float64
	IsFar func() bool
	// RankingDue is true from just before an epoch's end until its ranking is committed, for a bounded time.
	RankingDue func() bool
	// Sent is told of bytes that are about to cross it to another hub, so that the links can make room.
	Sent func(bytes int)
	// LinksWait, if set, reports whether the links have anything that waits for it, but for photos.
	LinksWait func() bool
}

type sharedLine struct {
	Line
	// paced is for all bytes to other hubs, and half for those that can wait.
	paced, half *rate.Limiter
}

const (
	// TurnBytes is about how much should be sent after one Wait.
	TurnBytes = 16 << 10
	dueCheck  = 100 * time.Millisecond
)

// Share has Wait, and all connections to other hubs, go by a line.
func (s *Spare) Share(l Line) {
	paced, half := rate.Inf, rate.Inf
	if l.Kbps > 0 {
		paced = rate.Limit(l.Kbps * 1000 / 8 * pacedShare)
		half = rate.Limit(max(l.Kbps*1000/8/2, slowestRate*4/5)) // Below that, a hub might never catch up.
	}
	s.line.Store(&sharedLine{l, rate.NewLimiter(paced, 2*pieceBytes), rate.NewLimiter(half, TurnBytes)})
}

// IsScarce reports whether the traffic to other hubs crosses that line.
func (s *Spare) IsScarce() bool {
	l := s.line.Load()
	return l != nil && l.IsFar()
}

// IsRankingDue is the line's RankingDue.
func (s *Spare) IsRankingDue() bool {
	l := s.line.Load()
	return l != nil && l.RankingDue()
}

// IsUndeclared reports whether the hub has been told of no rate for that line.
func (s *Spare) IsUndeclared() bool {
	l := s.line.Load()
	return l != nil && l.Kbps <= 0
}

// Airtime returns how long so many bytes take on the line, or zero if its rate is not declared.
func (s *Spare) Airtime(bytes int) time.Duration {
	if l := s.line.Load(); l != nil && l.Kbps > 0 {
		return time.Duration(float64(bytes) * 8 / l.Kbps * float64(time.Millisecond))
	}
	return 0
}

// Wait comes before sending bytes that no ranking needs. They take half of a scarce line at most, and none while a ranking is due. It returns early if ctx ends.
func (s *Spare) Wait(ctx context.Context, bytes int) {
	if !s.IsScarce() {
		return
	}
	l := s.line.Load()
	for left := bytes; left > 0 && l.half.WaitN(ctx, min(left, TurnBytes)) == nil; {
		left -= TurnBytes
	}
	for l.RankingDue() && sleep.For(ctx, dueCheck) {
	}
}
