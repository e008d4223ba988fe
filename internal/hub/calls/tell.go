package calls

import (
	"context"
	"iter"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
)

// A cloudlet sends a report that is no call only if it knows that its sender has called. It is told of every caller while they
// are few. All of a busy fleet's would fill its link, so there it names its own writers, and the hub looks them up.

const (
	fewCallers = 40
	// Callers are listed under their cloudlet, under anywhere, and under late if their call took over lateAfter to be committed.
	anywhere, late = "", " late"
	lateAfter      = 10 * time.Minute
	// A writer is looked up at once, at the next question, and after lastLookAfter, when any call that the report may go with has come or is late.
	lastLookAfter = call.LeadIn + lateAfter + time.Minute
	// One question covers at most mostLate late callers.
	mostLate = 20_000
	// stampSlack allows for the clocks of two cloudlets, and for a Caller's rounding.
	stampSlack = 5 * time.Second
	// Telling takes at most one part in tellShare of a budget, in up to tellsPerEpoch questions that are worth their packets.
	// An answer may be twice as long as its question.
	tellShare      = 8
	tellsPerEpoch  = 10
	leastTellBytes = 400
	mostTellBytes  = 3000
	// tellOverhead is about what a question and its answer cost beside the callers.
	tellOverhead = 150
)

// Fleet is what a Collector needs to know of the cloudlets.
type Fleet struct {
	Epoch   time.Duration
	Budgets map[string]int64
}

// pace returns how often a cloudlet is asked, and how many callers a question and writers an answer may have.
func (f *Fleet) pace(cloudlet string) (gap time.Duration, callers, writers int) {
	share := f.Budgets[cloudlet] / tellShare
	tells := min(max(share/leastTellBytes, 1), tellsPerEpoch, max(int64(f.Epoch/time.Second), 1))
	bytes := int(min(max(share/tells, leastTellBytes), mostTellBytes))
	return f.Epoch / time.Duration(tells), (bytes - tellOverhead) / call.CallerBytes, (2*bytes - tellOverhead) / call.WriterBytes
}

func timeOfMark(mark uint64) time.Time { return time.UnixMilli(int64(mark)) }

