package post

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/alarm"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

// olderCalls has those that a cloudlet's link to its desk leaves out, so that the newest need not wait for them.
type olderCalls struct {
	through uint64
	quotes  atomic.Pointer[[]*call.Quote]
}

func (o *olderCalls) all() []*call.Quote {
	if quotes := o.quotes.Load(); quotes != nil {
		return slices.Clone(*quotes)
	}
	return nil
}

// readOn adds those up to a seq.
func (o *olderCalls) readOn(ctx context.Context, of alarm.Options, through uint64) error {
	if through <= o.through {
		return nil
	}
	found, err := alarm.CallsBetween(ctx, of, o.through, through)
	if err != nil {
		return err
	}
	quotes := o.all()
	for _, c := range found {
		quotes = append(quotes, call.QuoteOf(of.Producer, c))
	}
	o.through = through
	o.quotes.Store(&quotes)
	return nil
}

// showAt gives a desk those after the first so many, and returns how many it then has. Each that somebody
// has acted on is listed last, and they go a few at a time, so that they neither bury nor delay a new call.
func (o *olderCalls) showAt(ctx context.Context, register *calls.Register, shown int, wasSeen func(producer string, seq uint64) bool, now time.Time) int {
	const few = 100
	byHandled := map[bool][]*call.Quote{}
	all := o.all()
	for _, q := range all[shown:] {
		q = new(*q)
		q.Handled = wasSeen(q.Producer, q.Seq)
		byHandled[q.Handled] = append(byHandled[q.Handled], q)
	}
	for some := range slices.Chunk(slices.Concat(byHandled[false], byHandled[true]), few) {
		if register.Hold(some, now) != nil || register.CatchUp(ctx, calls.Patience) != nil || ctx.Err() != nil {
			return shown // The next turn tries again.
		}
	}
	return len(all)
}

// readOlderCalls outlasts each desk, since a long log takes minutes.
func (p *post) readOlderCalls(ctx context.Context) {
	for sleep.Tick(ctx, failurePause) {
		if asked := p.Asked(); !p.isWanted() {
			p.awaitUse(ctx, asked)
			continue
		}
		of, through := p.site.OlderCalls(ownUplink)
		if err := p.older.readOn(ctx, of, through); err != nil && ctx.Err() == nil {
			slog.Warn("the staff's page lacks the calls of earlier days", "error", err)
		}
	}
}
