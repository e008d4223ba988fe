package alarm

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/plight"
	"crest/internal/model/report"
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
	// An epoch has slotsPerEpoch slots of at most longestSlot, but a short one has from leastSlots on that are no shorter than shortSlot.
	// With two lost packets, a slot's calls still take under 30 s.
	slotsPerEpoch, leastSlots = 20, 8
	shortSlot, longestSlot    = 3500 * time.Millisecond, 15 * time.Second
	// Long runs get one part in longRunShare of the budget, so that a flood leaves room for the next lone call.
	longRunShare = 12
	// Late in a daily cap they get that part of the cap, lowDayBurst at a time, and a call of over shortCallBytes counts among them.
	lowDayBurst    = 4000
	shortCallBytes = 500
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
	// DayLow, if it is set before Answer, reports whether most of a daily cap is spent.
	DayLow func() bool
	// Room, if it is set then, is the link's CallRoom.
	Room func(wanted int) int
	// Near, if it is set then, means that packets cost nothing, so no message waits for others, and no backlog is paced.
	Near bool

	// reports are the log, or else held.
	reports source
	held    *heldReports
	// clock is the log's.
	clock      func() (time.Time, bool)
	batchBytes int
	longRuns   *rate.Limiter
	reading    atomic.Pointer[tally.Reader]
	session    atomic.Pointer[session]
	visitors   visitors
	authors    authors
	departures departures
	naming     naming
	spotted    spotted
	complaints rate.Sometimes
	// older and wasSeen are set by SendOlder.
	older   *Older
	wasSeen func(seq uint64) bool
	// skips means that Skipping has been called, so that it serves a node which stands in for the hubs.
	skips         atomic.Bool
	wholePerEpoch float64
	// readsOnlyInOrder means that it has no lookout.
	readsOnlyInOrder bool
	// unsent is the count that Watch keeps.
	unsent atomic.Int64
	// stirred wakes Watch.
	stirred chan struct{}

	// scanning is held by the one session that reads the log, and guards the rest.
	scanning sync.Mutex
	callers  callers
	history  history
	// overlooked lists what an earlier release should have sent, once hasLookedBack.
	overlooked    []uint64
	hasLookedBack bool
	// passed is how far the scan has come. A report that is read again lies before it.
	passed uint64
	// recallErr is why the callers could not be recalled at recallFailed.
	recallErr    error
	recallFailed time.Time
}

// session is what one cursor leads to.
type session struct {
	cursor *call.Cursor
	// ofLog is the hub's cursor, while held reports are read.
	ofLog *call.Cursor
	stop  context.CancelFunc
	ended func() error
	// found wakes the sender of batches, and again the reader of the log.
	found, again chan struct{}

	mu    sync.Mutex
	queue *queue
	// scanned is how far the log has been read, and told the last batch's Through.
	scanned, told uint64
	parted        bool
	// unsure lists, rising, the reports that are to be read again. doubts counts all that have been added.
	unsure []uint64
	doubts int
	// stuck has those of them that have failed since stuckSince. Only the scan uses these two.
	stuck      seqSet
	stuckSince time.Time
	// queued has a bit for each report that has been put in the queue.
	queued seqSet
	// ahead has the calls that the lookout has put in line, until the scan gets there. reached is the last report that it has got to.
	ahead   map[uint64]*item
	reached uint64
	// heldSince has, for each gravity, the time since which the budget has held its batches back, or zero.
	heldSince [call.Ordinary + 1]time.Time
	// batched has the reports of the last batch.
	batched []uint64
	schedule
	flow
	doubtful
	offers offers
	codec  call.Codec
}

// New returns the alarm of a log.
func New(o Options) *Alarm {
	a, longRuns := &Alarm{Options: o, clock: o.Log.Now, stirred: make(chan struct{}, 1)}, int(o.Uplink.BudgetBytes/longRunShare)
	a.reports = withEndedWords{o.Log, a.reader}
	a.batchBytes = min(int(o.Uplink.Kbps*1000/8*batchTime.Seconds()), int(o.Uplink.BudgetBytes/batchShare), maxBatch)
	a.longRuns = rate.NewLimiter(rate.Limit(float64(longRuns)/o.Rules().Settings.Epoch().Seconds()), longRuns)
	a.callers.byKey, a.visitors.byKey, a.visitors.early = map[uint64]called{}, map[uint64]span{}, map[uint64]time.Time{}
	a.history.writers = map[uint64]writer{}
	a.departures.left, a.departures.watched = seqSet{}, map[uint64]bool{}
	a.wholePerEpoch = wholePerEpoch
	a.complaints.Interval = time.Minute
	return a
}

func (a *Alarm) reader() reader {
	r, newest := a.reading.Load(), a.Rules()
	if r == nil || r.Rules != newest {
		r = tally.NewReader(newest)
		a.reading.Store(r)
	}
	operations, _ := a.Log.Operations()
	return reader{r, a.Producer, a.Scheme(), operations}
}

