package torture

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// feelUnwell has someone send a possible plea about once an epoch, and then another word at any cloudlet, until ctx ends. They retry until finish does.
func (r *run) feelUnwell(ctx, finish context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	dice := r.dice(forPleas)
	upTo := func(d time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(d))) }
	for n := 0; sleep.For(ctx, upTo(r.stretched(2*max(r.epoch(), shortEpoch)))); n++ {
		r.mu.Lock()
		first, second, pause := r.desks[dice.IntN(len(r.desks))], r.desks[dice.IntN(len(r.desks))], upTo(r.epoch())
		r.mu.Unlock()
		write := func(d *desk, id, text string) {
			sender := fmt.Sprint("unwell-", n)
			r.deliver(finish, d, &history.Report{Cloudlet: d.cloudlet, ID: sender + id, Reporter: sender, Aside: text, Denies: true}, plainly)
		}
		senders.Go(func() {
			if write(first, ".plea", history.PossiblePlea); sleep.For(ctx, pause) {
				write(second, ".word", "Thank you")
			}
		})
	}
}

// timeTick asks every hub for a call that has ticked the box for danger, once its time is up.
func (r *run) timeTick(ctx context.Context, report *history.Report) {
	r.mu.Lock()
	attempts := slices.Clone(report.Attempts)
	r.mu.Unlock()
	first := slices.IndexFunc(attempts, func(a history.Attempt) bool { return a.Seq > 0 })
	if !report.Call || first < 0 || !sleep.Until(ctx, attempts[first].Done.Add(history.TickTime)) {
		return
	}
	arrival := history.Arrival{Cloudlet: report.Cloudlet, Seq: attempts[first].Seq, Asked: time.Now()}
	var shown atomic.Bool
	var asking sync.WaitGroup
	for _, reader := range r.readers {
		asking.Go(func() {
			if _, err := reader.fetch(context.WithoutCancel(ctx), fmt.Sprintf("/v1/calls/C-%s-%d", arrival.Cloudlet, arrival.Seq)); err == nil {
				shown.Store(true)
			}
		})
	}
	asking.Wait()
	// It has no row of its own if it has joined that of another of its sender's calls.
	if !shown.Load() {
		for _, id := range r.otherRowsOf(report) {
			for _, reader := range r.readers {
				asking.Go(func() {
					var row callRow
					_ = reader.get(context.WithoutCancel(ctx), "/v1/calls/"+id, &row) // Most reports have no row.
					for _, past := range row.History {
						if past.Producer == arrival.Cloudlet && past.Seq == arrival.Seq {
							shown.Store(true)
						}
					}
				})
			}
		}
		asking.Wait()
	}
	arrival.Shown = shown.Load()
	note(r, &r.record.Arrivals, arrival)
}

// otherRowsOf returns the IDs of the rows that the other reports of a report's sender may have begun.
func (r *run) otherRowsOf(report *history.Report) (ids []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, other := range r.record.Reports {
		if other != report && other.Reporter != "" && other.Reporter == report.Reporter && other.Seq() > 0 {
			ids = append(ids, fmt.Sprintf("C-%s-%d", other.Cloudlet, other.Seq()))
		}
	}
	return ids
}
