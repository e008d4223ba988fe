package alarm

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// A doubtful message is no call, but may be a plea. It goes to the hubs with all that its sender writes for call.FollowFor afterwards.
// A fixed share of them travel whole, the likeliest first. Of the rest the hubs get a call.Stub, and ask for the message when somebody reads the list.

const (
	// A stub goes with the next frame, or by itself after one part in stubWaitShare of an epoch.
	stubWaitShare = 10
	// The share is about 400 bytes an epoch, and that of savedEpochs can be saved up.
	wholePerEpoch, savedEpochs = 10, 6
)

// share decides which doubtful messages travel whole. It goes by their own times, so a backlog has the share of all its epochs.
type share struct {
	perEpoch float64
	// spent drains as time passes. senders are some whose messages have travelled.
	spent   float64
	at      time.Time
	senders map[uint64]bool
}

// admits leaves more of the share unspent the less likely a message is, so a busy cloudlet spends it on the likeliest.
// What goes with a message that the hubs have may overdraw it.
func (p *share) admits(got *reading, hubsHaveSenders bool, epoch time.Duration) bool {
	if got.Received.After(p.at) {
		p.spent, p.at = max(p.spent-p.perEpoch*float64(got.Received.Sub(p.at))/float64(epoch), 0), got.Received
	}
	sender, whole := call.SenderKey(got.Report.Reporter), p.perEpoch*savedEpochs
	limit := whole * float64(got.pleaChance()) / call.MostPleaChance
	if hubsHaveSenders || p.senders[sender] {
		limit = 2 * whole
	}
	if p.spent >= limit {
		return false
	}
	if p.spent++; len(p.senders) >= remembered {
		clear(p.senders)
	}
	p.senders[sender] = sender != 0
	return true
}

// doubtful is a session's part in that. The session's lock guards it.
type doubtful struct {
	// stubs wait for a frame, by rising seq, and have done so since stubsSince.
	stubs      []queuedStub
	stubsSince time.Time
	// stubsMayLead means that the next batch may have stubs and no calls: they are due, or a frame goes anyway.
	stubsMayLead bool
	// wanted has the reports that the hub has asked for.
	wanted map[uint64]bool
	// share is only the scan's, and needs no lock. A new link has a new one, since it may read the same reports again.
	share share
}

type queuedStub struct {
	call.Stub
	seq uint64
}

// pleaChance is 0 for a message that is not doubtful.
func (got *reading) pleaChance() uint8 {
	if got.muted || got.Report.Withdraws {
		return 0
	}
	return got.PleaChance
}

// followsDoubt reports whether a message's sender has lately written a doubtful one. It must follow recallSender.
func (h *history) followsDoubt(got *reading) bool {
	at := h.writers[call.SenderKey(got.Report.Reporter)].doubtAt
	return at != 0 && !got.muted && got.Received.Sub(time.Unix(at, 0)) < call.FollowFor
}

// considerDoubt takes a report that is no call and no caller's. It queues the message if that is wanted, and else any stub.
func (a *Alarm) considerDoubt(s *session, r reader, got *reading) error {
	replaced, err := a.replacedBy(r, got)
	if err != nil || replaced.samePlea {
		return err
	}
	s.mu.Lock()
	wanted, isQueued := s.wanted[got.Seq], s.queued.has(got.Seq)
	s.mu.Unlock()
	doubtedElsewhere := !got.muted && a.visitors.wrote(doubtKey(call.SenderKey(got.Report.Reporter)), leadTime(&got.Saved))
	if isQueued || !wanted && got.pleaChance() == 0 && !replaced.doubtful && !doubtedElsewhere && !a.history.followsDoubt(got) {
		return nil
	}
	stub := call.Stub{Origin: got.Report.Origin.ID, Sender: call.SenderKey(got.Report.Reporter), PleaChance: got.pleaChance()}
	if got.Report.NoDanger || got.Report.Withdraws { // Any other correction, such as an address, leaves its message listed.
		stub.Corrects = replaced.key
	}
	// The hubs fetch a correction by its sender, if it has one. A held report cannot be looked up later, and the hubs know an upgraded one by its words.
	wanted = wanted || replaced.doubtful && stub.Sender == 0 && stub.Corrects == 0
	if origin := got.Report.Origin.ID; wanted || a.Near || a.held != nil || origin.Upgraded() || origin.IsZero() {
		return a.queueDoubt(s, r, got, replaced.key, true)
	}
	if !a.dayIsLow() && s.share.admits(got, doubtedElsewhere, r.Rules.Settings.Epoch()) {
		return a.queueDoubt(s, r, got, replaced.key, false)
	}
	s.addStub(got.Seq, stub)
	return nil
}

