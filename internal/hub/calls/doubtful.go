package calls

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// Of a busy cloudlet's less likely doubtful messages, the hubs first get only a stub, which waits in the index. A reader of the list commits an entry that
// makes the likeliest stubs wanted. The leader asks their cloudlets for those, and each comes as a message, which ends its stub.
//
// One message of a sender's may need the others, such as an address. So once a sender's message is wanted, or their call has
// come, their next sendersCredit stubs are wanted too.

const (
	sendersCredit = 16
	// One note asks for at most mostAsked messages.
	mostAsked = 200
	// For comingFor after a message is wanted, no other is fetched in its place.
	comingFor = time.Minute
)

type stubState uint8

const (
	// stubEnded is that of a message that has come, or was replaced before anybody wanted it.
	stubEnded stubState = iota
	stubWaiting
	stubWanted
)

// stub is a call.Stub as the index keeps it, under its message's key.
type stub struct {
	State    stubState
	Origin   report.OriginID
	Producer string
	// Sender is the message's own key if it names no device. In a stub that has ended before it came, it is that of the correction, and else 0.
	// Number counts the stubs up to it, and Want the wanted ones.
	Sender, Number, Want uint64
	PleaChance           uint8
	// WantedAt is a Unix millisecond.
	WantedAt uint64
}

func (st *stub) code(c coder) {
	if numbers(c, &st.State); st.State == stubEnded {
		numbers(c, &st.Sender)
		return
	}
	if c.r != nil {
		st.Origin = report.ReadOriginID(c.r)
	} else {
		st.Origin.Write(c.w)
	}
	texts(c, &st.Producer)
	numbers(c, &st.Sender, &st.Number, &st.Want, &st.WantedAt)
	numbers(c, &st.PleaChance)
}

// listKey sorts the likeliest first, and then the oldest.
func (st *stub) listKey() []byte {
	return key(likeliestTable, uint64(call.MostPleaChance-st.PleaChance), st.Number)
}

// doubts is the stubs' part of the head.
type doubts struct {
	// Stubs and Wants count all that there have been, and Changes the changes of any cloudlet's count.
	Stubs, Wants, Changes uint64
}

func (x index) stub(messageKey uint64) (st stub, known bool) {
	return st, x.load(key(stubsTable, messageKey), st.code)
}

// stub is the index's, and spares most looks for one that is absent.
func (s *sorter) stub(messageKey uint64) (st stub, known bool) {
	if s.memo.stubs.lacks(messageKey) {
		return st, false
	}
	return s.index.stub(messageKey)
}

// setStub replaces what the index has of a stub.
func (s *sorter) setStub(messageKey uint64, was, next stub) {
	s.listStub(&was, -1)
	s.listStub(&next, 1)
	s.store(key(stubsTable, messageKey), next.code)
	s.memo.stubs.note(messageKey)
}

// listStub puts a stub in the tables of its state if by is 1, and takes it out if by is -1.
func (s *sorter) listStub(st *stub, by int) {
	set := func(x index, k []byte) {
		if by > 0 {
			x.store(k, st.code)
		} else {
			x.put(k, nil)
		}
	}
	switch st.State {
	case stubEnded:
		return
	case stubWanted:
		set(s.unread(), key(wantedTable, hashOf(st.Producer), st.Want))
	case stubWaiting:
		if set(s.index, key(sendersStubsTable, st.Sender, st.Number)); st.PleaChance > 0 {
			set(s.unread(), st.listKey())
		}
	}
	if st.PleaChance > 0 {
		s.unfetched[st.Producer] += by
		s.head.Doubts.Changes++
	}
}

// takeDoubts follows the rest of an entry.
func (s *sorter) takeDoubts(e *call.Entry) {
	s.unfetched = map[string]int{}
	for i := range e.Deliveries {
		d := &e.Deliveries[i]
		for _, sent := range d.Stubs {
			s.addStub(d.Producer, sent)
		}
		for i := range d.Calls {
			s.noteArrival(&d.Calls[i])
		}
	}
	for _, messageKey := range e.Wanted {
		s.wantWithSender(messageKey)
	}
	// Somebody has decided on these at a node that was cut off.
	for _, q := range e.Quotes {
		s.wantWithSender(q.Key)
	}
	if e.Decision != nil && e.Decision.Head != nil {
		s.wantWithSender(e.Decision.Head.Key)
	}
	s.addUnfetched()
}

