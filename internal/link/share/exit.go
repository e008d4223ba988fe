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
	"slices"
	"sort"
	"sync"
	"time"

	"crest/internal/link/lane"
)

// Rank is how long a packet lets later ones of the ranking go ahead. Since that is bounded, nothing starves.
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

// turnBytes ends a turn. Most messages leave whole within one, so their answers need not wait for the whole fleet's first packets.
const turnBytes = 1500

// Exit is all that one node sends.
type Exit struct {
	wake func(at time.Time)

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

// queue holds the flows that wait behind one terminal, by rising ticket.
type queue struct {
	terminal string
	line     *line
	waiting  []*Flow
}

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

// Count takes bytes that are no flow's, on the node's own line. They go at once, and the flows wait for them.
func (x *Exit) Count(now time.Time, bytes int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.own.count(now, bytes)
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
	var first, soonest *Flow
	for _, q := range x.queues {
		if len(q.waiting) == 0 {
			continue
		}
		switch f := q.head(); {
		case !f.freeAt().After(now):
			if first == nil || f.goesBefore(first) {
				first = f
			}
		case soonest == nil || f.freeAt().Before(soonest.freeAt()):
			soonest = f
		}
	}
	if first == nil {
		if x.turn, x.wakeAt = (turn{}), (time.Time{}); soonest != nil {
			x.wakeBy(soonest.freeAt())
		}
		return nil
	}
	x.turn = turn{first, first.ticket.rank, turnBytes}
	first.stopWaiting()
	return first
}

// yields reports whether the flow waits to acknowledge, on a line of which acknowledgements have had their half.
func (f *Flow) yields() bool {
	return f.ticket.rank == reply && slices.ContainsFunc(f.lines, func(l *line) bool { return l.replied >= turnBytes })
}

func (f *Flow) goesBefore(other *Flow) bool {
	if f.yields() != other.yields() && f.exit.own.replied >= turnBytes {
		return other.yields()
	}
	return f.ticket.at.Before(other.ticket.at)
}

// head returns the flow that is next. Those with acknowledgements stand before all others.
func (q *queue) head() *Flow {
	if q.waiting[0].yields() {
		if i := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].ticket.rank != reply }); i < len(q.waiting) {
			return q.waiting[i]
		}
	}
	return q.waiting[0]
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
func (f *Flow) MaySend(now time.Time, r Rank) bool {
	x := f.exit
	x.mu.Lock()
	defer x.mu.Unlock()
	hasTurn := x.turn.flow == f && r <= x.turn.rank && x.turn.bytes > 0
	othersFirst := len(f.queue.waiting) > 0 || !x.wakeAt.IsZero() && !x.wakeAt.After(now)
	if hasTurn || !othersFirst && !f.freeAt().After(now) {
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
	at, _ := slices.BinarySearchFunc(f.queue.waiting, t.at, func(other *Flow, t time.Time) int { return cmp.Or(other.ticket.at.Compare(t), -1) })
	f.queue.waiting = slices.Insert(f.queue.waiting, at, f)
}

func (f *Flow) waits() bool { return !f.ticket.at.IsZero() }

func (f *Flow) stopWaiting() {
	if f.waits() {
		at := slices.Index(f.queue.waiting, f)
		f.queue.waiting, f.ticket = slices.Delete(f.queue.waiting, at, at+1), ticket{}
	}
}

// Jammed reports whether packets that did not wait for MaySend have filled a line for some time to come.
func (f *Flow) Jammed(now time.Time) bool {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	return f.freeAt().After(now.Add(time.Second))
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
