// Package alarm sends a cloudlet's life-safety calls to the hubs.
//
// It stores nothing. On each link the hub says which calls it has, in a call.Cursor,
// and the log is read from there. One batch travels at a time, and the hub asks for
// the next only once it has committed the last. So the order is chosen as late as it
// can be, and no crash at either end can lose a call.
package alarm

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

const (
	// A batch holds what the link carries in batchTime, and at most one part in batchShare of the budget.
	batchTime  = 500 * time.Millisecond
	batchShare = 12
	maxBatch   = 32 << 10
	// A packet that has begun to leave holds up the ranking's. So from quietBefore a cut until quietAfter
	// it, long runs wait, and a batch holds what the link carries in quietBatchTime.
	quietBefore    = 1500 * time.Millisecond
	quietAfter     = 800 * time.Millisecond
	quietBatchTime = 40 * time.Millisecond
	// An epoch has at least leastSlots slots, of at most longestSlot. A link sends one batch in each, unless that is full.
	longestSlot = 2500 * time.Millisecond
	leastSlots  = 8
	// Long runs get one part in longRunShare of the budget, so that a flood leaves room for the next lone call.
	longRunShare = 12
	// batchOverhead is about what a batch costs beside its calls, in headers and acknowledgements.
	batchOverhead = 150
	// A batch names at most maxDone reports that are ahead of its cursor. The rest may be counted again on a new link.
	maxDone = 250
	// An empty batch moves the cursor once so many reports have been read, so that a new link reads few again.
	checkpointEvery = 5000
	// The log is read at most every scanGap, and scanChunk reports at a time.
	scanGap   = 20 * time.Millisecond
	scanChunk = 2000
	// catchUpWait is how long a batch waits for a backlog to be read, so that its order is fair.
	catchUpWait = time.Second
	// overdueAfter is when a call counts as waiting.
	overdueAfter = 5 * time.Second
	poll         = 250 * time.Millisecond
)

// Options describe a cloudlet.
type Options struct {
	Producer string
	Log      *store.Store
	Uplink   config.Uplink
	// Rules gives the newest rules, and Scheme the newest catalog, or nil.
	Rules  func() *rules.Rules
	Scheme func() *tally.Scheme
}

// Alarm serves one log, over one link at a time. It is safe for concurrent use.
type Alarm struct {
	Options
	batchBytes int
	longRuns   *rate.Limiter
	reading    atomic.Pointer[tally.Reader]
	session    atomic.Pointer[session]

	// scanning is held by the one session that reads the log, and guards the rest.
	scanning sync.Mutex
	callers  *simplelru.LRU[string, caller]
	// unread is the seq up to which callers does not know the log.
	unread uint64
	begun  bool
}

// session is what one cursor leads to.
type session struct {
	cursor *call.Cursor
	stop   context.CancelFunc
	found  chan struct{}

	mu    sync.Mutex
	queue *queue
	// scanned is how far the log has been read, and told the last batch's Through.
	scanned, told uint64
	parted        bool
	// sent counts the calls of the batch that is on its way, since sentAt.
	sent   int
	sentAt time.Time
	// restUntil is the earliest time for the next batch.
	restUntil time.Time
	codec     call.Codec
}

// New returns the alarm of a log.
func New(o Options) *Alarm {
	a, share := &Alarm{Options: o}, int(o.Uplink.BudgetBytes/longRunShare)
	a.batchBytes = min(int(o.Uplink.Kbps*1000/8*batchTime.Seconds()), int(o.Uplink.BudgetBytes/batchShare), maxBatch)
	a.longRuns = rate.NewLimiter(rate.Limit(float64(share)/o.Rules().Settings.Epoch().Seconds()), share)
	a.callers, _ = simplelru.NewLRU[string, caller](remembered, nil) // fails only for a size below one
	return a
}

func (a *Alarm) reader() reader {
	r, newest := a.reading.Load(), a.Rules()
	if r == nil || r.Rules != newest {
		r = tally.NewReader(newest)
		a.reading.Store(r)
	}
	return reader{r, a.Producer, a.Scheme()}
}

