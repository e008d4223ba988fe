package webhook

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"crest/internal/model/push"
)

const firstPause, longestPause = time.Second, 30 * time.Second

// lane is the pushes that wait for one another. No lane waits for another.
type lane struct {
	of push.Type
	// retries means that the receiver may have seen them.
	retries bool
}

// parcel is a waiting push, and what this leader knows of it.
type parcel struct {
	push.Push
	// order is its place in the queue.
	order int
	// wasTried is also true of one that a former leader has queued.
	wasTried                    bool
	isSending, isHeld, wasTaken bool

	// These are of its last failed attempt.
	err      error
	failedAt time.Time
	pause    time.Duration
	// notBefore is the receiver's own wish.
	notBefore    time.Time
	isSingledOut bool
}

// outbox decides which of a webhook's pushes is sent when. It does no I/O.
type outbox struct {
	mu      sync.Mutex
	parcels map[string]*parcel
	// changed is closed when another push may be due.
	changed chan struct{}
	// takenAt and failedAt are when the receiver last took a push, and last did not.
	takenAt, failedAt time.Time
	// notBefore is when the receiver wants any push again.
	notBefore time.Time
	// gone is why it wants none.
	gone error
}

// newOutbox takes over from a former leader.
func newOutbox(waiting []push.Push) *outbox {
	o := &outbox{changed: make(chan struct{})}
	o.follow(waiting)
	for _, p := range o.parcels {
		p.wasTried = true
	}
	return o
}

// follow takes the queue as the ledger has it now.
func (o *outbox) follow(waiting []push.Push) {
	o.mu.Lock()
	defer o.mu.Unlock()
	parcels := make(map[string]*parcel, len(waiting))
	for i, one := range waiting {
		p := o.parcels[one.ID]
		if p == nil {
			p = &parcel{Push: one}
		}
		p.order, p.isHeld, parcels[one.ID] = i, false, p
	}
	o.parcels = parcels
	o.announce()
}

func (o *outbox) announce() {
	close(o.changed)
	o.changed = make(chan struct{})
}

// IsSingledOut is a push.Sender's.
func (o *outbox) IsSingledOut(id string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.parcels[id] != nil && o.parcels[id].isSingledOut
}

// Hold is a push.Sender's. It lasts until the next follow.
func (o *outbox) Hold(id string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := o.parcels[id]
	if p == nil || p.wasTried {
		return false
	}
	p.isHeld = true
	return true
}

// dueAt ends a push's pause once the receiver has taken another, unless that has been tried before.
func (o *outbox) dueAt(p *parcel) time.Time {
	due := p.failedAt
	if p.isSingledOut || !o.takenAt.After(p.failedAt) {
		due = due.Add(p.pause)
	}
	return later(due, later(p.notBefore, o.notBefore))
}

// compare puts the gravest first. While the receiver fails, they take turns, since it may fail only on the gravest.
func (o *outbox) compare(a, b *parcel) int {
	if a.isSingledOut != b.isSingledOut {
		return map[bool]int{true: 1, false: -1}[a.isSingledOut]
	}
	byTurn := 0
	if a.isSingledOut || o.failedAt.After(o.takenAt) {
		byTurn = a.failedAt.Compare(b.failedAt)
	}
	return cmp.Or(byTurn, b.Urgency-a.Urgency, a.order-b.order)
}

// next begins the attempt that is due in a lane. If none is, there will be none before changed is closed, or a wait has passed.
func (o *outbox) next(in lane, now time.Time) (first *parcel, wait time.Duration, changed <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	wait = time.Hour
	for _, p := range o.parcels {
		if (lane{p.Type, p.wasTried}) != in || p.isSending || p.isHeld || p.wasTaken || o.gone != nil {
			continue
		}
		if due := o.dueAt(p); due.After(now) {
			wait = min(wait, due.Sub(now))
		} else if first == nil || o.compare(p, first) < 0 {
			first = p
		}
	}
	if first != nil {
		first.wasTried, first.isSending = true, true
	}
	return first, wait, o.changed
}

// finish ends an attempt.
func (o *outbox) finish(p *parcel, err error, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer o.announce()
	p.isSending = false
	if err == nil {
		p.wasTaken, p.err, o.takenAt = true, nil, now
		return
	}
	p.isSingledOut = p.isSingledOut || p.err != nil && o.takenAt.After(p.failedAt)
	p.err, p.failedAt, p.pause, o.failedAt = err, now, min(max(2*p.pause, firstPause), longestPause), now
	if said, ok := errors.AsType[refusal](err); ok {
		p.notBefore = now.Add(said.retryAfter)
		switch said.status {
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			o.notBefore = later(o.notBefore, p.notBefore)
		case http.StatusGone:
			o.gone = err
		}
	}
}

// outcome returns what the ledger has yet to note, and a channel that is closed when there may be more.
func (o *outbox) outcome(noted push.Sending) (c push.Change, changed <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	failure, hasUnknown := o.gone, false
	for _, one := range noted.Waiting {
		switch p := o.parcels[one.ID]; {
		case p == nil:
		case p.wasTaken:
			c.Delivered = append(c.Delivered, p.ID)
		case p.err != nil:
			failure = cmp.Or(failure, p.err)
		default:
			hasUnknown = hasUnknown || p.wasTried && o.takenAt.IsZero()
		}
	}
	c.IsGone = o.gone != nil && !noted.IsGone
	if failure != nil && (noted.Failure == "" || c.IsGone) {
		c.Failure = new(fmt.Sprintf("%.200s", failure))
	} else if failure == nil && noted.Failure != "" && !hasUnknown {
		c.Failure = new("")
	}
	return c, o.changed
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