func (s *sorter) addUnfetched() {
	for producer, by := range s.unfetched {
		k, n := append(key(unfetchedTable), producer...), 0
		s.load(k, func(c coder) { numbers(c, &n) })
		n += by
		s.unread().store(k, func(c coder) { numbers(c, &n) })
	}
}

// addStub may get a stub again, and from a carrier too. The cloudlet that has sent it last is asked for the message.
func (s *sorter) addStub(producer string, sent call.Stub) {
	messageKey := call.KeyOf(sent.Origin)
	was, known := s.stub(messageKey)
	sender := cmp.Or(sent.Sender, messageKey)
	isEnded := known && was.State == stubEnded && cmp.Or(was.Sender, sender) == sender
	var hasCome, isQuoted, isAwaited bool
	if !s.absent[messageKey] || s.messages[messageKey] != nil {
		m := s.message(messageKey)
		hasCome, isQuoted, isAwaited = m.hasCome(), m.Quoted, m.hasCome() || m.Awaited
	}
	switch {
	case sent.Lost && was.Producer == producer:
		s.listStub(&was, -1)
		s.put(key(stubsTable, messageKey), nil)
		return
	case sent.Lost, isEnded, known && was.Producer == producer, hasCome && !isQuoted:
		return
	}
	s.head.Doubts.Stubs++
	next := stub{State: stubWaiting, Origin: sent.Origin, Producer: producer, Sender: sender, Number: s.head.Doubts.Stubs, PleaChance: sent.PleaChance}
	s.setStub(messageKey, was, next)
	isAwaited = isAwaited || was.State == stubWanted
	if correctsKnown := sent.Corrects != 0 && !s.replaceStub(sent.Corrects, sent.Sender); isAwaited || correctsKnown || sent.Sender != 0 && s.spendCredit(sent.Sender) {
		s.want(messageKey)
	}
}

// replaceStub ends the stub of a message that its own sender has answered or taken back, also if the stub is yet to come. It returns false
// if the hubs have that message or want it, so that they need the correction too.
func (s *sorter) replaceStub(messageKey, sender uint64) bool {
	was, known := s.stub(messageKey)
	switch sender = cmp.Or(sender, messageKey); {
	case was.State == stubWanted || s.message(messageKey).hasCome():
		return false
	case was.State == stubWaiting && was.Sender == sender:
		s.setStub(messageKey, was, stub{})
	case !known || was.State == stubEnded && was.Sender != 0:
		s.setStub(messageKey, was, stub{Sender: sender})
	}
	return true
}

// noteArrival ends a message's stub. Any message but a doubtful one makes its sender's stubs wanted.
func (s *sorter) noteArrival(c *call.Call) {
	end := func(messageKey uint64) {
		if was, _ := s.stub(messageKey); was.State != stubEnded {
			s.setStub(messageKey, was, stub{})
		}
	}
	was, hadStub := s.stub(c.Key)
	mayBeAnswered := hadStub && was.State == stubEnded // It has been read again, and its answer may be only a stub.
	end(c.Key)
	for _, origin := range c.Witnesses() {
		end(call.KeyOf(origin))
	}
	if leavesItStanding := c.Says == call.Danger || c.Says == call.FollowUp && !c.DeniesDanger; c.Corrects != 0 && leavesItStanding {
		s.wantWithSender(c.Corrects)
	} else if c.Corrects != 0 {
		s.replaceStub(c.Corrects, call.SenderKey(c.Reporter))
	}
	if sender := call.SenderKey(c.Reporter); sender != 0 && (c.Kind != call.DoubtfulKind || mayBeAnswered) {
		if s.thread(sender).known.HasStubs {
			s.wantSender(sender)
		}
	}
}

