package calls

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/ranking"
)

const (
	// commitGap follows each entry that is not full, which bounds their number.
	commitGap = 400 * time.Millisecond
	// gatherFor lets the batches that cloudlets send in one slot share an entry.
	gatherFor = 100 * time.Millisecond
	// An entry takes batches until it has so many calls, so that no ranking waits long behind it.
	callsPerEntry = 1000
	retryPause    = 200 * time.Millisecond
	refusalPause  = 5 * time.Second
)

// Collector is the leading hub's end of the calls. It asks each cloudlet for a batch, commits
// what has come from all of them in one entry, and only then asks for the next.
type Collector struct {
	// Fleet, if it is set before Meet, lets a later word reach its call from another cloudlet.
	Fleet func() *Fleet

	register   *Register
	now        func() time.Time
	rankingDue func() bool
	ready      chan struct{}
	wake       chan struct{}

	mu      sync.Mutex
	batches []offered
	// waiting is what cloudlets have said since the last entry, and told what the journal says.
	waiting, told map[string]int
	// busy is closed, for each cloudlet, once its last link is done with.
	busy map[string]chan struct{}
}

type offered struct {
	call.Delivery
	committed chan struct{}
}

// NewCollector returns a Collector that asks nobody until Run. It commits nothing while rankingDue, which must soon end.
func NewCollector(r *Register, now func() time.Time, rankingDue func() bool) *Collector {
	return &Collector{register: r, now: now, rankingDue: rankingDue, ready: make(chan struct{}), wake: make(chan struct{}, 1),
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
	c.awaitRanking(ctx) // a new leader's first comes before the whole fleet's cursors and backlogs
	close(c.ready)
	for sinceCursors := 0; ; {
		var cursors map[string]call.Cursor
		if sinceCursors >= cursorsEvery {
			cursors = c.register.cursors(ctx)
		}
		c.awaitRanking(ctx)
		entry, taken := c.gather()
		if entry == nil {
			select {
			case <-c.wake:
				sleep.For(ctx, gatherFor)
				continue
			case <-ctx.Done():
				return nil
			}
		}
		if entry.Cursors = cursors; cursors != nil {
			sinceCursors = 0
		}
		sinceCursors++
		// One that is in doubt is committed again, which does no harm.
		for {
			_, err := c.register.journal.AddCalls(entry)
			if err == nil {
				break
			}
			if slog.Warn("cannot commit calls", "error", err); !sleep.For(ctx, retryPause) {
				return nil
			}
		}
		calls := 0
		for _, o := range taken {
			calls += len(o.Calls)
			close(o.committed)
		}
		// After a full entry the next follows at once, or finds nothing and waits.
		if sinceCursors += calls; calls < callsPerEntry && !sleep.For(ctx, commitGap) {
			return nil
		}
	}
}

func (c *Collector) awaitRanking(ctx context.Context) {
	for c.rankingDue() && sleep.For(ctx, commitGap/20) {
	}
}

// gather returns nil if there is nothing to commit.
func (c *Collector) gather() (*call.Entry, []offered) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.waiting, func(cloudlet string, calls int) bool { return calls == c.told[cloudlet] })
	maps.Copy(c.told, c.waiting)
	if len(c.batches) == 0 && len(c.waiting) == 0 {
		return nil, nil
	}
	entry, n := &call.Entry{At: c.now().UTC(), Waiting: maps.Clone(c.waiting)}, 0
	for calls := 0; n < len(c.batches) && calls < callsPerEntry; n++ {
		entry.Deliveries, calls = append(entry.Deliveries, c.batches[n].Delivery), calls+len(c.batches[n].Calls)
	}
	taken := c.batches[:n]
	c.batches = append([]offered{}, c.batches[n:]...)
	clear(c.waiting)
	return entry, taken
}

func (c *Collector) note(news func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	news()
	select {
	case c.wake <- struct{}{}:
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
	maps.DeleteFunc(lines, func(_ string, calls int) bool { return calls == 0 })
	return lines
}

// Meet takes the calls of a cloudlet's new link, until that or ctx ends. It never blocks.
func (c *Collector) Meet(ctx context.Context, cloudlet string, link *dispatch.Asker) {
	done := make(chan struct{})
	c.mu.Lock()
	last := c.busy[cloudlet]
	c.busy[cloudlet] = done
	c.mu.Unlock()
	t := &taker{Collector: c, cloudlet: cloudlet, link: link, done: done}
	go func() {
		if (last == nil || await(ctx, last)) && await(ctx, c.ready) {
			t.begin(ctx)
			if c.Fleet != nil {
				c.tell(ctx, cloudlet, link)
			}
		} else {
			close(done)
		}
	}()
}

func await(ctx context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// taker takes the calls of one link. Most links wait for a batch at any time, and none keeps a goroutine for that.
type taker struct {
	*Collector
	cloudlet string
	link     *dispatch.Asker
	codec    call.Codec
	done     chan struct{}
}

// begin asks with the cloudlet's cursor.
func (t *taker) begin(ctx context.Context) {
	var cursor call.Cursor
	err := t.register.CatchUp(ctx, Patience)
	if err == nil {
		err = t.register.view(func(x index) error { cursor = *x.cursor(t.cloudlet); return nil })
	}
	t.codec = call.Codec{}
	t.goOn(ctx, cursor.Encode(), err)
}

// goOn asks the next question, or after an error begins again.
func (t *taker) goOn(ctx context.Context, question []byte, err error) {
	if err == nil {
		t.link.Pose(dispatch.Calls, question, func(answer []byte, err error) {
			if err == nil {
				err = t.take(ctx, answer)
			}
			t.goOn(ctx, nil, err)
		})
		return
	}
	select {
	case <-t.link.Done():
	case <-ctx.Done():
	default:
		pause := retryPause // the link may be ending
		if errors.As(err, new(dispatch.Refusal)) || errors.Is(err, wire.ErrMalformed) {
			slog.Warn("cannot take a cloudlet's calls", "cloudlet", t.cloudlet, "error", err)
			pause = refusalPause
		}
		if sleep.For(ctx, pause) {
			go t.begin(ctx)
			return
		}
	}
	close(t.done)
}

// take returns once a batch is committed.
func (t *taker) take(ctx context.Context, answer []byte) error {
	batch, err := t.codec.Decode(answer)
	if err != nil {
		return err
	}
	batch.Stamp(t.now())
	o := offered{call.Delivery{Producer: t.cloudlet, Batch: *batch}, make(chan struct{})}
	t.note(func() { t.batches = append(t.batches, o) })
	await(ctx, o.committed)
	return ctx.Err()
}
