package rounds

import (
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// How a stand-in gets what it lacks from its cloudlet. One standing fetch brings each new cut. The past is fetched as it is needed.

// fetches is a stand-in's part in that.
type fetches struct {
	// open holds, by ID, those that may still get a supply. standing is the newest standing one, or nil.
	open     map[uint64]*fetch
	standing *fetch
	// supplyBytes is the size of the standing one's last supply at an epoch's own cut.
	supplyBytes int
	// trimmedIn is the newest epoch as of the log's last trim.
	trimmedIn int64
}

type fetch struct {
	*Task
	sent time.Time
	// next is the first cut that it has yet to supply. hasBegun is true once it has supplied one.
	next     cutName
	hasBegun bool
}

// supplyOverhead is about what a supply takes beside its votes.
const supplyOverhead = 100

// brings reports whether the cut that a question waits for will come of a fetch.
func (f *fetch) brings(w *waiting) bool {
	wanted := cutName{w.Epoch, w.At()}
	// A standing fetch by another vocabulary must be replaced: the cloudlet's form and calls go by it too.
	if f.IsLookup() || f.frame != w.frame || f.IsStanding() && f.Words.Version != w.Words.Version {
		return false
	}
	return wanted == f.next || f.IsStanding() && f.next.before(wanted)
}

// take takes in a supply.
func (s *standIn) take(data []byte, now time.Time) error {
	id, err := message.SupplyID(data)
	f := s.open[id]
	if f == nil { // It was for an earlier stand-in, or resumed a fetch that is of no use.
		return err
	}
	if err := s.readBriefings(now); err != nil {
		return err
	}
	supply, err := codec(f.Reader, s.peer.ID, nil, nil).DecodeSupply(data)
	if err != nil {
		return err
	}
	cut := cutName{supply.Epoch, supply.At}
	if !f.IsLookup() && cut != f.next && (!f.IsStanding() || cut.before(f.next)) {
		return errContradiction
	}
	s.hasNews = true
	switch {
	case supply.TooMany:
		s.givesUp = true
	case supply.Refusal != "":
		s.takeRefusal(f, cut, supply.Refusal)
	default:
		err = s.log.take(f, supply)
		s.peer.voteCost.add(supply, len(data))
	}
	if isAhead := f.IsStanding() && !supply.Affirms && supply.Refusal == ""; !isAhead {
		s.follow(f, cut, len(data), now)
	}
	return err
}

func (s *standIn) takeRefusal(f *fetch, cut cutName, reason ranking.Reason) {
	switch {
	case reason == ranking.DataLost && f.Check != nil && !s.log.checks[*f.Check]:
		s.fails = true
	case f.IsLookup(): // The cloudlet will refuse the questions themselves, or find that it can answer them.
		s.givesUp = true
	default:
		s.log.cuts[cutKey{cut, f.frame}] = &affirmed{refusal: reason}
	}
	if reason == ranking.DataLost && f.IsStanding() { // It ends there.
		if delete(s.open, f.ID); s.standing == f {
			s.standing = nil
		}
	}
}

// follow notes that a fetch has had its answer for a cut.
func (s *standIn) follow(f *fetch, cut cutName, size int, now time.Time) {
	if !f.IsStanding() {
		delete(s.open, f.ID)
		return
	}
	due := (&message.Question{Epoch: cut.epoch, Fetch: &message.Fetch{At: cut.at}}).Due(f.Rules.Settings).Add(turnOf(s.peer.ID, cut.at, f.Rules.Settings))
	if !now.Before(due) && (f.ID != 0 || f.hasBegun) && !s.link.inherits {
		const packetBytes, headerBytes = 1200, 60
		p, onLink := s.peer, size+(size/packetBytes+1)*headerBytes
		if p.timeAnswer(&question{due: due, sent: f.sent}, onLink, now); p.trips[1] == 0 { // The next may be the epoch's own cut.
			p.trips[1] = p.trips[0]
		}
	}
	if f.hasBegun && cut.at == tally.Final {
		s.supplyBytes = size
	}
	f.next, f.hasBegun = cut.next(f.Rules.Settings), true
	for id, other := range s.open {
		if other.IsStanding() && id < f.ID {
			delete(s.open, id)
		}
	}
}

// likelyBytes returns a generous guess at what must still cross the link before a question can be answered.
func (s *standIn) likelyBytes(q *question) int {
	const epochShare = 4
	switch window := int(s.link.window) * voteBytes; {
	case s.standing == nil || !s.standing.hasBegun:
		return supplyOverhead + window
	case q.At() != tally.Final:
		return supplyOverhead + window/epochShare
	}
	return max(supplyOverhead, s.supplyBytes) // Any more would be sent ahead.
}

// fetchLacking returns the messages that ask a cloudlet for what its stand-in lacks.
func (c *Coordinator) fetchLacking(s *standIn, now time.Time) (messages []Message) {
	lacks := s.log.lacks
	s.log.lacks.cuts, s.log.lacks.lookups = nil, nil
	awaited := func(is func(*fetch) bool) bool {
		for _, f := range s.open {
			if is(f) && (!f.IsStanding() || f == s.standing) {
				return true
			}
		}
		return false
	}
	looksUp := awaited(func(f *fetch) bool { return f.IsLookup() || f.ID == 0 && !f.hasBegun })
	for _, w := range lacks.cuts {
		if !awaited(func(f *fetch) bool { return f.brings(w) }) {
			messages = append(messages, c.send(s, c.fetchOf(s, w, now), w.by, []*question{w.asked}, now)...)
		}
	}
	for _, l := range lacks.lookups {
		if looksUp || l.isEmpty() && awaited(func(f *fetch) bool { return f.Check != nil && !f.hasBegun }) {
			continue
		}
		f := &message.Fetch{Lookup: &l.Lookup, Most: c.mostHeld(s.peer)}
		if l.wantsBook {
			f.BookThrough = s.log.bookThrough()
		}
		by := c.standIns.rulesOf(l.frame, c.vocabularies.named(l.vocabulary))
		messages = append(messages, c.send(s, &message.Question{Epoch: l.epoch, Fetch: f}, by, l.holdsUp, now)...)
	}
	if isIdle := len(s.open) == 1 && s.standing != nil && s.standing.hasBegun; isIdle && len(s.responder.notes) == 0 && s.trimmedIn < s.log.newest {
		s.log.trim(s.standing)
		s.trimmedIn = s.log.newest
	}
	return messages
}

// fetchOf returns the question that brings the cut which another waits for. It stands if that is the way of the epochs to come.
func (c *Coordinator) fetchOf(s *standIn, w *waiting, now time.Time) *message.Question {
	const mostAhead = 16
	f, was := &message.Fetch{At: w.At(), Most: c.mostHeld(s.peer), BookThrough: s.log.bookThrough()}, s.standing
	q := &message.Question{Epoch: w.Epoch, Urgent: w.Urgent, Fetch: f}
	readsOtherwise := was != nil && w.Epoch >= was.next.epoch && (w.frame != was.frame || w.Words.Version != was.Words.Version)
	if f.Standing = w.Epoch > c.state.Epoch && (was == nil || readsOtherwise || was.next.epoch > w.Epoch+mostAhead); !f.Standing {
		return q
	}
	f.Most = max(c.mostAtOnce(s.peer), min(2*s.link.window, f.Most))
	// The window so far need not wait for the learning cut, when the whole fleet sends.
	if was == nil && w.At() == tally.Early && w.asked.due.Sub(now) > 2*notice && w.Epoch == w.Rules.Settings.EpochOf(now) && s.link.window > 0 {
		q.Epoch, q.Urgent, f.At = w.Epoch-1, false, tally.Final
	}
	return q
}

// send opens a fetch, and gives the questions that it holds up the time that it takes.
func (c *Coordinator) send(s *standIn, q *message.Question, by *sharedRules, holdsUp []*question, now time.Time) []Message {
	link := s.link
	if !link.holds(by.vocabulary) { // The Coordinator asks it again by another.
		s.givesUp = true
		return nil
	}
	placed := &question{Question: *q}
	link.name(placed, by.vocabulary)
	link.lastID++
	placed.ID, placed.Check, placed.Frame = link.lastID, s.check, c.outbox.place(&link.frames, by.frame.digest, by.frame.set, q.Epoch)
	f := &fetch{Task: by.task(&placed.Question, nil), sent: now, next: cutName{q.Epoch, q.At()}}
	f.Fetch.Held, f.Fetch.Received = s.log.replica(f.votesKey()).Held(), link.supplies
	if s.open[f.ID] = f; f.IsStanding() {
		s.standing, s.most = f, f.Fetch.Most
	}
	data, urgent := placed.Encode(), false
	for _, asked := range link.asked {
		if (slices.Contains(holdsUp, asked) || slices.Contains(holdsUp, nil)) && !asked.replaced && !asked.overdue(now) {
			asked.replyBytes = max(asked.replyBytes, supplyOverhead+int(max(link.window, f.lookedUp()))*voteBytes)
			s.peer.setDeadline(asked, len(data), now)
			urgent = urgent || asked.Urgent && asked.due.Sub(now) < urgentWithin
		}
	}
	return []Message{{To: s.peer.ID, Data: data, Urgent: urgent && (s.peer.Budget >= richBudget || !placed.BringsSets()), Common: placed.Common()}}
}

// lookedUp returns how many reports' votes a lookup asks for.
func (f *fetch) lookedUp() uint64 {
	if !f.IsLookup() {
		return 0
	}
	return min(f.Fetch.Lookup.Votes.Len(), f.Fetch.Most)
}

// resumeStanding awaits the supplies of a standing fetch in a Hello, if the hub can read them. It reports whether it can.
func (c *Coordinator) resumeStanding(s *standIn, q *message.Question, now time.Time) bool {
	link, v := s.link, s.link.vocabularies[q.Vocabulary]
	f := c.outbox.frameNamed(link.frames.digests[q.Frame.Slot])
	if f == nil || !v.ready() || !q.Fetch.Standing {
		return false
	}
	s.standing = &fetch{Task: c.standIns.rulesOf(f, v).task(q, nil), sent: now, next: cutName{q.Epoch, q.At()}}
	s.open[q.ID], s.most = s.standing, q.Fetch.Most
	return true
}

// findScopes gives a stand-in the scopes that it lacks, which the hub has itself. It reports whether it must try again.
func (c *Coordinator) findScopes(s *standIn) (again bool) {
	closed := &s.responder.closed
	for _, id := range s.log.lacks.scopes {
		whole, err := c.standIns.findScope(id, c.outbox.findScope)
		if err != nil {
			s.hasNews, s.noScope[id.Digest], again = s.hasNews || !s.noScope[id.Digest], true, true
			continue
		}
		scope := whole.For(s.peer.ID)
		seenBy := c.vocabularies.named(scope.SeenBy)
		if seenBy != nil && !c.vocabularies.prepareLoan(s.link, seenBy) {
			again = true
			continue
		}
		if seenBy != nil && s.link.holds(seenBy) {
			closed.seenBy[id.Digest] = wordsOf(seenBy)
		}
		delete(s.noScope, id.Digest)
		closed.scopes[id.Digest], s.hasNews = scope, true
		// One task's census drops the scope, while another may need it for reports that were carried in later.
		for _, w := range s.waiting {
			w.keepScope(id.Digest, scope)
		}
		for _, n := range s.responder.notes {
			n.task.keepScope(id.Digest, scope)
		}
	}
	return again
}
