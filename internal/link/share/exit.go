// Package share divides the lines that several links have in common: a hub's own, and the
// terminals behind which cloudlets stand. A line has one rate, which is declared or found,
// and one queue. That queue is kept at the sender, where the ranking can go first and where
// nothing is dropped or sent twice for having waited.
//
// The package does no I/O and reads no clock. It is safe for concurrent use.
// journal/shared-lines.md compares it with other designs.
package share

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"crest/internal/link/lane"
)

// Rank is how long a packet lets later ones of the ranking go ahead. After that, such packets
// get one part in lateShare of a line for which the ranking waits. So nothing starves, and no backlog holds up a ranking.
type Rank time.Duration

// The ranks. Acknowledgements go before all else, since their absence draws probes,
// but take at most half of a line for which anything else waits. Spare is added for a spare piece.
const (
	reply         = Rank(-time.Hour)
	Ranking  Rank = 0
	Spare         = Rank(2 * time.Second)
	Dispatch      = Rank(4 * time.Second)
	Photo         = Rank(10 * time.Second)
)

const lateShare = 8

// muteCheck is how often a muted Exit looks whether it may send again.
const muteCheck = 10 * time.Millisecond

// turnBytes ends a turn. Most messages leave whole within one, so their answers need not wait for the whole fleet's first packets.
const turnBytes = 1500

// Exit is all that one node sends.
type Exit struct {
	wake func(at time.Time)
	// IsMuted, if set, has all flows wait while it is true. Set it before the first Join.
	IsMuted func() bool

	mu  sync.Mutex
	own *line
	// queues has first that of the flows with no terminal.
	queues []*queue
	// wakeAt is when Serve is next due, or zero while nothing waits.
	wakeAt time.Time
	turn   turn
}

// turn lets a flow that has waited send so many bytes, of its rank or a better one.
type turn struct {
	flow  *Flow
	rank  Rank
	bytes int
}

// ticket is a flow's place in a queue, for a packet of some rank.
type ticket struct {
	at   time.Time
	rank Rank
}

// queue holds the flows that wait behind one terminal.
type queue struct {
	terminal string
	line     *line
	// acks, ranking and others are each by rising ticket.
	acks, ranking, others []*Flow
}

func (q *queue) listFor(r Rank) *[]*Flow {
	switch r {
	case reply:
		return &q.acks
	case Ranking:
		return &q.ranking
	}
	return &q.others
}

func (q *queue) isEmpty() bool { return len(q.acks)+len(q.ranking)+len(q.others) == 0 }

// NewExit takes the declared rate of the node's own line, or zero. wake must have Serve
// called at the given time, in place of any that it was given before, and must not block.
func NewExit(bytesPerSecond float64, wake func(at time.Time)) *Exit {
	return &Exit{wake: wake, own: newLine(bytesPerSecond), queues: []*queue{{}}}
}

// Join adds a link, behind the terminal of that name and rate unless the name is empty.
// send is called when the flow has waited and may go on.
func (x *Exit) Join(terminal string, bytesPerSecond float64, send func()) *Flow {
	x.mu.Lock()
	defer x.mu.Unlock()
	i := slices.IndexFunc(x.queues, func(q *queue) bool { return q.terminal == terminal })
	if i < 0 {
		i, x.queues = len(x.queues), append(x.queues, &queue{terminal: terminal, line: newLine(bytesPerSecond)})
	}
	f := newFlow(x, x.queues[i], send)
	f.enter(1)
	return f
}

// Count takes bytes that are no flow's, on the node's own line. They go at once, and the flows wait for them. Their sender
// goes by the declared rate, and so does that wait. Else the flows would get nothing once the line's rate had fallen.
func (x *Exit) Count(now time.Time, bytes int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	l := x.own
	idleAt := later(l.idleAt, now)
	if l.count(now, bytes); !math.IsInf(l.most, 1) {
		l.idleAt = idleAt.Add(time.Duration(float64(bytes) / l.most * float64(time.Second)))
	}
}

// IsAwaited reports whether a flow waits for the node's own line, with anything but a photo.
func (x *Exit) IsAwaited(now time.Time) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	isDispatch := func(f *Flow) bool { return f.ticket.rank == Dispatch }
	return slices.ContainsFunc(x.queues, func(q *queue) bool {
		waits := len(q.ranking)+len(q.acks) > 0 || slices.ContainsFunc(q.others, isDispatch)
		return waits && (q.line == nil || !q.line.freeAt().After(now))
	})
}

// Serve gives the flows that wait their turns, for as long as the lines have room. Calls must not overlap.
func (x *Exit) Serve(now func() time.Time) {
	for f := x.next(now()); f != nil; f = x.next(now()) {
		f.send()
	}
}

