package calls

import (
	"context"
	"iter"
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
//   - A call that comes later still has been held up, and every cloudlet is told of it.

const (
	lateAfter = 10 * time.Minute
	// After watchFor, any call that a report may go with has come, or is late.
	watchFor = call.LeadIn + lateAfter + time.Minute
	// A report may go with a call of longestBefore it, which one Caller of call.RetellAfter before that may stand for.
	longestBefore = call.FollowFor + call.RetellAfter
	// One turn goes through at most mostLate late callers for a link.
	mostLate = 20_000
	// stampSlack allows for the clocks of two cloudlets, and for a Caller's rounding.
	stampSlack = 5 * time.Second
	// A cloudlet hears how far the hub is done with its names with any other news, or else after doneGap.
	doneGap = 5 * time.Minute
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
	l.At = time.Unix(at, 0)
}

func timeOfMark(mark uint64) time.Time { return time.UnixMilli(int64(mark)) }

func milliOf(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

func (s *sorter) listCaller(c listedCaller) {
	s.head.Mark++
	if s.log(callersTable, s.head.Mark, c.code); timeOfMark(s.head.Mark).Sub(c.At) > lateAfter {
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

// follower tells each cloudlet which of its writers have called. Only post may run beside its other methods.
type follower struct {
	mu     sync.Mutex
	posted []*offer

	tellers []*teller
	// recent has the callers up to the mark seen. It is nil before the first turn.
	recent *callerFilter
	seen   uint64
	// watched has the open offers, by the first call.LeastBits of each of their writers.
	watched map[call.Writer][]*offer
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
	open   []*offer
	// asked is the last want that the cloudlet has been told of.
	asked uint64
	// news is yet to be sent, and told is the last that was.
	news, told   call.News
	toldAt, late time.Time
}

// offer is some names that a cloudlet has sent. Its Names are nil if it only begins a stream.
type offer struct {
	*call.Names
	from *teller
	at   time.Time
}

func newFollower() *follower { return &follower{watched: map[call.Writer][]*offer{}} }

func newTeller(cloudlet string, standing call.Standing, send func(*call.News)) *teller {
	return &teller{cloudlet: cloudlet, Standing: standing, send: send}
}

func (f *follower) post(from *teller, names *call.Names) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.posted = append(f.posted, &offer{Names: names, from: from})
}

// followCallers takes turns until ctx ends.
func (c *Collector) followCallers(ctx context.Context) {
	for sleep.Tick(ctx, turnGap) {
		c.awaitRanking(ctx)
		now := c.now() // before the index is read, which then has all that was committed by now
		if since := c.committing.Load(); since != nil && now.Sub(*since) > overdueAfter {
			continue // its calls will not count as late however long it takes, so no names may be done with meanwhile
		}
		_ = c.register.viewWhole(ctx, func(x index) error { c.follower.turn(x, now); return nil })
	}
}

// turn does all that is due. If the index fails it, the next turn goes on from there.
func (f *follower) turn(x index, now time.Time) {
	if f.recent == nil {
		f.recent = newCallerFilter(now)
		f.seen = milliOf(f.recent.since)
	}
	for mark, c := range x.callersAfter(callersTable, f.seen) {
		f.seen = mark
		f.recent.add(c.Sender)
		f.match(c)
	}
	f.recent.age(now)
	f.takePosted(x, now)
	lastLate := x.lastMark(lateTable)
	f.tellers = slices.DeleteFunc(f.tellers, func(t *teller) bool {
		ended := t.ended.Load()
		for ; ended && len(t.open) > 0; t.open = t.open[1:] {
			f.unwatch(t.open[0])
		}
		return ended
	})
	var at head
	x.getJSON(key(headTable), &at)
	for _, t := range f.tellers {
		t.addWanted(x, at.Doubts.Wants)
		if t.Through < lastLate && now.Sub(t.late) >= t.gap {
			t.addLate(x, now)
		}
		for ; len(t.open) > 0 && now.Sub(t.open[0].at) >= watchFor; t.open = t.open[1:] {
			f.unwatch(t.open[0])
			t.news.Done, t.DoneUntil = t.news.Done+1, t.open[0].at
		}
		t.tell(now, f.recent.bits())
	}
}

func (f *follower) takePosted(x index, now time.Time) {
	f.mu.Lock()
	posted := f.posted
	f.mu.Unlock()
	for _, o := range posted {
		t := o.from
		if isNew := t.toldAt.IsZero(); isNew {
			f.tellers, t.toldAt, t.linked = append(f.tellers, t), now, f.seen
		}
		if o.at = now; o.Names != nil {
			f.lookUp(x, o)
			f.watch(o)
		}
		f.mu.Lock()
		f.posted = f.posted[1:]
		f.mu.Unlock()
	}
}

func (f *follower) lookUp(x index, o *offer) {
	oldest := o.Since.Add(-longestBefore)
	for _, writer := range o.Writers {
		if f.recent.mayHave(writer, o.Bits, oldest) {
			o.from.news.Found = append(o.from.news.Found, x.callsOf(writer, o.Bits, oldest)...)
		}
	}
}

func (o *offer) stem(writer call.Writer) call.Writer { return writer >> (o.Bits - call.LeastBits) }

func (f *follower) watch(o *offer) {
	o.from.open = append(o.from.open, o)
	for _, writer := range o.Writers {
		f.watched[o.stem(writer)] = append(f.watched[o.stem(writer)], o)
	}
}

func (f *follower) unwatch(o *offer) {
	for _, writer := range o.Writers {
		stem := o.stem(writer)
		if f.watched[stem] = slices.DeleteFunc(f.watched[stem], func(other *offer) bool { return other == o }); len(f.watched[stem]) == 0 {
			delete(f.watched, stem)
		}
	}
}

// match tells of a new caller wherever they have been named.
func (f *follower) match(c listedCaller) {
	for _, o := range f.watched[call.WriterOf(c.Sender, call.LeastBits)] {
		_, named := slices.BinarySearch(o.Writers, call.WriterOf(c.Sender, o.Bits))
		if t := o.from; named && c.knownAt != t.cloudlet && mayGoWith(c, o.at) && !slices.Contains(t.news.Found, c.Caller) {
			t.news.Found = append(t.news.Found, c.Caller)
		}
	}
}

// mayGoWith reports whether what was written by some time may go with a call.
func mayGoWith(c listedCaller, written time.Time) bool {
	return c.At.Before(written.Add(call.LeadIn + stampSlack))
}

// addLate adds to the news the next late callers who may have written what the hubs are done with.
func (t *teller) addLate(x index, now time.Time) {
	read := 0
	for mark, c := range x.callersAfter(lateTable, t.Through) {
		knownThere := c.knownAt == t.cloudlet && mark > t.linked
		if t.Through = mark; mayGoWith(c, t.DoneUntil) && !knownThere {
			t.news.Late, t.late = append(t.news.Late, c.Caller), now
		}
		if read++; read == mostLate || len(t.news.Late)*call.CallerBytes >= t.bytes {
			return
		}
	}
}

// tell sends the news, if it is worth a packet.
func (t *teller) tell(now time.Time, bits int) {
	t.news.Through, t.news.Bits = t.Through, bits
	hasCallers, hasChanged := len(t.news.Found)+len(t.news.Late) > 0, t.news.Done != t.told.Done || bits != t.told.Bits
	namesAreFarOff := len(t.open) > 0 && (t.told.Bits == 0 || bits > t.told.Bits+1)
	if hasCallers || len(t.news.Wanted) > 0 || namesAreFarOff || hasChanged && now.Sub(t.toldAt) >= doneGap {
		t.send(&t.news)
		t.news.Found, t.news.Late, t.news.Wanted = nil, nil, nil
		t.told, t.toldAt = t.news, now
	}
}