func milliOf(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

func (s *sorter) listCaller(producer string, c call.Caller) {
	s.head.Mark++
	lists := []string{producer, anywhere}
	if timeOfMark(s.head.Mark).Sub(c.At) > lateAfter {
		lists = append(lists, late)
	}
	var w wire.Writer
	call.WriteCallers(&w, []call.Caller{c})
	for _, list := range lists {
		s.put(key(callersTable, hashOf(list), s.head.Mark), w)
	}
}

// callersAfter goes through a list from after a mark, with each caller's own.
func (x index) callersAfter(list string, mark uint64) iter.Seq2[uint64, call.Caller] {
	return func(yield func(uint64, call.Caller) bool) {
		for callers := range x.scan(key(callersTable, hashOf(list)), key(callersTable, hashOf(list), mark+1), false) {
			r := wire.NewReader(callers.Value())
			stored := call.ReadCallers(r)
			if must(r.End()); !yield(lastNumber(callers.Key()), stored[0]) {
				return
			}
		}
	}
}

func (x index) lastMark() uint64 {
	var at head
	x.getJSON(key(headTable), &at)
	return at.Mark
}

// teller is the hub's end of one link's exchange.
type teller struct {
	cloudlet string
	// A cloudlet knows its own callers from linked on. It may have lost the earlier ones with its disk.
	linked uint64
	// begun is set once the cloudlet has said where it stands, and heard is its last answer.
	begun  bool
	heard  call.Callers
	offers []*offer
}

// offer is the writers of one answer, until they have been looked up for the last time.
type offer struct {
	writers []call.Writer
	stretch call.Stretch
	at      time.Time
	looks   int
	told    []call.Caller
}

// news returns the next callers for the cloudlet.
func (t *teller) news(x index, most int) *call.Callers {
	news, first, n := &call.Callers{Through: t.heard.Through}, uint64(0), 0
	for mark, c := range x.callersAfter(anywhere, t.heard.Through) {
		if n++; n == 1 {
			first = mark
		} else if n > min(fewCallers, most) {
			return t.lateNews(x, first, most)
		}
		knownThere := mark >= t.linked && x.get(key(callersTable, hashOf(t.cloudlet), mark)) != nil
		if news.Through = mark; !knownThere {
			news.List = append(news.List, c)
		}
	}
	return news
}

// lateNews leaves out each caller from a mark on whose words the cloudlet has yet to ask about.
func (t *teller) lateNews(x index, first uint64, most int) *call.Callers {
	news, n := &call.Callers{Through: x.lastMark(), LeftOut: timeOfMark(first).Add(-lateAfter)}, 0
	for mark, c := range x.callersAfter(late, first-1) {
		if c.At.Before(t.heard.DoneUntil.Add(call.LeadIn+stampSlack)) && !t.heard.DoneUntil.IsZero() {
			news.List = append(news.List, c)
		} else if c.At.Before(news.LeftOut) {
			news.LeftOut = c.At
		}
		if n++; n == mostLate || len(news.List) == most {
			news.Through = mark
			break
		}
	}
	if oldest := timeOfMark(first).Add(-call.LongestCut); news.LeftOut.Before(oldest) {
		news.LeftOut = oldest
	}
	return news
}

// look adds to a question those of an offer's writers who have called, and of whom it has not told.
func (o *offer) look(x index, question *call.Callers) {
	oldest := timeOfMark(x.lastMark()).Add(-call.LongestCut - call.FollowFor)
	for _, writer := range o.writers {
		for _, c := range x.callsOf(writer, oldest) {
			if !slices.Contains(o.told, c) {
				o.told, question.List = append(o.told, c), append(question.List, c)
			}
		}
	}
	o.looks++
}

// question returns what to ask the cloudlet next, or nil. With atOnce it has only what the last answer calls for.
func (t *teller) question(x index, fleet *Fleet, now time.Time, atOnce bool) *call.Callers {
	if t.linked == 0 {
		t.linked = x.lastMark() + 1
	}
	if atOnce {
		q := &call.Callers{Through: t.heard.Through}
		if t.offers[len(t.offers)-1].look(x, q); len(q.List) == 0 {
			return nil
		}
		return q
	}
	_, callers, writers := fleet.pace(t.cloudlet)
	q := t.news(x, callers)
	switch {
	case len(q.List) == 0 && q.LeftOut.IsZero() && !t.heard.Naming:
		t.heard.Through = q.Through
		return nil
	case !t.begun: // the cloudlet says what it has from earlier links
		return &call.Callers{}
	}
	q.Room = writers
	for ; len(t.offers) > 0 && now.Sub(t.offers[0].at) >= lastLookAfter; t.offers = t.offers[1:] {
		t.offers[0].look(x, q)
		q.Stretch = t.offers[0].stretch
	}
	for _, o := range t.offers {
		if o.looks < 2 {
			o.look(x, q)
		}
	}
	return q
}

// hear takes an answer, and reports whether it has writers.
func (t *teller) hear(answer *call.Callers, now time.Time) bool {
	t.begun, t.heard = true, *answer
	if answer.Stretch != (call.Stretch{}) {
		t.offers = append(t.offers, &offer{writers: answer.Writers, stretch: answer.Stretch, at: now})
	}
	return len(t.offers) > 0 && len(answer.Writers) > 0
}

// channel is what a teller needs of its hub and its link.
type channel struct {
	fleet *Fleet
	now   func() time.Time
	view  func(func(index) error) error
	ask   func(*call.Callers) (*call.Callers, error)
}

// turn asks the next question, if there is one, and those that its answer calls for.
func (t *teller) turn(l channel) error {
	for atOnce, justBegun := false, true; atOnce || justBegun; {
		var question *call.Callers
		now := l.now() // before the index is read, which then has all that was committed by now
		err := l.view(func(x index) error {
			question = t.question(x, l.fleet, now, atOnce)
			return nil
		})
		if err != nil || question == nil {
			return err
		}
		answer, err := l.ask(question)
		if err != nil {
			return err
		}
		justBegun = !t.begun
		atOnce = t.hear(answer, l.now())
	}
	return nil
}

// tell keeps a cloudlet told of the callers who matter to it, until its link or ctx ends. It asks nothing while there are none.
func (c *Collector) tell(ctx context.Context, cloudlet string, link *dispatch.Asker) {
	t, l := &teller{cloudlet: cloudlet}, channel{now: time.Now}
	l.view = func(read func(index) error) error {
		c.awaitRanking(ctx)
		return c.register.viewWhole(ctx, read)
	}
	l.ask = func(question *call.Callers) (*call.Callers, error) { return askCallers(ctx, link, question) }
	for {
		l.fleet = c.Fleet()
		if gap, _, _ := l.fleet.pace(cloudlet); !sleep.For(ctx, gap) || ended(link) {
			return
		}
		if t.turn(l) != nil { // it begins again from what the cloudlet has
			t = &teller{cloudlet: cloudlet, linked: t.linked}
		}
	}
}

func askCallers(ctx context.Context, link *dispatch.Asker, question *call.Callers) (*call.Callers, error) {
	answer, err := link.Ask(ctx, dispatch.Callers, question.Encode())
	if err != nil {
		return nil, err
	}
	return call.DecodeCallers(answer)
}

func ended(link *dispatch.Asker) bool {
	select {
	case <-link.Done():
		return true
	default:
		return false
	}
}
