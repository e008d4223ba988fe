package share

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/link/lane"
)

const (
	// crowdedFrom is more delay than a link's own photos cause.
	crowdedFrom = 300 * time.Millisecond
	// A link with no declared terminal first believes in a crowd when two round trips in a row are provenFrom late. A busy
	// processor at either end causes single ones, and a crowd that is none holds back the spare pieces that a ranking waits for.
	provenFrom = 500 * time.Millisecond
	// crowdMemory reaches from one cut to the next, when the same crowd forms again.
	crowdMemory = 6 * time.Minute
	// A line is swamped for swampedFor after a packet has waited swampedFrom.
	swampedFrom, swampedFor = 3 * time.Second, 10 * time.Second
	// pathMemory is how long the shortest round trip counts, since a path may grow longer.
	pathMemory = time.Hour
)

// Flow is one link's part of an Exit. It is the lane.Line of all that link's lanes, and outlasts its connections.
type Flow struct {
	exit  *Exit
	queue *queue
	lines []*line
	send  func()

	// ticket is zero unless the flow waits. setAside is the one that it gave up for an earlier, and gets back afterwards.
	ticket, setAside ticket

	// quickest holds round trips, negated, and queued what they have lately exceeded the shortest by.
	quickest, queued peak[time.Duration]
	swampedAt        time.Time
	leastQueue       time.Duration
	fleet            time.Duration
	// proven is true from such round trips until it has met no queue for crowdMemory.
	proven bool
	// trips are the last few round trips, and heldAt is when a ranking message last waited for its first sending.
	trips   [3]time.Duration
	heldAt  time.Time
	holding bool
	// emptyWay is the OneWay of a packet that meets no queue.
	emptyWay  lane.Tick
	resumedAt time.Time
}

// AtCloudlet returns a flow that never waits, but knows a crowd when it meets one. If it is
// one of several sharers of a terminal, it takes silence for a queue even before that.
func AtCloudlet(sharers int) *Flow {
	f := NewExit(0, nil).Join("", 0, nil)
	if sharers >= fewLinks {
		f.leastQueue = crowdedFrom
	}
	return f
}

func newFlow(x *Exit, q *queue, send func()) *Flow {
	f := &Flow{exit: x, queue: q, lines: []*line{x.own}, send: send}
	f.quickest.memory, f.queued.memory = pathMemory, crowdMemory
	if q.line != nil {
		f.lines = append(f.lines, q.line)
	}
	return f
}

// Leave ends the flow.
func (f *Flow) Leave() {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	f.stopWaiting()
	f.enter(-1)
}

// enter adds the flow to its lines, or takes it off them.
func (f *Flow) enter(change int) {
	for _, l := range f.lines {
		u := f.userOf(l)
		if l.links, l.users[u] = l.links+change, l.users[u]+change; l.users[u] == 0 {
			delete(l.users, u)
		}
	}
}

// user is a flow, or all those behind a terminal. Their troubles may have one cause, so they count once against the line beyond.
type user struct {
	flow     *Flow
	terminal *line
}

func (f *Flow) userOf(l *line) user {
	if t := f.queue.line; t != nil && t != l {
		return user{terminal: t}
	}
	return user{flow: f}
}

// Detoured forgets the shortest round trip, since the link has taken a longer way.
func (f *Flow) Detoured() {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	f.quickest.kept = nil
}

// SetFleet takes the hub's word for a lane.Crowd's Fleet.
func (f *Flow) SetFleet(acks time.Duration) {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	f.fleet = acks
}

// Resumed says that the node itself has stood still. The answers to what it sent before lay unread meanwhile, and so say nothing of the link.
func (f *Flow) Resumed(now time.Time) {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	f.resumedAt = now
}

// Sent counts a packet, whether or not it waited for MaySend.
func (f *Flow) Sent(now time.Time, ipBytes int) {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	if t := &f.exit.turn; t.flow == f {
		t.bytes -= ipBytes
		for _, l := range f.lines {
			if t.rank == reply {
				l.replied = min(l.replied+ipBytes, turnBytes)
			} else {
				l.replied = max(l.replied-ipBytes, 0)
			}
			if t.rank > Ranking {
				l.owedToRanking = min(l.owedToRanking+(lateShare-1)*ipBytes, (lateShare-1)*turnBytes)
			} else if t.rank == Ranking {
				l.owedToRanking = max(l.owedToRanking-ipBytes, 0)
			}
		}
	}
	for _, l := range f.lines {
		l.count(now, ipBytes)
	}
}

