package alarm

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

const (
	// stampSlack allows for stamps that are a little out of order, at one cloudlet or between two.
	stampSlack = 2 * time.Second
	// After an upgrade, the reports of keptFor are read again.
	keptFor = 2 * call.FollowFor
	// What a hub has told of a caller is kept for rememberedFor after it has ended, in case the hubs are restored.
	rememberedFor = 24 * time.Hour
)

// An all-clear is read beside a device's first mostPleas different calls, and names each at most mostRepeats times. It ends no others.
const mostPleas, mostRepeats = 8, 16

// plea is what it takes to tell whether a message ends a call.
type plea struct {
	trouble feature.Trouble
	places  []*feature.Phrase
	// keys are those of the calls that make it.
	keys []uint64
}

// caller is a device that has called.
type caller struct {
	// pleas are its different calls in this log. They are read only for good news.
	pleas []plea
	// first is the seq of its first call, or 0 if it has called only at other cloudlets.
	first uint64
}

// endedBy returns the keys of the calls whose trouble a message says is over. Each is read beside it alone.
func (c *caller) endedBy(got *reading) (keys []uint64) {
	for _, p := range c.pleas {
		if !got.Elsewhere(&feature.Features{Phrases: p.places}) && got.Ends(p.trouble) {
			keys = append(keys, p.keys...)
		}
	}
	slices.Sort(keys)
	return keys
}

// called is what is kept of a caller. There may be very many, so their pleas are read again when a message may end them.
type called struct {
	first uint64
	// firstAt is the time of its first call, in Unix microseconds.
	firstAt int64
	pleas   []loggedPlea
}

// loggedPlea is where the log has a plea, and a hash that tells it from the caller's others.
type loggedPlea struct {
	seq, sum uint64
	keys     []uint64
}

// addPlea notes a call among a caller's pleas.
func (c *called) addPlea(got *reading) {
	sum := sumOf(got)
	i := slices.IndexFunc(c.pleas, func(p loggedPlea) bool { return p.sum == sum })
	if i < 0 {
		if i = len(c.pleas); i >= mostPleas {
			return
		}
		c.pleas = append(c.pleas, loggedPlea{sum: sum})
	}
	p, key := &c.pleas[i], unread(&got.Saved).Key
	if p.seq = max(p.seq, got.Seq); len(p.keys) < mostRepeats && !slices.Contains(p.keys, key) {
		p.keys = append(p.keys, key)
	}
}

func sumOf(got *reading) uint64 {
	var sum maphash.Hash
	sum.SetSeed(seed)
	maphash.WriteComparable(&sum, got.Trouble())
	for _, p := range got.Phrases {
		maphash.WriteComparable(&sum, p.Text)
	}
	return sum.Sum64()
}

// callers are the devices that have called at this cloudlet, by SenderKey. Reading a report again changes nothing here.
type callers struct {
	// mu lets cover run beside the one reader of the log, which holds it to change byKey.
	mu    sync.Mutex
	byKey map[uint64]called
	// since, unless zero, is the time from which it has every call up to the report that is being read.
	since time.Time
}

func (c *callers) note(got *reading) {
	sender := call.SenderKey(got.Report.Reporter)
	if sender == 0 {
		return
	}
	at := got.Received.UnixMicro()
	known, there := c.byKey[sender]
	if !there {
		known = called{first: got.Seq, firstAt: at}
	}
	known.first, known.firstAt = min(known.first, got.Seq), min(known.firstAt, at)
	known.addPlea(got)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byKey[sender] = known
}

// cover reports whether a report surely is a call of its sender's here, or follows one.
func (c *callers) cover(sender, seq uint64, at time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, called := c.byKey[sender]
	return called && known.first <= seq && at.UnixMicro() >= known.firstAt
}

