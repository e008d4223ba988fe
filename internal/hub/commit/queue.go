// Package commit decides in which order a hub's commands enter its log.
//
// The log is first in, first out, and the line between hubs is thin, so whatever is on its way delays a ranking.
// Commands therefore wait here, where a more urgent one can pass them:
//
//   - A Step never waits.
//   - Each other class may always have one command on its way. That is its least share.
//   - Beyond that, Window bytes may be on their way, and they go to the most urgent class.
//   - While a ranking is due, Calls and Photos start nothing.
package commit

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Class says how urgent a command is.
type Class int

// The classes, the most urgent first.
const (
	// Step is a ranking or a Learn. The ledger takes them in order, so a revision that waited would hold up the next ranking.
	Step Class = iota
	// Urgent is a grave call, a person's decision, or a small command that the hub needs in order to go on.
	Urgent
	Calls
	Photos
	classes
)

const (
	// Window takes a quarter of a second to reach two hubs over a line of 2 Mbit/s.
	Window = 32 << 10
	// MostWaiting bounds each class.
	MostWaiting = 4096
)

// ErrFull refuses a command, which has then had no effect.
var ErrFull = errors.New("too many changes are waiting to be stored; try again")

// Queue is safe for concurrent use, and ready as it is.
type Queue struct {
	mu sync.Mutex
	// due is nil unless the hub leads.
	due     func() time.Duration
	waiting [classes][]waiter
	// running counts the commands on their way, and bytes is their size, without the steps.
	running [classes]int
	bytes   int
	// released is closed once no ranking is due. It is nil unless someone has found one due, and alarm then ends the wait.
	released chan struct{}
	alarm    *time.Timer
}

type waiter struct {
	bytes    int
	admitted chan struct{}
}

// Do calls commit in its turn.
func (q *Queue) Do(class Class, bytes int, commit func() error) error {
	if class == Step {
		defer q.change(func() {}) // The ranking may no longer be due.
		return commit()
	}
	w, isFull := waiter{bytes, make(chan struct{})}, false
	q.change(func() {
		if isFull = len(q.waiting[class]) >= MostWaiting; !isFull {
			q.waiting[class] = append(q.waiting[class], w)
		}
	})
	if isFull {
		return ErrFull
	}
	<-w.admitted
	defer q.change(func() { q.running[class]--; q.bytes -= bytes })
	return commit()
}

// Expect has the queue ask due for how much longer a ranking is due, at most. nil means that none ever is.
func (q *Queue) Expect(due func() time.Duration) { q.change(func() { q.due = due }) }

// AwaitRanking returns once no ranking is due, or ctx ends. It is for work that would take CPU or a link from that ranking.
func (q *Queue) AwaitRanking(ctx context.Context) {
	q.mu.Lock()
	q.admit()
	released := q.released
	q.mu.Unlock()
	if released != nil {
		select {
		case <-released:
		case <-ctx.Done():
		}
	}
}

func (q *Queue) change(apply func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	apply()
	q.admit()
}

// admit starts every command whose turn has come.
func (q *Queue) admit() {
	isHeld, isWindowTaken := q.checkDue(), false
	for class := Urgent; class < classes && (class == Urgent || !isHeld); class++ {
		for len(q.waiting[class]) > 0 {
			next := q.waiting[class][0]
			if q.running[class] > 0 && (isWindowTaken || q.bytes+next.bytes > Window) {
				isWindowTaken = true
				break
			}
			q.waiting[class] = q.waiting[class][1:]
			q.running[class]++
			q.bytes += next.bytes
			close(next.admitted)
		}
	}
}

// checkDue reports whether a ranking is due, and keeps released and alarm in step with that.
func (q *Queue) checkDue() bool {
	var left time.Duration
	if q.due != nil {
		left = q.due()
	}
	switch {
	case left > 0 && q.released == nil:
		q.released, q.alarm = make(chan struct{}), time.AfterFunc(left, func() { q.change(func() {}) })
	case left > 0:
		q.alarm.Reset(left)
	case q.released != nil:
		close(q.released)
		q.alarm.Stop()
		q.released = nil
	}
	return left > 0
}
