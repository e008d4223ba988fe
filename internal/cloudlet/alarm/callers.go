package alarm

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/step/feature"
)

const (
	// stampSlack allows for stamps that are a little out of order, at one cloudlet or between two.
	stampSlack = 2 * time.Second
	// Callers are kept for keptFor, so that a new link seldom needs them recalled.
	keptFor = 2 * call.FollowFor
	// Callers at other cloudlets matter for longestCut, since a cloudlet that was cut off hears of them late.
	longestCut = 24 * time.Hour
)

const mostPleas = 8

// plea is what it takes to tell whether a message ends a call.
type plea struct {
	trouble feature.Trouble
	places  []*feature.Phrase
}

func callerOfOne(got *reading) caller {
	return caller{kinds: got.Kinds, pleas: []plea{{got.Trouble(), got.Phrases}}, first: got.Seq, last: got.Received}
}

// endedBy reports whether a message plainly ends every one of a device's calls that it may be about.
func (c *caller) endedBy(got *reading) bool {
	if got.Over.Retracts() && (len(c.pleas) > 1 || c.wroteSince) {
		return false // "Sorry, my mistake" may be of the last message alone.
	}
	ended := false
	for _, p := range c.pleas {
		if got.Elsewhere(&feature.Features{Phrases: p.places}) {
			continue
		}
		if !got.Ends(p.trouble) {
			return false
		}
		ended = true
	}
	return ended && len(c.pleas) <= mostPleas
}

// caller is a device that has called.
type caller struct {
	kinds feature.KindSet
	// pleas are its different calls. Past mostPleas it is a desk or a flood, and no message ends them.
	pleas []plea
	// first is the seq of its first call, and last the time of its last.
	first uint64
	last  time.Time
	// wroteSince is true if its last message is no call, or may be none. It is known only where a retraction needs it.
	wroteSince bool
}

// callers are the devices that have called at this cloudlet, by SenderKey. Reading a report again changes nothing here.
type callers struct {
	byKey map[uint64]caller
	// since, unless zero, is the time from which it has every call up to the report that is being read.
	since time.Time
	// pruneAt is the size at which it next forgets the oldest.
	pruneAt int
}

func (c *callers) note(got *reading) {
	sender := call.SenderKey(got.Report.Reporter)
	if sender == 0 {
		return
	}
	known := c.byKey[sender]
	if known.first == 0 || got.Seq < known.first {
		known.first = got.Seq
	}
	if got.Received.After(known.last) {
		known.last = got.Received
	}
	same := func(p plea) bool { return p.trouble == got.Trouble() && slices.Equal(p.places, got.Phrases) }
	if len(known.pleas) <= mostPleas && !slices.ContainsFunc(known.pleas, same) {
		known.pleas = append(known.pleas, plea{got.Trouble(), got.Phrases})
	}
	known.kinds |= got.Kinds
	c.byKey[sender] = known
}

// prune forgets those who called long before a time, whenever there are twice as many.
func (c *callers) prune(now time.Time) {
	if len(c.byKey) < c.pruneAt {
		return
	}
	oldest := now.Add(-keptFor)
	maps.DeleteFunc(c.byKey, func(_ uint64, known caller) bool { return known.last.Before(oldest) })
	if !c.since.IsZero() && c.since.Before(oldest) {
		c.since = oldest
	}
	c.pruneAt = 2*len(c.byKey) + remembered
}

// callerOf reports whether a report's sender has called within FollowFor before it, here or at a cloudlet nearby.
func (a *Alarm) callerOf(r reader, got *reading) (known caller, called bool, _ error) {
	sender := call.SenderKey(got.Report.Reporter)
	if sender == 0 {
		return caller{}, false, nil
	}
	from := got.Received.Add(-call.FollowFor)
	if a.callers.since.IsZero() || from.Before(a.callers.since) {
		if err := a.recall(r, from.Add(-time.Minute), got.Seq); err != nil {
			return caller{}, false, err
		}
	}
	known, called = a.callers.byKey[sender]
	if called && known.first < got.Seq && known.last.After(from) {
		var err error
		if got.Over.Retracts() {
			known.wroteSince, err = a.wroteSinceCalling(r, got, known.first)
		}
		return known, true, err
	}
	return caller{}, a.visitors.wrote(sender, got.Received), nil
}

// wroteSinceCalling reports whether a sender's last message before got, but for other all-clears, is no call. first is the seq of a call of theirs.
func (a *Alarm) wroteSinceCalling(r reader, got *reading, first uint64) (wrote bool, _ error) {
	const chunk = 200
	for through, found := got.Seq-1, false; through >= first && !found; through -= min(through, chunk) {
		err := a.reports.Scan(through-min(through, chunk), through, func(saved store.Saved) error {
			if saved.Report.Reporter != got.Report.Reporter {
				return nil
			}
			if earlier := r.read(a.stamped(saved)); earlier.Stance != feature.Disputing {
				wrote, found = !earlier.Danger, true
			}
			return nil
		})
		if err != nil {
			return true, err
		}
	}
	return wrote, nil
}