// callerOf reports whether a report's sender has ever called here before it, or elsewhere, as far as a hub has told.
// A known caller's words do not wait for a part of the log that cannot be read, but end nothing meanwhile.
func (a *Alarm) callerOf(r reader, got *reading) (known caller, called bool, _ error) {
	sender := call.SenderKey(got.Report.Reporter)
	if got.Report.Reporter == "" && got.Report.Contact == "" {
		return caller{}, false, nil
	}
	doubt := errors.Join(a.recall(r, got), a.recallSender(r, got))
	visits := a.visitors.wrote(sender, leadTime(&got.Saved))
	kept, called := a.callers.byKey[sender]
	isLater := kept.first < got.Seq
	if got.Report.CarriedTo(a.Producer) { // its seq says only when it was imported
		isLater = isLater && got.Received.UnixMicro() >= kept.firstAt
	}
	if called && isLater {
		var err error
		if known.first = kept.first; got.Over != nil && doubt == nil {
			known.pleas, err = a.readPleas(r, kept.pleas)
		}
		return known, true, err
	}
	if visits {
		return caller{}, true, nil
	}
	return caller{}, false, doubt
}

// readPleas returns none if one is damaged or lost. The message then travels at once, and ends nothing.
func (a *Alarm) readPleas(r reader, kept []loggedPlea) (pleas []plea, _ error) {
	for _, p := range kept {
		saved, err := a.reports.Get(p.seq)
		if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		got := r.read(a.stamped(saved))
		got.Danger = true // It was a call, whatever newer rules make of it.
		pleas = append(pleas, plea{got.Trouble(), got.Phrases, p.keys})
	}
	return pleas, nil
}

// recall notes the calls that a report may follow, unless it has. After a failure it tries again only once in a retryPause.
func (a *Alarm) recall(r reader, next *reading) error {
	from := next.Received.Add(-call.FollowFor)
	if !a.callers.since.IsZero() && !from.Before(a.callers.since) {
		return nil
	}
	if a.recallErr != nil && time.Since(a.recallFailed) < retryPause {
		return a.recallErr
	}
	var others []*reading
	from = from.Add(-time.Minute)
	a.recallErr = a.scanSince(from, max(next.Seq-1, a.passed), func(saved store.Saved) {
		if saved.Report.Reporter+saved.Report.Contact == "" || !isMessage(&saved) {
			return
		}
		got := r.read(a.stamped(saved))
		if got.Danger {
			a.noteCall(r, got)
			return
		}
		if fromForm(got) {
			others = append(others, got)
		}
	})
	if a.recallErr != nil {
		a.recallFailed = time.Now()
		return a.recallErr
	}
	for _, got := range others {
		a.returnsUnderNewName(r, got)
	}
	a.callers.since = from
	return nil
}

// scanSince goes through the reports up to a seq, the newest chunk first, until it has passed all from a time on.
func (a *Alarm) scanSince(from time.Time, through uint64, each func(store.Saved)) error {
	const chunk = 200
	for passed := false; through > 0 && !passed; through -= min(through, chunk) {
		err := a.reports.Scan(through-min(through, chunk), through, func(saved store.Saved) error {
			if savedBefore(&saved, from) {
				passed = true
			} else {
				each(saved)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("looking for callers: %w", err)
		}
	}
	return nil
}

// visitors are the callers that a hub has told of. It is safe for concurrent use.
type visitors struct {
	mu sync.Mutex
	// byKey has a possible plea's sender under doubtKey.
	byKey map[uint64]span
	// early has each report that one of them wrote here before a hub told of them, with the time of that, by seq. No cursor covers those.
	early map[uint64]time.Time
	// unsought are callers whose words could not be looked for. Their names are not given again, so they stay until that has been done.
	unsought []call.Caller
	pruned   time.Time
}

// doubtKey is above every call.SenderKey.
func doubtKey(sender uint64) uint64 { return sender | 1<<63 }

func keyOfCaller(c call.Caller) uint64 {
	if c.Doubt {
		return doubtKey(c.Sender)
	}
	return c.Sender
}

// span is when a device's reports go with its calls.
type span struct{ from, until time.Time }

func spanOf(called time.Time) span {
	return span{called.Add(-call.LeadIn - stampSlack), called.Add(call.FollowFor + call.RetellAfter)}
}

// with returns the span that has both. s may be zero.
func (s span) with(other span) span {
	if s == (span{}) {
		return other
	}
	return span{slices.MinFunc([]time.Time{s.from, other.from}, time.Time.Compare), slices.MaxFunc([]time.Time{s.until, other.until}, time.Time.Compare)}
}

func (v *visitors) wrote(sender uint64, at time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	s, known := v.byKey[sender]
	return known && !at.Before(s.from) && at.Before(s.until)
}

// KnowsSender reports whether a report that is not yet saved bears the device or the contact of a recent call. It reads nothing from the log.
func (a *Alarm) KnowsSender(content *report.Report) bool {
	return slices.ContainsFunc(namesOf(content), func(name uint64) bool { return a.visitors.wrote(name, a.now()) })
}

// add returns the earliest time from which the callers' reports follow their calls.
func (v *visitors) add(list []call.Caller, now time.Time) (from time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if now.Sub(v.pruned) > time.Hour {
		maps.DeleteFunc(v.byKey, func(_ uint64, s span) bool { return now.Sub(s.until) > rememberedFor })
		v.pruned = now
	}
	from = now
	for _, c := range list {
		added, key := spanOf(c.At), keyOfCaller(c)
		if c.Former {
			added = span{c.At, c.At}
		}
		from = slices.MinFunc([]time.Time{from, added.from, cmp.Or(v.byKey[key].until, from)}, time.Time.Compare) // a span has no gap
		v.byKey[key] = v.byKey[key].with(added)
	}
	return from
}

// earlySeqs lists the early reports.
func (v *visitors) earlySeqs() []uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(v.early))
}