// Answer returns the next batch, once there is one. ctx must end with the link.
func (a *Alarm) Answer(ctx context.Context, question []byte) ([]byte, error) {
	if len(question) > 0 {
		cursor, err := call.DecodeCursor(question)
		if err != nil {
			return nil, err
		}
		a.begin(ctx, cursor)
	}
	s := a.session.Load()
	if s == nil {
		return nil, errors.New("the hub has sent no cursor")
	}
	s.mu.Lock()
	s.sent = 0
	rest := time.Until(s.restUntil)
	s.mu.Unlock()
	if rest > 0 && !sleep.For(ctx, rest) {
		return nil, ctx.Err()
	}
	for asked := time.Now(); ; {
		if batch, err := a.nextBatch(s, time.Since(asked) > catchUpWait); batch != nil || err != nil {
			return batch, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.found:
		case <-time.After(poll):
		}
	}
}

// Waiting counts the calls that the hubs lack, if one has waited for longer than a link should take.
func (a *Alarm) Waiting() int {
	s, now := a.session.Load(), time.Now()
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	calls, since := s.queue.waiting(now)
	if now.Sub(since) < overdueAfter && (s.sent == 0 || now.Sub(s.sentAt) < overdueAfter) {
		return 0
	}
	return calls + s.sent
}

// begin reads the log from the last of the cursor's marks that it has.
func (a *Alarm) begin(ctx context.Context, cursor *call.Cursor) {
	has := func(m call.Mark) bool { return m == a.mark(m.Seq) }
	s := &session{cursor: cursor, found: make(chan struct{}, 1), queue: newQueue(a.Rules().Settings.Epoch())}
	for _, m := range cursor.Marks {
		if m.Seq > s.scanned && has(m) {
			s.scanned, s.told = m.Seq, m.Seq
		}
	}
	if s.parted = !has(cursor.Top); s.parted {
		cursor.Done, cursor.Top = nil, call.Mark{}
	}
	ctx, s.stop = context.WithCancel(ctx)
	if old := a.session.Swap(s); old != nil {
		old.stop()
	}
	go a.scan(ctx, s, s.scanned)
}

// mark is zero for a seq that the log lacks.
func (a *Alarm) mark(seq uint64) call.Mark {
	hash, err := a.Log.Hash(seq)
	if err != nil || seq == 0 {
		return call.Mark{}
	}
	return call.Mark{Seq: seq, Hash: hash}
}

func (a *Alarm) scan(ctx context.Context, s *session, from uint64) {
	a.scanning.Lock()
	defer a.scanning.Unlock()
	if !a.begun {
		a.begun, a.unread = true, from
	}
	for ctx.Err() == nil {
		position, moved := a.Log.Position()
		if from >= position.Head {
			select {
			case <-moved:
			case <-ctx.Done():
			}
			sleep.For(ctx, scanGap)
			continue
		}
		through, r := min(position.Head, from+scanChunk), a.reader()
		err := a.Log.Scan(from, through, func(saved store.Saved) error {
			a.consider(s, r, saved)
			from = saved.Seq
			return ctx.Err()
		})
		if err != nil && ctx.Err() == nil {
			slog.Error("cannot look for calls", "after", from, "error", err)
			sleep.For(ctx, store.RepairPause/6)
		} else if err == nil {
			from = through
		}
		s.mu.Lock()
		s.scanned = from
		s.mu.Unlock()
		select {
		case s.found <- struct{}{}:
		default:
		}
	}
}

// consider queues a report if it is a call that the hubs lack.
func (a *Alarm) consider(s *session, r reader, saved store.Saved) {
	if saved.Seq <= s.cursor.OldThrough && saved.Received.Before(s.cursor.OldBefore) {
		return
	}
	got := r.read(saved)
	says, sent := a.wordOf(r, got)
	if !sent {
		return
	}
	c := r.call(got, says)
	known, _ := a.callers.Get(c.Reporter)
	turn := 0
	if _, done := slices.BinarySearch(s.cursor.Done, c.Seq); !done {
		notBefore := 0
		if says != call.Danger || saved.Report.Corrects != 0 {
			notBefore = known.turn
		}
		c.Corrects = saved.Report.Corrects
		s.mu.Lock()
		turn = s.queue.add(&c, got.muted, notBefore, time.Now())
		s.mu.Unlock()
	}
	if says == call.Danger {
		known.turn = turn
	}
	if turn >= 0 && c.Sender() != "" {
		a.callers.Add(c.Reporter, known.after(got, says))
	}
}

