package calls

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/call"
)

// A cloudlet names its writers, and must hear of each of their calls, whenever that comes:
//
//   - A call that is in the index already is looked up.
//   - A call that comes within watchFor is matched against the names, which are kept in memory.
//   - A call that comes later still has been held up, and is looked for among the names in the journal.

const (
	lateAfter = 10 * time.Minute
	// After watchFor, any call that a report may go with has come, or is late.
	watchFor = call.LeadIn + lateAfter + time.Minute
	// A report may go with a call of longestBefore it, which one Caller of call.RetellAfter before that may stand for.
	longestBefore = call.FollowFor + call.RetellAfter
	// stampSlack allows for the clocks of two cloudlets, and for a Caller's rounding.
	stampSlack = 5 * time.Second
	// A cloudlet hears how far the hub is done with its names, and how long they should be, with any other news. Else it does once that may spare it worthAPacket bytes.
	worthAPacket = 300
	// turnGap is the least time between two turns.
	turnGap = 250 * time.Millisecond
)

// listedCaller is one with the cloudlet, if any, that needs no telling.
type listedCaller struct {
	call.Caller
	knownAt string
}

func (l *listedCaller) code(c coder) {
	at := l.At.Unix()
	numbers(c, &l.Sender)
	numbers(c, &at)
	texts(c, &l.knownAt)
	flags(c, &l.Doubt)
	l.At = time.Unix(at, 0)
}

func (l *listedCaller) isLateAt(mark uint64) bool {
	return timeOfMark(mark).Unix()-l.At.Unix() > int64(lateAfter/time.Second)
}

func timeOfMark(mark uint64) time.Time { return time.UnixMilli(int64(mark)) }

func milliOf(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

func (s *sorter) listCaller(c listedCaller) {
	s.head.Mark++
	if s.log(callersTable, s.head.Mark, c.code); c.isLateAt(s.head.Mark) {
		s.log(lateTable, s.head.Mark, c.code)
	}
}

// callersAfter goes through a log of callers from after a mark, with each one's own.
func (x index) callersAfter(table byte, after uint64) iter.Seq2[uint64, listedCaller] {
	return func(yield func(uint64, listedCaller) bool) {
		for mark, stored := range x.logAfter(table, after) {
			var c listedCaller
			if decode(stored, c.code); !yield(mark, c) {
				return
			}
		}
	}
}

func (x index) lastMark(table byte) uint64 {
	for callers := range x.scan(key(table), nil, true) {
		return lastNumber(callers.Key())
	}
	return 0
}

// follower tells each cloudlet which of its writers have called. Only post and save may run beside its other methods.
type follower struct {
	mu     sync.Mutex
	posted []*offer
	wake   chan struct{}

	// tellers has that of each cloudlet's newest stream. Those in due have news, or late callers that wait.
	tellers map[string]*teller
	due     map[*teller]bool
	// callers has those up to the mark seen. It is nil before the first turn.
	callers *callerFilter
	seen    uint64
	bits    int
	// open has the offers that it is not done with, the oldest first, and watched has them by the stem of each of their writers.
	open    []*offer
	watched map[call.Writer][]*offer
	// unsaved are the last of them, which have so many names.
	unsaved      []*offer
	unsavedNames int
	// unasked has the cloudlets that may have to be asked for some of the first so many wants.
	unasked map[string]bool
	wants   uint64
	// mustSearch means that some teller may lack a late caller. No search begins before searchAt.
	mustSearch bool
	searchAt   time.Time
}

// teller is what the follower knows of one stream.
type teller struct {
	cloudlet string
	send     func(*call.News)
	// Late callers may take so many bytes in each gap.
	gap   time.Duration
	bytes int
	ended atomic.Bool

	call.Standing
	// linked is the last mark before the stream began. The cloudlet may have lost its earlier calls with its disk.
	linked uint64
	// late has the callers up to the mark searched that it has yet to tell of. It told of the last at lateAt.
	late     []*lateCaller
	searched uint64
	lateAt   time.Time
	// asked is the last want that the cloudlet has been told of.
	asked uint64
	// news is yet to be sent, and would spare the cloudlet so many bits of names.
	news   call.News
	spares int
}

// offer is some names that a cloudlet has sent. Its Names are nil if it only begins a stream.
type offer struct {
	*call.Names
	from  *teller
	at    time.Time
	saved atomic.Bool
}

func newFollower() *follower {
	return &follower{wake: make(chan struct{}, 1), tellers: map[string]*teller{}, due: map[*teller]bool{}, unasked: map[string]bool{}, watched: map[call.Writer][]*offer{}}
}

func newTeller(cloudlet string, standing call.Standing, send func(*call.News)) *teller {
	return &teller{cloudlet: cloudlet, Standing: standing, searched: standing.Through, send: send}
}

func (f *follower) post(from *teller, names *call.Names) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.posted = append(f.posted, &offer{Names: names, from: from})
	signal(f.wake)
}

