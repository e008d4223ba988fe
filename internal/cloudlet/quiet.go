package cloudlet

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/link"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
)

// A quiet cloudlet's I/O beside its cuts, which uplink.go affirms as it answers any question.

// windowSize returns about how many reports are in the window now.
func (u *uplink) windowSize() uint64 {
	log := u.log.Reckon(time.Now())
	var faded uint64
	if start := rounds.WindowStart(u.health.rules.Load().Settings, log.Now()); !start.IsZero() {
		faded, _ = log.Before(start) // It is 0 after an error.
	}
	return u.log.Head() - faded
}

// lookUp answers a task of which IsLookup is true.
func (u *uplink) lookUp(ctx context.Context, conn *link.Conn, task *rounds.Task) error {
	return u.withLog(ctx, task.Rules, func(log rounds.Log) error {
		if !u.responder.Current(task) {
			return nil
		}
		supply, err := u.responder.LookUp(task, log)
		if err == nil {
			err = u.checkCurrent()
		}
		if err == nil {
			send(conn, supply, task.Urgent)
		}
		return err
	})
}

// awaitTurn follows a standing task's cut.
func (u *uplink) awaitTurn(ctx context.Context, task *rounds.Task) error {
	if wait := task.Turn(u.health.id) + min(u.until(task), 0); wait > 0 && !sleep.For(ctx, wait) {
		return ctx.Err()
	}
	return nil
}

// awaitHub holds an affirmation back while the hub has stopped answering. Its reports would pass for counted, though nobody has asked for them.
func (u *uplink) awaitHub(ctx context.Context) error {
	const poll = 100 * time.Millisecond
	for u.health.dialer.State().Overdue {
		if !sleep.For(ctx, poll) {
			return ctx.Err()
		}
	}
	return nil
}

// next returns the task that follows one, or nil.
func (u *uplink) next(task *rounds.Task) *rounds.Task {
	u.mu.Lock()
	defer u.mu.Unlock()
	now, _ := u.time.Now()
	next := u.responder.Next(task, now)
	if next != nil {
		u.newest = next
	}
	return next
}

// keepResults takes in what the cloudlet's stand-in has worked out. It reports whether the sets have changed.
func (u *uplink) keepResults(ctx context.Context, results *message.Results) (changesSets bool, _ error) {
	var kept rounds.Kept
	err := u.withLog(ctx, u.health.rules.Load(), func(log rounds.Log) (err error) {
		kept, err = u.responder.Keep(results, log)
		return err
	})
	for _, count := range kept.Counts {
		u.recent.addLabelled(count)
	}
	if kept.Excerpt != nil {
		u.health.committed.Store(kept.Excerpt)
		u.recent.setExcerpt(kept.Excerpt)
	}
	u.noteRanked(results.Ranked)
	return kept.Excerpt != nil, err
}