// nextBatch returns nil if there is nothing to tell yet.
func (a *Alarm) nextBatch(s *session, hurry bool) ([]byte, error) {
	r, now := a.reader(), time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !hurry && a.Log.Head() > s.scanned+scanChunk {
		return nil, nil
	}
	s.queue.ripen(now)
	b := &call.Batch{Parted: s.parted}
	room, size := a.batchBytes, 0
	quiet, slotLeft := a.timing()
	if quiet {
		room = min(room, int(a.Uplink.Kbps*1000/8*quietBatchTime.Seconds())+1)
	}
	for overhead := batchOverhead; size < room; {
		it, longRun := s.queue.take(!quiet && a.longRuns.TokensAt(now) > batchOverhead)
		if it == nil {
			break
		}
		c, err := a.callOf(r, it)
		if err != nil {
			return nil, err // the hub begins again from its cursor
		}
		b.Calls, b.Done = append(b.Calls, c), append(append(b.Done, it.folded...), it.seq)
		cost := c.Bytes() + min(len(it.folded), maxDone)
		if size += cost; longRun {
			a.longRuns.ReserveN(now, min(cost+overhead, a.longRuns.Burst()))
			overhead = 0
		}
	}
	through := s.scanned
	if first := s.queue.settle(b.Done); first != 0 {
		through = min(through, first-1)
	}
	if len(b.Calls) == 0 && through < s.told+checkpointEvery {
		return nil, nil
	}
	b.Done = slices.DeleteFunc(b.Done, func(seq uint64) bool { return seq <= through })
	slices.Sort(b.Done)
	if b.Done = b.Done[max(len(b.Done)-maxDone, 0):]; len(b.Done) > 0 && b.Done[len(b.Done)-1] > s.cursor.Top.Seq {
		s.cursor.Top = a.mark(b.Done[len(b.Done)-1])
	}
	if b.Through = a.mark(through); s.cursor.Top.Seq > through {
		b.Top = s.cursor.Top
	}
	s.told, s.parted, s.sent, s.sentAt = through, false, len(b.Calls), now
	if len(b.Calls) > 0 && size < room {
		s.restUntil = now.Add(slotLeft)
	}
	return s.codec.Encode(b), nil
}

// timing says whether a cut is near, and when the next slot begins. The whole fleet has the same
// slots, so that the hubs commit its batches together, and one begins as the quiet around a cut ends.
func (a *Alarm) timing() (quiet bool, slotLeft time.Duration) {
	now, known := a.Log.Now()
	settings := a.Rules().Settings
	epoch, left := settings.Epoch(), settings.End(settings.EpochOf(now)).Sub(now)
	before, after := min(quietBefore, epoch/5), min(quietAfter, epoch/5)
	slot := epoch / max((epoch+longestSlot-1)/longestSlot, leastSlots)
	// The millisecond keeps a batch that wakes for a slot from falling just short of it.
	return known && (left < before || epoch-left < after), (left+after)%slot + time.Millisecond
}

func (a *Alarm) callOf(r reader, it *item) (call.Call, error) {
	saved, err := a.Log.Get(it.seq)
	if err != nil {
		return call.Call{}, err
	}
	got := r.read(saved)
	c := r.call(got, it.says)
	if earlier := a.corrected(r, got); earlier != nil {
		c.Corrects = keyOf(a.Producer, earlier.Saved)
	}
	// The hub counts the sender of the call that travels.
	c.Flood, c.More, c.Others = it.flood, len(it.folded), max(it.others-1, 0)
	return c, nil
}