func (v *visitors) seekLater(list ...call.Caller) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.unsought = append(v.unsought, list...)
}

func (v *visitors) takeUnsought() (list []call.Caller) {
	v.mu.Lock()
	defer v.mu.Unlock()
	list, v.unsought = v.unsought, nil
	return list
}

// hearOf sends what some callers have written here. If it cannot read the log it returns false, and the scan tries again.
func (a *Alarm) hearOf(s *session, list []call.Caller) bool {
	if len(list) == 0 {
		return true
	}
	early, err := a.wordsOfVisitors(list)
	if err != nil {
		a.complaints.Do(func() { slog.Error("cannot read what some callers have written", "error", err) })
		a.visitors.seekLater(list...)
		return false
	}
	now := a.now()
	a.visitors.mu.Lock()
	maps.DeleteFunc(a.visitors.early, func(seq uint64, told time.Time) bool {
		return now.Sub(told) > rememberedFor && a.departures.hasLeft(seq)
	})
	for _, seq := range early {
		a.visitors.early[seq] = now
	}
	a.visitors.mu.Unlock()
	s.readAgain(early...)
	return true
}

// wordsOfVisitors notes some callers, and returns the seq of each report here that goes with their calls.
// It leaves out calls, and the words that follow a call in this log, which are sent in any case.
func (a *Alarm) wordsOfVisitors(list []call.Caller) (early []uint64, _ error) {
	named, r := map[uint64]bool{}, a.reader()
	for _, c := range list {
		named[c.Sender] = true
	}
	type message struct {
		seq, sender uint64
		isCall      bool
	}
	var theirs []message
	err := a.authors.search(a.reports, a.visitors.add(list, a.now()), named, func(saved store.Saved) {
		saved = a.stamped(saved)
		isTheirs := func(name uint64) bool {
			return named[name] && (a.visitors.wrote(name, leadTime(&saved)) || a.visitors.wrote(doubtKey(name), leadTime(&saved)))
		}
		if slices.ContainsFunc(namesOf(&saved.Report), isTheirs) {
			theirs = append(theirs, message{saved.Seq, call.SenderKey(saved.Report.Reporter), r.read(saved).Danger})
		}
	})
	slices.SortFunc(theirs, func(a, b message) int { return cmp.Compare(a.seq, b.seq) })
	called := map[uint64]bool{}
	for _, m := range theirs {
		if m.isCall {
			called[m.sender] = true
		} else if m.sender == 0 || !called[m.sender] {
			early = append(early, m.seq)
		}
	}
	return early, err
}

// now is the hubs' time if it is known, and else the machine's.
func (a *Alarm) now() time.Time {
	if now, known := a.clock(); known {
		return now
	}
	return time.Now()
}

// stamped takes a report that has no time yet to be new, and gives one that was carried here the time at which it was written.
func (a *Alarm) stamped(saved store.Saved) store.Saved {
	if saved.Report.CarriedTo(a.Producer) {
		saved.Received = saved.Report.Origin.Latest
	}
	if saved.Received.IsZero() {
		saved.Received = a.now()
	}
	return saved
}