// recall notes the calls from a time on that come before a seq. After a failure it tries again only once in a retryPause.
func (a *Alarm) recall(r reader, from time.Time, before uint64) error {
	if a.recallErr != nil && time.Since(a.recallFailed) < retryPause {
		return a.recallErr
	}
	a.recallErr = a.scanSince(from, before-1, func(saved store.Saved) {
		if saved.Report.Reporter == "" {
			return
		}
		if got := r.read(a.stamped(saved)); got.Danger {
			a.callers.note(got)
		}
	})
	if a.recallErr != nil {
		a.recallFailed = time.Now()
		return a.recallErr
	}
	a.callers.since = from
	return nil
}

// scanSince goes through the reports up to a seq, the newest chunk first, until it has passed all from a time on.
func (a *Alarm) scanSince(from time.Time, through uint64, each func(store.Saved)) error {
	const chunk = 200
	for passed := false; through > 0 && !passed; through -= min(through, chunk) {
		err := a.reports.Scan(through-min(through, chunk), through, func(saved store.Saved) error {
			if !saved.Received.IsZero() && saved.Received.Before(from) {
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

// visitors are the devices that have called at cloudlets nearby. It is safe for concurrent use.
type visitors struct {
	mu sync.Mutex
	// through is the mark up to which a hub has told of them.
	through uint64
	byKey   map[uint64]span
	// early has the time of each report that one of them wrote here before a hub told of them, by seq. No cursor covers those.
	early  map[uint64]time.Time
	pruned time.Time
}

// span is when a device's reports follow its calls.
type span struct{ from, until time.Time }

func (v *visitors) wrote(sender uint64, at time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	s, known := v.byKey[sender]
	return known && !at.Before(s.from) && at.Before(s.until)
}

// add returns the earliest time from which the callers' reports follow their calls.
func (v *visitors) add(list []call.Caller, now time.Time) (from time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if now.Sub(v.pruned) > time.Hour {
		oldest := now.Add(-longestCut)
		maps.DeleteFunc(v.byKey, func(_ uint64, s span) bool { return s.until.Before(oldest) })
		maps.DeleteFunc(v.early, func(_ uint64, at time.Time) bool { return at.Before(oldest) })
		v.pruned = now
	}
	from = now
	for _, c := range list {
		added := span{c.At.Add(-stampSlack), c.At.Add(call.FollowFor + call.RetellAfter)}
		from = slices.MinFunc([]time.Time{from, added.from}, time.Time.Compare)
		if s, known := v.byKey[c.Sender]; known {
			added.from = slices.MinFunc([]time.Time{s.from, added.from}, time.Time.Compare)
			added.until = slices.MaxFunc([]time.Time{s.until, added.until}, time.Time.Compare)
		}
		v.byKey[c.Sender] = added
	}
	return from
}

// earlySeqs lists the early reports.
func (v *visitors) earlySeqs() []uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(v.early))
}

// Hear takes a hub's news of the callers at cloudlets nearby, and sends what they have written here since.
func (a *Alarm) Hear(question []byte) ([]byte, error) {
	news, err := call.DecodeCallers(question)
	if err != nil {
		return nil, err
	}
	s := a.session.Load()
	if s == nil {
		return nil, errNoCursor
	}
	early, err := a.wordsOfVisitors(news.List)
	if err != nil {
		return nil, err
	}
	v := &a.visitors
	v.mu.Lock()
	maps.Copy(v.early, early)
	v.through = max(v.through, news.Through)
	if v.through == 0 {
		v.through = uint64(max(a.earliestCallOfNote(s.cursor.Marks[0].Seq).UnixMilli(), 1))
	}
	answer := call.Callers{Through: v.through}
	v.mu.Unlock()
	a.session.Load().readAgain(slices.Collect(maps.Keys(early))...)
	return answer.Encode(), nil
}

// wordsOfVisitors notes some callers, and returns the time of each report that they have written here since, by seq.
func (a *Alarm) wordsOfVisitors(list []call.Caller) (map[uint64]time.Time, error) {
	named, early, r := map[uint64]bool{}, map[uint64]time.Time{}, a.reader()
	for _, c := range list {
		named[c.Sender] = true
	}
	from := a.visitors.add(list, a.now())
	return early, a.scanSince(from, a.reports.Head(), func(saved store.Saved) {
		sender, at := call.SenderKey(saved.Report.Reporter), a.stamped(saved).Received
		if named[sender] && a.visitors.wrote(sender, at) && !r.read(saved).Danger {
			early[saved.Seq] = at
		}
	})
}

// earliestCallOfNote is the time of the first call elsewhere that a report after a seq may follow.
func (a *Alarm) earliestCallOfNote(seq uint64) time.Time {
	oldest := a.now().Add(-longestCut)
	if saved, err := a.reports.Get(max(seq, 1)); err == nil && saved.Received.After(oldest) {
		oldest = saved.Received
	}
	return oldest.Add(-call.FollowFor - call.RetellAfter)
}

// now is the hubs' time if it is known, and else the machine's.
func (a *Alarm) now() time.Time {
	if now, known := a.Log.Now(); known {
		return now
	}
	return time.Now()
}

// stamped takes a report that has no time yet to be new.
func (a *Alarm) stamped(saved store.Saved) store.Saved {
	if saved.Received.IsZero() {
		saved.Received = a.now()
	}
	return saved
}