// spendCredit reports whether a sender's next stub is wanted.
func (s *sorter) spendCredit(sender uint64) bool {
	known := s.known(sender)
	if hasWritten := !known.HasStubs && len(s.thread(sender).Keys) > 0; hasWritten {
		known.Credit = sendersCredit
	}
	hasCredit := known.Credit > 0
	known.HasStubs, known.Credit = true, max(known.Credit-1, 0)
	return hasCredit
}

// want has a waiting stub's cloudlet asked for the message.
func (s *sorter) want(messageKey uint64) {
	if was, _ := s.stub(messageKey); was.State == stubWaiting {
		s.head.Doubts.Wants++
		s.log(wantsTable, s.head.Doubts.Wants, func(c coder) { texts(c, &was.Producer) })
		next := was
		next.State, next.Want, next.WantedAt = stubWanted, s.head.Doubts.Wants, s.head.Mark
		s.setStub(messageKey, was, next)
	}
}

func (s *sorter) wantWithSender(messageKey uint64) {
	if st, _ := s.stub(messageKey); st.State == stubWaiting {
		if s.want(messageKey); st.Sender != messageKey {
			s.wantSender(st.Sender)
		}
	}
}

// wantSender renews a sender's credit, and spends it on their newest stubs.
func (s *sorter) wantSender(sender uint64) {
	var newest []uint64
	for stored := range s.scan(key(sendersStubsTable, sender), nil, true) {
		var st stub
		decode(stored.Value(), st.code)
		if newest = append(newest, call.KeyOf(st.Origin)); len(newest) == sendersCredit {
			break
		}
	}
	for _, messageKey := range slices.Backward(newest) {
		s.want(messageKey)
	}
	known := s.known(sender)
	known.HasStubs, known.Credit = true, sendersCredit-len(newest)
}

// askForWanted adds to each teller's news the messages that its cloudlet has not been asked for on its stream.
func (f *follower) askForWanted(x index) {
	for n, cloudlet := range x.logAfter(wantsTable, f.wants) {
		f.wants, f.unasked[wire.NewReader(cloudlet).Text()] = n, true
	}
	for cloudlet := range f.unasked {
		t := f.tellers[cloudlet]
		if t == nil || t.addWanted(x) {
			delete(f.unasked, cloudlet)
		}
		if t != nil && len(t.news.Wanted) > 0 {
			f.due[t] = true
		}
	}
}

// addWanted reports whether one note can ask for them all.
func (t *teller) addWanted(x index) (all bool) {
	cloudlet := hashOf(t.cloudlet)
	for stored := range x.scan(key(wantedTable, cloudlet), key(wantedTable, cloudlet, t.asked+1), false) {
		var st stub
		decode(stored.Value(), st.code)
		if t.news.Wanted, t.asked = append(t.news.Wanted, st.Origin), st.Want; len(t.news.Wanted) == mostAsked {
			return false
		}
	}
	return true
}

// Unfetched counts the doubtful messages whose texts are still at each cloudlet. It is never changed.
type Unfetched struct {
	At      map[string]int
	changes uint64
}

// Unfetched returns the same pointer until a count changes.
func (r *Register) Unfetched() *Unfetched {
	shown := r.shown()
	at, _ := shown.position()
	if last := shown.unfetched.Load(); last != nil && last.changes == at.Doubts.Changes {
		return last
	}
	now := &Unfetched{At: map[string]int{}}
	err := r.viewOnce(func(x index) error {
		x.getJSON(key(headTable), &at)
		for stored := range x.scan(key(unfetchedTable), nil, false) {
			var n int
			if decode(stored.Value(), func(c coder) { numbers(c, &n) }); n > 0 {
				now.At[string(stored.Key()[1:])] = n
			}
		}
		return nil
	})
	if now.changes = at.Doubts.Changes; err == nil { // Otherwise the Counts are Partial.
		shown.unfetched.Store(now)
	}
	return now
}