// Waits reports whether the flow stands in line.
func (f *Flow) Waits() bool {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	return f.waits()
}

// LeaveGap keeps the node's own line idle for as long as so many bytes would take.
func (f *Flow) LeaveGap(now time.Time, bytes int) {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	l := f.exit.own
	l.idleAt = later(l.idleAt, now).Add(l.airtime(int64(bytes)))
}

// Mark is how many bytes each of the flow's lines has been given.
func (f *Flow) Mark() (m lane.Mark) {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	for i, l := range f.lines {
		m[i] = l.sent
	}
	return m
}

// Arrived tells the flow's lines how long a packet waited on its way there.
func (f *Flow) Arrived(now time.Time, s lane.Sample) {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	if s.SentAt.Before(f.resumedAt) {
		return
	}
	f.trips = [...]time.Duration{s.RoundTrip, cmp.Or(f.trips[0], s.RoundTrip), cmp.Or(f.trips[1], s.RoundTrip)}
	f.quickest.add(now, -s.RoundTrip)
	shortest := -f.quickest.get(now)
	bothWays := s.RoundTrip - shortest
	f.proven = f.proven && f.queued.get(now) >= crowdedFrom || min(f.trips[0], f.trips[1])-shortest-s.Airtime >= provenFrom
	if f.queued.add(now, bothWays-s.Airtime); bothWays-s.Airtime > swampedFrom {
		f.swampedAt = now
	}
	// No more can have been spent on one way than on both. That bound follows a clock that drifts or is set.
	there := min(max(s.OneWay.Sub(f.emptyWay), 0), bothWays)
	f.emptyWay = s.OneWay - lane.Tick(there/lane.TickLength)
	for i, l := range f.lines {
		l.countLoss(now, f.userOf(l), s.Oldest[i], s.AfterLoss)
		l.arrived(now, f.userOf(l), passage{s.Mark[i], int64(s.Size), s.SentAt, max(there-s.Airtime, 0)}, shortest)
	}
}

// TimedOut tells the flow's lines of a silence.
func (f *Flow) TimedOut(now time.Time, m lane.Mark) {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	for i, l := range f.lines {
		l.timedOut(now, f.userOf(l), m[i])
	}
}

// Crowd goes by the flow's own packets, and by those of the others on its lines.
func (f *Flow) Crowd(now time.Time) lane.Crowd {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	c := lane.Crowd{Waited: f.exit.turn.flow == f, Fleet: f.fleet, Swamped: now.Sub(f.swampedAt) < swampedFor}
	declared := f.queue.line != nil || f.leastQueue > 0
	if queued := max(f.queued.get(now), f.leastQueue); queued >= crowdedFrom && (declared || f.proven) {
		c.Queue = queued
	}
	for _, l := range f.lines {
		if l.congested() {
			c.Queue, c.Swamped = max(c.Queue, crowdedFrom), true
		}
	}
	return c
}

// Pace is what a flow has measured of its delays. It converts to rounds.Pace, which describes it.
type Pace struct {
	RoundTrip      time.Duration
	Held           bool
	HeldAgo        time.Duration
	Shared         bool
	BehindTerminal bool
	Stalled        bool
}

// Pace takes the quickest of the last round trips, so that one stall counts for nothing.
func (f *Flow) Pace(now time.Time) Pace {
	p := Pace{Shared: f.queue.line != nil || f.Crowd(now).Queue > 0}
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	p.BehindTerminal = f.queue.line != nil && f.queue.line.share() < f.exit.own.share()
	if p.RoundTrip, p.Held = slices.Min(f.trips[:]), !f.heldAt.IsZero(); p.Held && (!f.holding || !f.waits()) {
		p.HeldAgo = now.Sub(f.heldAt)
	}
	return p
}

// noteHeld follows a ranking message's wait for its turn.
func (f *Flow) noteHeld(now time.Time, holding bool) {
	f.exit.mu.Lock()
	defer f.exit.mu.Unlock()
	if holding || f.holding {
		f.heldAt, f.holding = now, holding
	}
}