// Waiting counts the calls that the hubs lack, if there is no link or one has waited for longer than a link should take.
func (a *Alarm) Waiting() int {
	s, now := a.session.Load(), time.Now()
	if !s.isLinked() {
		return int(a.unsent.Load())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	calls, since := s.queue.waiting(now)
	sent, sentAt := s.onTheirWay()
	lingersOn := now.Sub(since) >= overdueAfter+slotOf(a.Rules().Settings.Epoch())
	blocked := s.due && now.Sub(s.dueAt) >= overdueAfter && now.Sub(since) >= overdueAfter
	if undelivered := sent > 0 && now.Sub(sentAt) >= overdueAfter; !lingersOn && !blocked && !undelivered {
		return 0
	}
	return calls + sent
}

// begin reads the log from the last of the cursor's marks that it has.
func (a *Alarm) begin(ctx context.Context, cursor *call.Cursor, delivered func() int64) *session {
	has := func(m call.Mark) bool { return shortMark(m.Seq, m.Hash) == a.mark(m.Seq) }
	s := &session{cursor: cursor, found: make(chan struct{}, 1), again: make(chan struct{}, 1), queued: seqSet{}, ahead: map[uint64]*item{}, queue: newQueue(a.Producer, a.Rules().Settings.Epoch())}
	if s.flow = newFlow(a.batchBytes, a.Uplink, delivered); a.held != nil {
		s.ofLog, s.queue.inOrder = new(*cursor), true
		cursor.OldThrough = min(cursor.OldThrough, a.held.logged)
	}
	if a.Near {
		s.pace.SetLimit(rate.Inf)
	}
	for _, m := range cursor.Marks {
		if m.Seq > s.scanned && has(m) {
			s.scanned, s.told = m.Seq, m.Seq
		}
	}
	if reread := cursor.Reread; reread.Seq != 0 && has(reread) && a.held == nil {
		s.scanned = min(s.scanned, a.rereadFrom(reread.Seq))
		s.told = s.scanned
	} else {
		cursor.Reread = call.Mark{}
	}
	if s.parted = !has(cursor.Top); s.parted {
		cursor.Done, cursor.Top = nil, call.Mark{}
	}
	s.share = share{perEpoch: a.wholePerEpoch, senders: map[uint64]bool{}}
	s.offers = a.beginNaming(s.scanned)
	ctx, s.stop = context.WithCancel(ctx)
	s.ended = ctx.Err
	context.AfterFunc(ctx, func() { signal(a.stirred) })
	defer signal(a.stirred)
	if old := a.session.Swap(s); old != nil {
		old.stop()
	}
	a.chase(s, a.departures.awaited()...)
	go a.scan(ctx, s, s.scanned)
	return s
}

// mark is zero for a seq that the log lacks.
func (a *Alarm) mark(seq uint64) call.Mark {
	hash, err := a.reports.Hash(seq)
	if err != nil || seq == 0 {
		return call.Mark{}
	}
	return shortMark(seq, hash)
}

func shortMark(seq, hash uint64) call.Mark { return call.Mark{Seq: seq, Hash: uint64(uint32(hash))} }

// batchSize counts bytes as packedSize does.
type batchSize struct{ room, all, longRuns int }

// nextBatch has messages of some gravity, and graver ones. It returns nil if there is nothing to tell yet. It needs the session's lock.
func (a *Alarm) nextBatch(s *session, r reader, least call.Gravity, room int, now time.Time) (_ *call.Batch, size batchSize, _ error) {
	a.paceLongRuns(now)
	b := &call.Batch{Parted: s.parted}
	size.room = room
	quiet, _ := a.timing()
	if quiet {
		size.room = min(size.room, int(a.Uplink.Kbps*1000/8*quietBatchTime.Seconds())+1)
	}
	// Long runs fill a batch and pay for it afterwards. One call at a time would spend most of their share on headers.
	longRunsMayGo := !quiet && a.longRuns.TokensAt(now) > batchOverhead
	for longRunBytes := 0; size.all < size.room; {
		last := lastTurnOf(least)
		if !longRunsMayGo || longRunBytes >= a.longRuns.Burst() {
			last = min(last, chatTurn)
		}
		it, longRun := s.queue.take(last)
		if it == nil {
			break
		}
		c, seqs, err := a.callOf(r, it)
		if err != nil {
			return nil, size, err // the hub begins again from its cursor
		}
		b.Calls, b.Done = append(b.Calls, c), append(b.Done, seqs...)
		cost := packedSize(&c)
		if size.all += cost; longRun {
			size.longRuns, longRunBytes = size.longRuns+cost, longRunBytes+c.Bytes()
		}
	}
	through := s.scanned
	if first := s.queue.settle(b.Done); first != 0 {
		through = min(through, first-1)
	}
	if i, _ := slices.BinarySearch(s.unsure, s.told+1); i < len(s.unsure) {
		through = min(through, s.unsure[i]-1)
	}
	if b.Stubs, through = s.takeStubs(&size, least, through); len(b.Calls)+len(b.Stubs) == 0 && through < s.told+checkpointEvery && !a.mustAsk(s) {
		return nil, size, nil
	}
	s.batched = slices.Clone(b.Done)
	b.Done = slices.DeleteFunc(b.Done, func(seq uint64) bool { return seq <= through })
	slices.Sort(b.Done)
	b.Done = slices.Compact(b.Done)
	if b.Done = b.Done[max(len(b.Done)-maxDone, 0):]; len(b.Done) > 0 && b.Done[len(b.Done)-1] > s.cursor.Top.Seq {
		s.cursor.Top = a.mark(b.Done[len(b.Done)-1])
	}
	if b.Through = a.mark(through); s.cursor.Top.Seq > through {
		b.Top = s.cursor.Top
	}
	s.told, s.parted = through, false
	if s.ofLog != nil {
		a.held.withoutSeqs(b, s.ofLog)
	}
	return b, size, nil
}

// packedSize is somewhat more than a message usually adds to a frame. Random text takes twice that.
func packedSize(c *call.Call) int {
	const fixed, perSender = 20, 7
	return fixed + (len(c.Text)+len(c.Place)+len(c.Contact)+len(c.Reporter))/2 + perSender*len(c.Senders) + min(c.More, maxDone) + len(c.Named) + len(c.Nameless)
}

func slotOf(epoch time.Duration) time.Duration {
	slotsOf := func(longest time.Duration) time.Duration { return (epoch + longest - 1) / longest }
	return epoch / max(min(slotsOf(shortSlot), slotsPerEpoch), slotsOf(longestSlot), leastSlots)
}

// timing says whether a cut is near, and when the next slot begins. The whole fleet has the same slots, so that the hubs
// commit its batches together. One begins half a slot after a cut, when the ranking is out.
func (a *Alarm) timing() (quiet bool, slotLeft time.Duration) {
	now, known := a.clock()
	settings := a.Rules().Settings
	epoch, left := settings.Epoch(), settings.End(settings.EpochOf(now)).Sub(now)
	before, after, slot := min(quietBefore, epoch/5), min(quietAfter, epoch/5), slotOf(epoch)
	// The millisecond keeps a batch that wakes for a slot from falling just short of it.
	return known && (left < before || epoch-left < after), (left+max(after, slot/2))%slot + time.Millisecond
}

// callOf returns an item as it travels, and the seqs that it stands for.
func (a *Alarm) callOf(r reader, it *item) (call.Call, []uint64, error) {
	saved, err := a.reports.Get(it.seq)
	if err != nil {
		return call.Call{}, nil, err
	}
	c := r.callWith(r.read(saved), &it.word)
	c.Flood = it.flood
	if a.Log.CameBeforeTheDrill(&saved) {
		c.Plight.Signs |= plight.NoDrill
	}
	f := it.fold
	if f == nil {
		return c, []uint64{it.seq}, nil
	}
	// The catalog may have changed since they were folded. The hub counts the sender of the call that travels.
	c.Crowd, c.Event = f.event != 0, cmp.Or(f.event, c.Event)
	c.More, c.Others = len(f.seqs), len(f.authors)-1
	c.Senders = slices.DeleteFunc(f.senders, func(sender uint64) bool { return sender == it.author })
	isItsOwn := func(origin report.OriginID) bool { return origin == c.Origin }
	c.Named, c.Nameless = slices.DeleteFunc(f.named, isItsOwn), slices.DeleteFunc(f.nameless, isItsOwn)
	return c, append(f.seqs, it.seq), nil
}

func (a *Alarm) dayIsLow() bool { return a.DayLow != nil && a.DayLow() }

// paceLongRuns sets their share of the link.
func (a *Alarm) paceLongRuns(now time.Time) {
	share := int(a.Uplink.BudgetBytes / longRunShare)
	perSecond := float64(share) / a.Rules().Settings.Epoch().Seconds()
	if a.dayIsLow() {
		share, perSecond = min(share, lowDayBurst), min(perSecond, float64(a.Uplink.DailyBytes/longRunShare)/(24*time.Hour).Seconds())
	}
	a.longRuns.SetLimitAt(now, rate.Limit(perSecond))
	a.longRuns.SetBurstAt(now, share)
}

// chargeLongRuns takes their part of a frame of so many bytes from their share.
func (a *Alarm) chargeLongRuns(size batchSize, frameBytes int, now time.Time) {
	for owed := (frameBytes + batchOverhead) * size.longRuns / max(size.all, 1); owed > 0; owed -= a.longRuns.Burst() {
		a.longRuns.ReserveN(now, min(owed, a.longRuns.Burst()))
	}
}
