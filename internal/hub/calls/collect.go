package calls

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

const (
	// commitGap follows each entry that is not full, which bounds their number.
	commitGap = 400 * time.Millisecond
	// gatherFor lets the batches that cloudlets send in one slot share an entry.
	gatherFor = 100 * time.Millisecond
	// While the others wait for a ranking or for the index, grave calls are committed every graveGap.
	graveGap = 250 * time.Millisecond
	// An entry takes batches until it has so many calls, so that no ranking waits long behind it.
	callsPerEntry = 1000
	// Grave calls that pass a backlog leave a quarter of each entry to it.
	mostGrave    = callsPerEntry * 3 / 4
	retryPause   = 200 * time.Millisecond
	refusalPause = 5 * time.Second
	// overdueAfter is when a call that the hub cannot commit counts as waiting.
	overdueAfter = 5 * time.Second
)

// Queue is the ledger's order of commits.
type Queue interface {
	// AwaitRanking returns once no ranking is due.
	AwaitRanking(context.Context)
	// AddGraveCalls commits an entry ahead of other calls, and waits for no ranking.
	AddGraveCalls(*call.Entry) (uint64, error)
}

// unqueued is the Queue of a journal that holds nothing else.
type unqueued struct{ Journal }

func (unqueued) AwaitRanking(context.Context) {}

func (u unqueued) AddGraveCalls(e *call.Entry) (uint64, error) { return u.AddCalls(e) }

// orOwn takes a nil Queue.
func (r *Register) orOwn(q Queue) Queue {
	if q == nil {
		return unqueued{r.journal}
	}
	return q
}

// Collector is the leading hub's end of the calls. It takes a stream from each cloudlet, and commits what has come from all of them in one entry.
type Collector struct {
	// Uplink gives the epoch, and a cloudlet's budget for it. It must be set before Meet.
	Uplink func(cloudlet string) (epoch time.Duration, budget int64)
	// Locate, unless nil, may give positions to a cloudlet's calls before they are committed.
	Locate func(cloudlet string, calls []call.Call)
	// RealInTheDrill, unless nil, is the ledger's.
	RealInTheDrill func() func(producer string, c *call.Call) bool

	follower *follower
	register *Register
	now      func() time.Time
	queue    Queue
	ready    chan struct{}
	wake     chan struct{}
	// committing has the time of the entry that is being committed, or nil.
	committing atomic.Pointer[time.Time]

	mu sync.Mutex
	// batches stay until they are committed.
	batches []offered
	// waiting is what cloudlets have said since the last entry, and told what the journal says.
	waiting, told map[string]int
	// busy is closed, for each cloudlet, once its last link is done with.
	busy map[string]chan struct{}
}

type offered struct {
	call.Delivery
	at        time.Time
	committed func()
	// before is a batch that leaves the cursor as it is before this one. gravities is that of gravitiesOf.
	before    call.Batch
	gravities []call.Gravity
}

// NewCollector returns a Collector that asks nobody until Run. queue may be nil.
func NewCollector(r *Register, now func() time.Time, queue Queue) *Collector {
	return &Collector{follower: newFollower(), register: r, now: now, queue: queue, ready: make(chan struct{}), wake: make(chan struct{}, 1),
		waiting: map[string]int{}, told: map[string]int{}, busy: map[string]chan struct{}{}}
}

// Begin starts the journal, unless it has begun. A ledger that has rankings by then is of a release without
// calls. Of the reports that it counted, only those of its last hour become calls: the rest would flood the board.
func (c *Collector) Begin(marks map[string]ranking.Mark, latest *ranking.Ranking) error {
	if c.register.journal.CallEntries() > 0 {
		return nil
	}
	entry := &call.Entry{At: c.now().UTC(), Old: map[string]uint64{}}
	if latest != nil {
		entry.OldBefore = latest.EndsAt.Add(-time.Hour).UTC()
		for producer, mark := range marks {
			entry.Old[producer] = mark.Cut
		}
	}
	_, err := c.register.journal.AddCalls(entry)
	return err
}