// FetchDoubtful gets the texts that belong on a page of doubtful messages, from the cloudlets that can be reached.
// It returns once they have come, or ctx has ended. Those that come later show as changes of the list.
func (r *Register) FetchDoubtful(ctx context.Context, q Query, isReachable func(producer string) bool) error {
	for {
		var coming, wanted []uint64
		err := r.view(func(x index) (err error) { coming, wanted, err = x.lackedBy(q, isReachable); return err })
		if err != nil || len(coming)+len(wanted) == 0 {
			return err
		}
		if haveCome, err := r.fetchTexts(ctx, coming, wanted, q.Now); !haveCome {
			return err
		}
	}
}

// FetchAllDoubtful is FetchDoubtful for all pages, but not for the messages that are counted meanwhile.
func (r *Register) FetchAllDoubtful(ctx context.Context, q Query, isReachable func(producer string) bool) error {
	const mostAtOnce = 1000
	var coming, waiting []uint64
	err := r.view(func(x index) error { coming, waiting = x.lackedStubs(q, isReachable, 0, math.MaxInt); return nil })
	for haveCome := true; err == nil && haveCome && len(coming)+len(waiting) > 0; {
		wanted := waiting[:min(len(waiting), mostAtOnce)]
		haveCome, err = r.fetchTexts(ctx, coming, wanted, q.Now)
		coming, waiting = nil, waiting[len(wanted):]
	}
	return err
}

// fetchTexts asks for the wanted messages, and waits for them and for the coming ones.
func (r *Register) fetchTexts(ctx context.Context, coming, wanted []uint64, now time.Time) (haveCome bool, _ error) {
	if len(wanted) > 0 {
		if _, err := r.journal.AddCalls(&call.Entry{At: now.UTC(), Wanted: wanted}); err != nil {
			return false, err
		}
	}
	for all := slices.Concat(coming, wanted); !r.haveCome(all); {
		if !sleep.For(ctx, 20*time.Millisecond) {
			return false, nil
		}
	}
	return true, nil
}

// lackedBy returns the keys of the likeliest stubs that would come before the row that follows a page: those that are on
// their way, and those that wait. Of two equally likely messages, the one that is fetched later is listed later.
func (x index) lackedBy(q Query, isReachable func(producer string) bool) (coming, waiting []uint64, _ error) {
	q.Limit++
	rows, _, err := x.page(&q)
	if err != nil {
		return nil, nil, err
	}
	least, most := uint8(0), q.Limit-len(rows)
	if len(rows) == q.Limit {
		least, most = rows[len(rows)-1].PleaChance, q.Limit
	}
	coming, waiting = x.lackedStubs(q, isReachable, least, most)
	return coming, waiting, nil
}

// lackedStubs returns the likeliest of those whose chance is above least.
func (x index) lackedStubs(q Query, isReachable func(producer string) bool, least uint8, most int) (coming, waiting []uint64) {
	where := Query{Box: q.Box, Site: q.Site, Districts: q.Districts, Rules: q.Rules}
	belongs := func(st *stub) bool {
		return st.PleaChance > least && where.keeps(&listing{Producer: st.Producer}) && isReachable(st.Producer)
	}
	for st := range x.stubsIn(wantedTable) {
		if len(coming) < most && q.Now.Sub(timeOfMark(st.WantedAt)) < comingFor && belongs(st) {
			coming = append(coming, call.KeyOf(st.Origin))
		}
	}
	for st := range x.stubsIn(likeliestTable) {
		if st.PleaChance <= least || len(coming)+len(waiting) == most {
			break
		} else if belongs(st) {
			waiting = append(waiting, call.KeyOf(st.Origin))
		}
	}
	return coming, waiting
}

// stubsIn goes through the first mostScanned stubs of a table.
func (x index) stubsIn(table byte) iter.Seq[*stub] {
	return func(yield func(*stub) bool) {
		st, work := &stub{}, 0
		for stored := range x.scan(key(table), nil, false) {
			decode(stored.Value(), st.code)
			if work++; work > mostScanned || !yield(st) {
				return
			}
		}
	}
}

func (r *Register) haveCome(messageKeys []uint64) (all bool) {
	err := r.viewOnce(func(x index) error {
		all = !slices.ContainsFunc(messageKeys, func(k uint64) bool { st, _ := x.stub(k); return st.State != stubEnded })
		return nil
	})
	return all && err == nil
}