// followCallers takes a turn whenever names or calls have come, or something is due, until ctx ends.
func (c *Collector) followCallers(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	for f := c.follower; sleep.Tick(ctx, turnGap); {
		c.register.orOwn(c.queue).AwaitRanking(ctx)
		_, changed := c.register.position()
		now := c.now() // before the index is read, which then has all that was committed by now
		if since := c.committing.Load(); since != nil && now.Sub(*since) > overdueAfter {
			continue // its calls will not count as late however long it takes, so no names may be done with meanwhile
		}
		if c.register.viewWhole(ctx, func(x index) error { f.turn(x, now); return nil }) != nil {
			continue
		}
		if offers := f.takeUnsaved(now); offers != nil {
			saving.Go(func() { f.save(ctx, c.register.journal, offers, now) })
		}
		select {
		case <-changed:
		case <-f.wake:
		case <-time.After(f.idleFor(now)):
		case <-ctx.Done():
		}
	}
}

// idleFor returns how long nothing is due, unless names or calls come.
func (f *follower) idleFor(now time.Time) time.Duration {
	idle := time.Duration(math.MaxInt64)
	dueAt := func(at time.Time) { idle = min(idle, at.Sub(now)) }
	if !f.callers.isLoaded() || len(f.unasked) > 0 {
		dueAt(now)
	}
	if len(f.open) > 0 && f.open[0].saved.Load() {
		dueAt(f.open[0].at.Add(watchFor))
	}
	if len(f.unsaved) > 0 {
		dueAt(f.unsaved[0].at.Add(saveGap))
	}
	if f.mustSearch {
		dueAt(f.searchAt)
	}
	for t := range f.due {
		dueAt(t.lateAt.Add(t.gap))
	}
	return idle
}

// turn does all that is due. If the index fails it, the next turn goes on from there.
func (f *follower) turn(x index, now time.Time) {
	at := x.storedHead()
	if f.callers == nil {
		f.seen, f.wants = x.lastMark(callersTable), at.Doubts.Wants
		f.callers = newCallerFilter(f.seen)
	}
	f.callers.loadMore(x)
	for mark, c := range x.callersAfter(callersTable, f.seen) {
		f.seen, f.mustSearch = mark, f.mustSearch || c.isLateAt(mark)
		f.callers.add(c.Sender, timeOfMark(mark))
		f.match(c)
	}
	f.bits = f.callers.bits(now, at.Counts.Open+at.Counts.Acknowledged)
	f.takePosted(x, now, at.Restored)
	f.askForWanted(x)
	if f.mustSearch && !now.Before(f.searchAt) {
		f.search(x, &at, now)
	}
	for len(f.open) > 0 && now.Sub(f.open[0].at) >= watchFor && f.open[0].saved.Load() {
		f.finishOldest()
	}
	for t := range f.due {
		if t.tell(now, f.bits); len(t.late) == 0 || t.ended.Load() {
			delete(f.due, t)
		}
	}
}

func (f *follower) takePosted(x index, now, switched time.Time) {
	f.mu.Lock()
	posted := f.posted
	f.mu.Unlock()
	for _, o := range posted {
		if t := o.from; f.tellers[t.cloudlet] != t && !t.ended.Load() {
			f.tellers[t.cloudlet], t.linked, f.mustSearch, f.unasked[t.cloudlet] = t, f.seen, true, true
		}
		if o.at = now; o.Names != nil {
			f.lookUp(x, o, switched)
			f.watch(o)
		}
		f.mu.Lock()
		f.posted = f.posted[1:]
		f.mu.Unlock()
	}
}

func (f *follower) search(x index, at *head, now time.Time) {
	maps.DeleteFunc(f.tellers, func(_ string, t *teller) bool { return t.ended.Load() })
	read := x.searchLate(f.tellers, at)
	f.mustSearch, f.searchAt = false, now.Add(leastSearchGap+time.Duration(read)*pausePerName)
	for _, t := range f.tellers {
		if len(t.late) > 0 {
			f.due[t] = true
		}
	}
}