// Run commits what comes, until ctx ends.
func (c *Collector) Run(ctx context.Context) error {
	for c.register.CatchUp(ctx, time.Minute) != nil {
		if !sleep.For(ctx, retryPause) {
			return nil
		}
	}
	_, waiting := c.register.Counts()
	maps.Copy(c.told, waiting)
	c.register.leader.Store(c)
	defer c.register.leader.CompareAndSwap(c, nil)
	c.register.orOwn(c.queue).AwaitRanking(ctx) // a new leader's first comes before the whole fleet's cursors and backlogs
	close(c.ready)
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { c.followCallers(ctx) })
	var last, beforeLast uint64
	for sinceCursors := 0; c.awaitTurn(ctx, beforeLast); {
		var cursors map[string]call.Cursor
		if sinceCursors >= c.cursorsGap() {
			cursors = c.register.cursors(ctx)
		}
		entry, batches := c.gather()
		if entry == nil {
			await(ctx, c.wake)
			sleep.For(ctx, gatherFor)
			continue
		}
		if entry.Cursors = cursors; cursors != nil {
			sinceCursors = 0
		}
		n, committed := c.commit(ctx, entry, c.register.journal.AddCalls)
		if !committed {
			break
		}
		last, beforeLast = n, last
		c.confirm(batches)
		calls := 0
		for _, d := range entry.Deliveries {
			calls += len(d.Calls)
		}
		// After a full entry the next follows at once, or finds nothing and waits.
		if sinceCursors += 1 + calls; calls < callsPerEntry {
			sleep.For(ctx, commitGap)
		}
	}
	return nil
}

// cursorsGap keeps a large fleet's cursors to a small part of the journal.
func (c *Collector) cursorsGap() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(cursorsEvery, cursorsPerCloudlet*len(c.busy))
}

// awaitTurn returns true once the index has some entry and no ranking is due. The index takes entries in order,
// so a backlog must wait here, where grave calls pass it. An index that is stuck only slows the commits.
func (c *Collector) awaitTurn(ctx context.Context, indexed uint64) bool {
	turn := make(chan struct{})
	go func() {
		defer close(turn)
		_ = c.register.catchUpTo(ctx, indexed, Patience)
		c.register.orOwn(c.queue).AwaitRanking(ctx)
	}()
	for {
		select {
		case <-turn:
			return ctx.Err() == nil
		case <-time.After(graveGap):
		}
		c.mu.Lock()
		grave, _ := c.takeGrave(mostGrave)
		c.mu.Unlock()
		if len(grave) > 0 {
			c.commit(ctx, &call.Entry{At: c.now().UTC(), Deliveries: grave}, c.register.orOwn(c.queue).AddGraveCalls)
		}
	}
}

// commit returns an entry's number, or false if ctx ends first. One that is in doubt is committed again, which does no harm.
func (c *Collector) commit(ctx context.Context, entry *call.Entry, add func(*call.Entry) (uint64, error)) (n uint64, committed bool) {
	for c.committing.Store(&entry.At); ; {
		n, err := add(entry)
		if err == nil {
			c.committing.Store(nil)
			return n, true
		}
		if slog.Warn("cannot commit calls", "error", err); !sleep.For(ctx, retryPause) {
			return 0, false
		}
	}
}

// gather returns the next entry, and how many of the waiting batches it has. It is nil if there is nothing to commit.
func (c *Collector) gather() (_ *call.Entry, batches int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.waiting, func(cloudlet string, calls int) bool { return calls == c.told[cloudlet] })
	maps.Copy(c.told, c.waiting)
	if len(c.batches) == 0 && len(c.waiting) == 0 {
		return nil, 0
	}
	entry, backlog, calls := &call.Entry{At: c.now().UTC(), Waiting: maps.Clone(c.waiting)}, 0, 0
	for _, o := range c.batches {
		backlog += len(o.Calls)
	}
	if backlog >= callsPerEntry {
		entry.Deliveries, calls = c.takeGrave(mostGrave)
	}
	for ; batches < len(c.batches) && calls < callsPerEntry; batches++ {
		entry.Deliveries, calls = append(entry.Deliveries, c.batches[batches].Delivery), calls+len(c.batches[batches].Calls)
	}
	clear(c.waiting)
	return entry, batches
}

// confirm follows the commit of the first batches.
func (c *Collector) confirm(batches int) {
	c.mu.Lock()
	taken := c.batches[:batches]
	c.batches = slices.Clone(c.batches[batches:])
	c.mu.Unlock()
	for _, o := range taken {
		o.committed()
	}
}

func (c *Collector) note(news func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	news()
	signal(c.wake)
}

// signal wakes the goroutine that waits on a channel with room for one value.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// Waiting notes how many calls a cloudlet says are waiting for its link.
func (c *Collector) Waiting(cloudlet string, calls int) {
	c.note(func() { c.waiting[cloudlet] = calls })
}

// lines returns how many calls wait at each cloudlet that has any, even if the journal cannot be written.
func (c *Collector) lines() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	lines := maps.Clone(c.told)
	maps.Copy(lines, c.waiting)
	for _, o := range c.batches {
		if time.Since(o.at) >= overdueAfter {
			lines[o.Producer] += len(o.Calls)
		}
	}
	maps.DeleteFunc(lines, func(_ string, calls int) bool { return calls == 0 })
	return lines
}

func await(ctx context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
