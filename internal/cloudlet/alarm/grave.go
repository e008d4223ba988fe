package alarm

import (
	"context"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/link/budget"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
)

// A call about someone who may be dying goes first, then one with a tick, and then all others. Each of those finds room at once,
// because the lesser ones leave some of every limit unused: of the link's pace, of the bytes in flight, and of the epoch's budget.

const (
	// Each gravity leaves one part in reserveShare of the budget to the next graver, and at most largestReserve bytes.
	reserveShare   = 24
	largestReserve = 2000
	// usualCallBytes is about what a call adds to a packed batch.
	usualCallBytes = 60
	// After so many grave calls in a row the oldest message goes, so that none waits for ever.
	longestStreak = 7
	// For graveFor after a grave call, what helps to find its sender goes as soon as that did.
	graveFor = 30 * time.Minute
)

// gravityOf counts a message among its sender's, and returns the gravity with which it travels.
// A device has a usualRun of each, whatever else it writes, so a call centre's dying patient goes first and a flood of ticks does not.
func (q *queue) gravityOf(c *call.Call, before int) call.Gravity {
	own := c.Gravity()
	if c.Sender() == "" {
		return own
	}
	runOf := func(g call.Gravity) topic { return topic{reporter: c.Reporter, grave: true, gravity: g} }
	if own != call.Ordinary && q.count(runOf(own), c.Received) < usualRun {
		return own
	}
	if before >= usualRun || !c.HelpsToFind() {
		return call.Ordinary
	}
	for g := range call.Ordinary {
		if r, called := q.runs.Get(runOf(g).key()); called && c.Received.Sub(r.at) < graveFor {
			return g
		}
	}
	return call.Ordinary
}

// promote moves a waiting item to an earlier turn, behind those of its sender's that it must not overtake.
func (q *queue) promote(it *item, turn int, now time.Time) {
	if it == nil || it.gone || it.turn <= turn {
		return
	}
	q.promote(it.follows, turn, now)
	if it.fold != nil {
		q.release(it) // It must gather nothing more once it has gone.
	}
	q.remove(it)
	it.turn, it.due = turn, now
	q.turns[turn] = append(q.turns[turn], it)
}

// takeAlong has what a sender wrote before a grave message go in that one's turn, since it may say where they are. A long run stays behind.
func (q *queue) takeAlong(earlier *item, turn int, now time.Time) {
	if earlier != nil && turn < firstTurn && earlier.turn < longRunTurn {
		q.promote(earlier, turn, now)
	}
}

// waitingWith returns the item of a seq, or nil unless that waits among the ordinary calls and words.
func (q *queue) waitingWith(seq uint64) *item {
	for _, line := range q.turns[firstTurn:longRunTurn] {
		if i := slices.IndexFunc(line, func(it *item) bool { return it.seq == seq }); i >= 0 {
			return line[i]
		}
	}
	return nil
}

func (q *queue) remove(it *item) {
	q.turns[it.turn] = slices.DeleteFunc(q.turns[it.turn], func(other *item) bool { return other == it })
}

// nextTurn returns the line that the next item comes from, or -1. Only the oldest message goes from a line after the last.
func (q *queue) nextTurn(last int) int {
	first := slices.IndexFunc(q.turns[:last+1], func(line []*item) bool { return len(line) > 0 })
	if first < 0 || first >= firstTurn {
		return first
	}
	if q.streak++; q.streak <= longestStreak {
		return first
	}
	q.streak = 0
	oldest := first
	for turn, line := range q.turns[:longRunTurn] {
		if len(line) > 0 && line[0].due.Before(q.turns[oldest][0].due) {
			oldest = turn
		}
	}
	return oldest
}

// waitingAs counts the items in line that have a gravity, or a graver one.
func (q *queue) waitingAs(g call.Gravity) (items int) {
	for _, line := range q.turns[:lastTurnOf(g)+1] {
		items += len(line)
	}
	return items
}

func lastTurnOf(g call.Gravity) int {
	if g == call.Ordinary {
		return lastTurn
	}
	return int(g)
}

// admitted returns the least grave kind of message for which the link has room now, and how large a batch may be. That is 0 if it has none for any.
// It needs the session's lock.
func (a *Alarm) admitted(s *session, now time.Time) (_ call.Gravity, room int) {
	for g := call.Ordinary; g >= call.Dying; g-- {
		if s.isFull(g, now) {
			continue
		}
		if room := a.budgetAdmits(s, g, now); room > 0 {
			return g, room
		}
	}
	return 0, 0
}

func (a *Alarm) reserve() int { return int(min(a.Uplink.BudgetBytes/reserveShare, largestReserve)) }

// Yielding holds back the answers of a handler that shares the calls' lane and may send without pause, while they would take
// the reserves of the grave calls. They need less room than a batch of ordinary calls, and so go first. None waits for over a window of the budget.
func (a *Alarm) Yielding(answer dispatch.Handler) dispatch.Handler {
	return func(ctx context.Context, question []byte) ([]byte, error) {
		data, err := answer(ctx, question)
		wanted, giveUp := int(call.Ordinary)*a.reserve()+min(len(data), a.batchBytes/2), time.Now().Add(budget.Window(a.Rules().Settings.Epoch()))
		for a.Room != nil && a.Room(wanted) < wanted && time.Now().Before(giveUp) && sleep.For(ctx, poll) {
		}
		return data, err
	}
}

// budgetAdmits returns the size of a batch of some gravity that would leave the reserves of the graver ones, or 0 if that is not worth a packet.
// If the ranking leaves too little, half a batch goes in each window of the budget all the same.
func (a *Alarm) budgetAdmits(s *session, g call.Gravity, now time.Time) int {
	if a.Room == nil || g == call.Dying {
		return a.batchBytes
	}
	taken, least := int(g)*a.reserve()+s.onLink(now)+batchOverhead, min(s.queue.waitingAs(g)*usualCallBytes, a.batchBytes/2)
	if room := a.Room(taken+least) - taken; room >= least {
		s.heldSince[g] = time.Time{}
		return min(max(room, 1), a.batchBytes)
	}
	if s.heldSince[g].IsZero() {
		s.heldSince[g] = now
	}
	if now.Sub(s.heldSince[g]) > budget.Window(a.Rules().Settings.Epoch()) {
		return a.batchBytes / 2
	}
	return 0
}