// lookUp takes a time that no switch of operations has followed.
func (f *follower) lookUp(x index, o *offer, switched time.Time) {
	t := o.from
	for _, writer := range o.Writers {
		if f.callers.mayHave(writer, o.Bits) {
			t.news.Found = append(t.news.Found, x.callersNamed(writer, o.Bits, o.Since, o.at)...)
		}
		if o.Since.Before(switched) {
			t.news.Found = append(t.news.Found, x.formersNamed(writer, o.Bits, o.Since, t.cloudlet)...)
		}
	}
	if t.spares += len(o.Writers) * (o.Bits - f.bits); o.Bits+1 < f.bits { // Names that are too short draw needless news.
		t.spares = 8 * worthAPacket
	}
	f.due[t] = true
}

// stemOf returns the first call.LeastBits of a name.
func stemOf(writer call.Writer, bits int) call.Writer { return writer >> (bits - call.LeastBits) }

func (f *follower) watch(o *offer) {
	f.open, f.unsaved, f.unsavedNames = append(f.open, o), append(f.unsaved, o), f.unsavedNames+len(o.Writers)
	for _, writer := range o.Writers {
		stem := stemOf(writer, o.Bits)
		f.watched[stem] = append(f.watched[stem], o)
	}
}

// finishOldest is done with the first open offer.
func (f *follower) finishOldest() {
	o := f.open[0]
	f.open[0], f.open = nil, f.open[1:]
	for _, writer := range o.Writers {
		stem := stemOf(writer, o.Bits)
		if f.watched[stem] = slices.DeleteFunc(f.watched[stem], func(other *offer) bool { return other == o }); len(f.watched[stem]) == 0 {
			delete(f.watched, stem)
		}
	}
	t := o.from
	t.news.Done, t.DoneUntil, t.spares, f.due[t] = t.news.Done+1, o.at, t.spares+len(o.Writers)*o.Bits, true
}

// takeUnsaved returns the offers whose names are due to be committed, or nil.
func (f *follower) takeUnsaved(now time.Time) (offers []*offer) {
	if len(f.unsaved) > 0 && (f.unsavedNames >= mostUnsaved || now.Sub(f.unsaved[0].at) >= saveGap) {
		offers, f.unsaved, f.unsavedNames = f.unsaved, nil, 0
	}
	return offers
}

// save returns once the journal has some offers' names, or ctx has ended.
func (f *follower) save(ctx context.Context, journal Journal, offers []*offer, now time.Time) {
	entry := &call.Entry{At: now.UTC(), Writers: encodeNames(offers)}
	for _, err := journal.AddCalls(entry); err != nil; _, err = journal.AddCalls(entry) {
		if !sleep.For(ctx, refusalPause) {
			return
		}
	}
	for _, o := range offers {
		o.saved.Store(true)
	}
	signal(f.wake)
}

// match tells of a new caller wherever they have been named.
func (f *follower) match(c listedCaller) {
	for _, o := range f.watched[call.WriterOf(c.Sender, call.LeastBits)] {
		_, named := slices.BinarySearch(o.Writers, call.WriterOf(c.Sender, o.Bits))
		if t := o.from; named && c.knownAt != t.cloudlet && mayGoWith(c.Caller, o.at) {
			t.add(c.Caller, o.at)
			f.due[t] = true
		}
	}
}

// add puts in the news a new caller, who was named at some time. That may be long after a call that has come late.
func (t *teller) add(c call.Caller, named time.Time) {
	if !slices.Contains(t.news.Found, c) {
		t.news.Found = append(t.news.Found, c)
	}
	if !c.Doubt && named.Sub(c.At) > call.FollowFor {
		t.news.Found = append(t.news.Found, call.Caller{Sender: c.Sender, At: named})
	}
}

// mayGoWith reports whether what was written by some time may go with a call.
func mayGoWith(c call.Caller, written time.Time) bool {
	return c.At.Before(written.Add(call.LeadIn + stampSlack))
}

// tell sends the news, with the next late callers if those are due, if it is worth a packet.
func (t *teller) tell(now time.Time, bits int) {
	if now.Sub(t.lateAt) >= t.gap {
		for ; len(t.late) > 0 && len(t.news.Late)*call.CallerBytes < t.bytes; t.late = t.late[1:] {
			t.news.Late, t.lateAt = append(t.news.Late, t.late[0].Caller), now
		}
	}
	if t.news.Through, t.news.Bits = t.searched, bits; len(t.late) > 0 {
		t.news.Through = t.late[0].mark - 1
	}
	if worthIt := len(t.news.Found)+len(t.news.Late)+len(t.news.Wanted) > 0 || t.spares >= 8*worthAPacket; worthIt && !t.ended.Load() {
		t.send(&t.news)
		t.news.Found, t.news.Late, t.news.Wanted, t.spares = nil, nil, nil, 0
	}
}