// queueDoubt queues a message behind every call. What its sender wrote just before it follows, since that may be the address.
// It is never folded, because the hubs await it by its key.
func (a *Alarm) queueDoubt(s *session, r reader, got *reading, corrects uint64, isAwaited bool) (err error) {
	var leadIn []uint64
	if got.pleaChance() > 0 && call.SenderKey(got.Report.Reporter) != 0 {
		leadIn, err = a.leadIn(r, got)
	}
	it := &item{seq: got.Seq, turn: chatTurn, due: time.Now(), word: word{says: saysByItself(got), corrects: corrects, doubtful: true}}
	if a.dayIsLow() {
		it.turn = longRunTurn
	}
	s.mu.Lock()
	isNew := s.queueOnce(got.Seq)
	if isNew {
		s.queue.turns[it.turn] = append(s.queue.turns[it.turn], it)
	}
	if isNew && isAwaited {
		s.expect(atOnce, it.due)
	}
	if isNew && got.Seq > s.told {
		s.queue.await(got.Seq)
	}
	s.mu.Unlock()
	if isNew {
		s.want(leadIn[:min(len(leadIn), mostEarlier)]...)
	}
	return err
}

// want has some reports sent, whatever they say.
func (s *session) want(seqs ...uint64) {
	s.mu.Lock()
	if s.wanted == nil {
		s.wanted = map[uint64]bool{}
	}
	seqs = slices.DeleteFunc(seqs, s.queued.has)
	for _, seq := range seqs {
		s.wanted[seq] = true
	}
	s.mu.Unlock()
	if len(seqs) > 0 {
		s.readAgain(seqs...)
	}
}

// hearWanted looks up the messages that a hub asks for. The hub asks again on the next link for any that have not come.
func (a *Alarm) hearWanted(s *session, origins []report.OriginID) {
	if a.held != nil {
		return
	}
	for _, origin := range origins {
		switch saved, err := a.Log.FindOrigin(origin); {
		case err == nil:
			s.want(saved.Seq)
		case errors.Is(err, store.ErrNotFound):
			s.addStub(0, call.Stub{Origin: origin, Lost: true})
		default:
			a.complaints.Do(func() { slog.Error("cannot read a message that may be a plea", "origin", origin, "error", err) })
		}
	}
}

func (s *session) addStub(seq uint64, stub call.Stub) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.stubs) == 0 {
		s.stubsSince = time.Now()
	}
	s.stubs = slices.Insert(s.stubs, s.firstStubAfter(seq), queuedStub{stub, seq})
	signal(s.found)
}

func (d *doubtful) firstStubAfter(seq uint64) int {
	i, _ := slices.BinarySearchFunc(d.stubs, seq+1, func(s queuedStub, seq uint64) int { return cmp.Compare(s.seq, seq) })
	return i
}

func (d *doubtful) stubsAreDue(now time.Time, epoch time.Duration) bool {
	return len(d.stubs) > 0 && now.Sub(d.stubsSince) >= epoch/stubWaitShare
}

// takeStubs fills the room that the calls have left in a batch, unless that is only for grave ones. It lowers through, so that the cursor passes no stub that still waits.
func (s *session) takeStubs(size *batchSize, least call.Gravity, through uint64) (taken call.Stubs, _ uint64) {
	mayGo := least == call.Ordinary && (size.all > 0 || s.stubsMayLead)
	for ; len(s.stubs) > 0 && mayGo && size.all < size.room; s.stubs = s.stubs[1:] {
		taken, size.all = append(taken, s.stubs[0].Stub), size.all+call.StubBytes
	}
	if i := s.firstStubAfter(s.told); i < len(s.stubs) {
		through = min(through, s.stubs[i].seq-1)
	}
	return taken, through
}
