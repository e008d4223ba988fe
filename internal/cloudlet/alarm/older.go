package alarm

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/call"
	"crest/internal/model/config"
)

// A link to a neighbour's post begins with the last day's calls, so that the newest need not wait for a month's log to be read.
// The older ones on which nobody has acted follow them, the newest stretch of the log first.

// olderChunk is how many reports are read for that at a time.
const olderChunk = 10 * scanChunk

// Older is what such links have skipped, and have yet to send. It outlasts a link, and is safe for concurrent use.
type Older struct {
	mu   sync.Mutex
	owed stretch
}

func (o *Older) get() stretch {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.owed
}

func (o *Older) set(owed stretch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.owed = owed
}

// SendOlder has the calls that Skipping passes over follow the others, but for those that wasSeen. It must go before Skipping.
func (a *Alarm) SendOlder(o *Older, wasSeen func(seq uint64) bool) { a.older, a.wasSeen = o, wasSeen }

// followWithOlder returns once they are all delivered, or ctx ends.
func (a *Alarm) followWithOlder(ctx context.Context, s *session) {
	awaitSent := func() bool {
		for head := a.reports.Head(); !a.HasSent(head) && sleep.For(ctx, poll); {
		}
		return ctx.Err() == nil
	}
	unpaced := a.Options
	unpaced.Uplink = config.Uplink{Kbps: 1e6, BudgetBytes: 1 << 30}
	for owed := a.older.get(); owed.after < owed.through && awaitSent(); {
		after := owed.through - min(owed.through-owed.after, olderChunk)
		found, err := CallsBetween(ctx, unpaced, after, owed.through)
		if err != nil {
			a.complaints.Do(func() { slog.Warn("the post still lacks some calls of earlier days", "error", err) })
			sleep.For(ctx, retryPause)
			continue
		}
		for _, c := range found {
			if !a.wasSeen(c.Seq) {
				w := word{says: c.Says, corrects: c.Corrects, ends: c.Ends, stray: c.Stray, unread: c.Kind == call.UnreadKind, doubtful: c.Kind == call.DoubtfulKind}
				s.queueLast(&item{word: w, seq: c.Seq, flood: c.Flood})
			}
		}
		if owed.through = after; awaitSent() {
			a.older.set(owed)
		}
	}
}

// queueLast puts a message that no cursor covers behind all that is not of a long run.
func (s *session) queueLast(it *item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if it.turn, it.due = chatTurn, time.Now(); it.flood {
		it.turn = lastTurn
	}
	s.queue.turns[it.turn] = append(s.queue.turns[it.turn], it)
	signal(s.found)
}