func (x *Exit) next(now time.Time) *Flow {
	x.mu.Lock()
	defer x.mu.Unlock()
	var first *Flow
	var soonest time.Time
	isMuted := x.isMuted()
	for _, q := range x.queues {
		for _, list := range [...][]*Flow{q.others, q.ranking, q.acks} {
			if len(list) == 0 {
				continue
			}
			switch f, at := list[0], list[0].freeAt(); {
			case isMuted:
				soonest = now.Add(muteCheck)
			case at.After(now):
				soonest = lane.Earlier(soonest, at)
			case first == nil || f.goesBefore(first):
				first = f
			}
		}
	}
	if first == nil {
		if x.turn, x.wakeAt = (turn{}), (time.Time{}); !soonest.IsZero() {
			x.wakeBy(soonest)
		}
		return nil
	}
	x.turn = turn{first, first.ticket.rank, turnBytes}
	first.stopWaiting()
	return first
}

func (x *Exit) isMuted() bool { return x.IsMuted != nil && x.IsMuted() }

func (f *Flow) goesBefore(other *Flow) bool {
	if f.yieldsTo(other) || other.yieldsTo(f) {
		return !f.yieldsTo(other)
	}
	return f.ticket.at.Before(other.ticket.at)
}

// yieldsTo reports whether packets of the flow's rank have had their share of a line for which the other flow waits too.
func (f *Flow) yieldsTo(other *Flow) bool {
	return slices.ContainsFunc(f.lines, func(l *line) bool {
		if !slices.Contains(other.lines, l) {
			return false
		}
		if f.ticket.rank == reply {
			return other.ticket.rank != reply && l.replied >= turnBytes
		}
		return f.ticket.rank > Ranking && other.ticket.rank == Ranking && l.owedToRanking > 0
	})
}

func (x *Exit) wakeBy(at time.Time) {
	if x.wakeAt.IsZero() || at.Before(x.wakeAt) {
		x.wakeAt = at
		x.wake(at)
	}
}

// Emit is the lane's Emit, for pieces of the given rank. It returns nil while the packet must wait for its turn.
func (f *Flow) Emit(now time.Time, l *lane.Lane, r Rank, room int) (p *lane.Packet, answers bool) {
	due := l.Due(now)
	if !due.Piece {
		r += Spare
	}
	goes := room > 0 && (due.Piece || due.Spare) && f.MaySend(now, r)
	if r == Ranking && room > 0 && !l.Retrying() {
		f.noteHeld(now, !goes)
	}
	switch {
	case goes:
		return l.Emit(now, room)
	case due.Reply && f.MaySend(now, reply), due.Probe && f.MaySend(now, Ranking):
		return l.Emit(now, 0)
	}
	return nil, false
}

// MaySend reports whether a packet may leave now. If not, the flow waits for its turn.
func (f *Flow) MaySend(now time.Time, r Rank) bool { return f.maySend(now, r, false) }

// HasTurn is MaySend for a flow that waits for its turn even on an idle line. Flows that ask at one moment could else all find that idle, before any has sent.
func (f *Flow) HasTurn(now time.Time, r Rank) bool { return f.maySend(now, r, true) }

func (f *Flow) maySend(now time.Time, r Rank, othersFirst bool) bool {
	x := f.exit
	x.mu.Lock()
	defer x.mu.Unlock()
	hasTurn := x.turn.flow == f && r <= x.turn.rank && x.turn.bytes > 0
	othersFirst = othersFirst || !f.queue.isEmpty() || !x.wakeAt.IsZero() && !x.wakeAt.After(now)
	if (hasTurn || !othersFirst && !f.freeAt().After(now)) && !x.isMuted() {
		if f.setAside.rank == r {
			f.setAside = ticket{}
		}
		return true
	}
	f.wait(now, r)
	x.wakeBy(later(f.freeAt(), now))
	return false
}

func (f *Flow) wait(now time.Time, r Rank) {
	t := ticket{now.Add(time.Duration(r)), r}
	switch {
	case f.waits() && !t.at.Before(f.ticket.at):
		return
	case f.waits():
		f.setAside = f.ticket
		f.stopWaiting()
	case r == Spare: // An earlier spare piece may have been acknowledged unsent, and its place must not pass to this one.
	case f.setAside.rank == r && !f.setAside.at.IsZero():
		t, f.setAside = f.setAside, ticket{}
	}
	f.ticket = t
	list := f.queue.listFor(r)
	at, _ := slices.BinarySearchFunc(*list, t.at, func(other *Flow, t time.Time) int { return cmp.Or(other.ticket.at.Compare(t), -1) })
	*list = slices.Insert(*list, at, f)
}

func (f *Flow) waits() bool { return !f.ticket.at.IsZero() }

func (f *Flow) stopWaiting() {
	if f.waits() {
		list := f.queue.listFor(f.ticket.rank)
		at := slices.Index(*list, f)
		*list, f.ticket = slices.Delete(*list, at, at+1), ticket{}
	}
}

// freeAt returns when all the flow's lines have room.
func (f *Flow) freeAt() (at time.Time) {
	for _, l := range f.lines {
		at = later(at, l.freeAt())
	}
	return at
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
