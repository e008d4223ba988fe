package post

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/alarm"
	"crest/internal/model/call"
	"crest/internal/model/scene"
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

// worthShowing leaves out each that somebody has acted on, unless the node knows how. Most are closed, and would bury the others if they showed as open.
func (o *olderCalls) worthShowing(known []call.Decision, wasSeen func(producer string, seq uint64) bool) []*call.Quote {
	decided := map[uint64]bool{}
	for i := range known {
		for messageKey := range scene.Marks(&known[i].Effect) {
			decided[messageKey] = true
		}
	}
	return slices.DeleteFunc(o.all(), func(q *call.Quote) bool { return !decided[q.Key] && wasSeen(q.Producer, q.Seq) })
}

// readOlderCalls outlasts each desk, since a long log takes minutes.
func (p *post) readOlderCalls(ctx context.Context) {
	for sleep.Tick(ctx, failurePause) {
		if !p.isWanted() {
			continue
		}
		of, through := p.site.OlderCalls(ownUplink)
		if err := p.older.readOn(ctx, of, through); err != nil && ctx.Err() == nil {
			slog.Warn("the staff's page lacks the calls of earlier days", "error", err)
		}
	}
}
