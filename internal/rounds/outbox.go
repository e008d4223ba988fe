package rounds

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

const (
	// Messages this near to the epoch's end are worth sending with redundancy.
	// Evidence and updates are so only on links with at least this budget.
	urgentWithin = 3500 * time.Millisecond
	richBudget   = 30_000
	// keptSets is how many frames and schemes the hub can send a difference from.
	keptSets      = 256
	manyQuestions = 100
)

// Message is for the hub to send to a cloudlet.
type Message struct {
	To     string
	Data   []byte
	Urgent bool
	// Common is the part of Data, if any, that other cloudlets are likely to be sent too.
	Common []byte
	// Refusal, if set, takes the place of Data. It is as an error from Receive: the link must be closed.
	Refusal error
}

// outbox turns questions into messages, bringing each cloudlet's frame and
// scheme up to date on the way.
type outbox struct {
	vocabularies *vocabularies
	standIns     *standIns
	queue        []posted
	findScope    func(catalog.ScopeID) (*step.Scope, error)
	withNotes    func(*peer, *question)
	isCommitted  func(*tally.Scheme) bool
	brief        func(*peer, *question, time.Time)
	partsInHaste func(*peer, *question, time.Time)

	frames  *simplelru.LRU[*rules.Rules, *frame]
	sets    *simplelru.LRU[entries.Digest, entries.Set]
	changes *simplelru.LRU[[2]entries.Digest, *change]
	// founding holds the frames of the first rules. A cloudlet may be switched on with one at any time.
	founding map[entries.Digest]entries.Set
}

// change leads from one set to another. Its update is made only if it is sent.
type change struct {
	added  int
	update func() *message.Update
}

// frame is the part of the rules that travels with questions.
type frame struct {
	heldSet
	senders senders
}

type posted struct {
	peer     *peer
	link     *session
	question *question
	urgent   bool
}

// newOutbox is given the versions of the rules that cloudlets may hold.
func newOutbox(known []*rules.Rules) *outbox {
	const keptFrames = 16
	o := &outbox{withNotes: func(*peer, *question) {}, isCommitted: func(*tally.Scheme) bool { return true }, brief: func(*peer, *question, time.Time) {}}
	o.partsInHaste = o.brief
	// These fail only for a size below one.
	o.frames, _ = simplelru.NewLRU[*rules.Rules, *frame](keptFrames, nil)
	o.sets, _ = simplelru.NewLRU[entries.Digest, entries.Set](keptSets, nil)
	o.changes, _ = simplelru.NewLRU[[2]entries.Digest, *change](keptSets, nil)
	o.founding = map[entries.Digest]entries.Set{}
	for _, held := range []heldSet{o.frameOf(known[0]).heldSet, setUpFrame(known[0])} {
		o.founding[held.digest] = held.set
	}
	for _, r := range known[max(len(known)-keptFrames, 1):] {
		o.frameOf(r)
	}
	return o
}

func (o *outbox) frameOf(r *rules.Rules) *frame {
	f, ok := o.frames.Get(r)
	if !ok {
		set := r.Frame()
		f = &frame{heldSet{set, set.Digest()}, sendersOf(r)}
		o.frames.Add(r, f)
		o.sets.Add(f.digest, f.set)
		if r.Districts != nil {
			setUp := setUpFrame(r)
			o.sets.Add(setUp.digest, setUp.set)
		}
	}
	return f
}

// setUpFrame returns the frame of a cloudlet that was set up with some rules. It was given no districts, so its lead may be another.
func setUpFrame(r *rules.Rules) heldSet {
	set := r.WithoutDistricts().Frame()
	return heldSet{set, set.Digest()}
}

// setNamed returns the frame or the scheme with a digest.
func (o *outbox) setNamed(digest entries.Digest) (set entries.Set, known bool) {
	if set, known = o.sets.Get(digest); !known {
		set, known = o.founding[digest]
	}
	return set, known
}

// frameNamed returns the frame with a digest, or nil.
func (o *outbox) frameNamed(digest entries.Digest) *frame {
	for _, f := range o.frames.Values() {
		if f.digest == digest {
			return f
		}
	}
	return nil
}

// shelf mirrors the slots in which a cloudlet keeps its frames, or its schemes.
type shelf struct {
	digests [message.Slots]entries.Digest
	// usedFor is the highest epoch that each has served.
	usedFor [message.Slots]int64
}

// place finds a set on a shelf, or puts it there by the shortest update.
func (o *outbox) place(s *shelf, digest entries.Digest, set entries.Set, epoch int64) message.Placed {
	o.sets.Add(digest, set)
	return s.place(digest, epoch, func() message.Placed { return o.shortest(s, digest, set) })
}

// place finds a set, or has bring fetch it. It takes the place of the set of the oldest epoch, so work on the backlog never displaces the newest.
func (s *shelf) place(digest entries.Digest, epoch int64, bring func() message.Placed) (placed message.Placed) {
	if placed.Slot = slices.Index(s.digests[:], digest); placed.Slot >= 0 {
		s.usedFor[placed.Slot] = max(s.usedFor[placed.Slot], epoch)
		return placed
	}
	placed = bring()
	if placed.Slot = slices.Index(s.digests[:], 0); placed.Slot < 0 {
		s.usedFor[placed.From] = max(s.usedFor[placed.From], 1) // on a new link, keep one that the ledger knows
		placed.Slot = slices.Index(s.usedFor[:], slices.Min(s.usedFor[:]))
	}
	s.digests[placed.Slot], s.usedFor[placed.Slot] = digest, epoch
	return placed
}

// shortest returns the shortest update to a set from any on a shelf.
func (o *outbox) shortest(s *shelf, digest entries.Digest, set entries.Set) message.Placed {
	least, from := o.leastChange(s, digest, set)
	return message.Placed{From: from, Update: least.update()}
}

// leastChange returns the change that adds the least, and the slot that it starts from.
func (o *outbox) leastChange(s *shelf, digest entries.Digest, set entries.Set) (least *change, fromSlot int) {
	for slot, held := range s.digests {
		if from, known := o.setNamed(held); known {
			if c := o.change(held, from, digest, set); least == nil || c.added < least.added {
				least, fromSlot = c, slot
			}
		}
	}
	if least == nil {
		least = o.change(0, nil, digest, set)
	}
	return least, fromSlot
}

func (o *outbox) change(held entries.Digest, from entries.Set, wanted entries.Digest, to entries.Set) *change {
	key := [2]entries.Digest{held, wanted}
	c, ok := o.changes.Get(key)
	if !ok {
		c = &change{entries.Added(from, to), sync.OnceValue(func() *message.Update { return message.NewUpdate(from, to) })}
		o.changes.Add(key, c)
	}
	return c
}

// placeSets has a question name its vocabulary, frame and scheme, and bring those that the cloudlet lacks.
func (o *outbox) placeSets(link *session, q *question, f *frame, v *vocabulary) {
	if link.standIn != nil {
		link.standIn.name(q, o.standIns.rulesOf(f, v))
		return
	}
	link.name(q, v)
	q.Frame = o.place(&link.frames, f.digest, f.set, q.Epoch)
	switch {
	case q.under == nil:
	case link.parts.areSent:
		o.placePart(link, q, o.standIns.rulesOf(f, v))
	case q.Track == 0:
		q.Scheme = o.place(&link.schemes, q.under.Digest, q.under.Entries, q.Epoch)
	case link.tracks[q.Track-1] != q.under.Digest:
		q.Scheme, link.tracks[q.Track-1] = o.bring(link, q.under), q.under.Digest
	}
}

// post queues a question, whose answer the given knowledge will take. The link must
// hold that knowledge's vocabulary.
func (o *outbox) post(p *peer, into *knowledge, q *question, now time.Time) {
	q.Epoch, q.into, q.WantEarlier = into.epoch, into, !into.hasEarlier
	link, settings := p.link, into.reader.Rules.Timing()
	if link.lastID++; !link.checked && p.mark.Cut > 0 {
		q.Check = &message.Check{Cut: p.mark.Cut, Hash: p.mark.Hash}
	}
	o.partsInHaste(p, q, now)
	link.checked, q.Parts = true, link.partsHeader()
	q.ID, q.Tentative = link.lastID, q.under != nil && q.Track == 0 && !o.isCommitted(q.under)
	o.withNotes(p, q)
	o.placeSets(link, q, into.frame, into.vocabulary)
	if q.Counts() {
		o.withScopes(p, q)
	}
	if q.Sample != nil {
		q.Pool = link.poolFor(reading{into.vocabulary.version, into.frame.senders})
	} else if q.Sums.Push != nil && link.summary != nil && !q.under.Filtered() {
		q.Since, q.before = q.ID-link.summaryID, link.summary
	}

	end := settings.End(q.Epoch)
	q.due = q.Due(settings)
	rich := p.Budget >= richBudget
	q.Urgent = !q.bulk && (rich || q.Sums != nil) && (end.Sub(now) < urgentWithin || end.Sub(q.due) < urgentWithin)
	if link.standIn != nil {
		q.due = q.due.Add(turnOf(p.ID, q.At(), settings))
	}
	if pending := p.asking(q.Epoch, q.Topic()); pending != nil {
		pending.replaced, pending.lagsAt, pending.deadline = true, time.Time{}, time.Time{}
	}
	link.asked = append(link.asked, q)
	short := !q.BringsSets() && q.Loan == nil && len(q.Scopes.Scopes) == 0
	o.queue = append(o.queue, posted{p, link, q, !q.bulk && (rich || short) && end.Sub(now) < urgentWithin})
}

// flush encodes the queued questions, and starts their deadlines.
func (o *outbox) flush(now time.Time) (messages []Message) {
	// A large fleet's questions take a second to leave the hub, so those with the longest way go first.
	if len(o.queue) > manyQuestions {
		slices.SortStableFunc(o.queue, func(a, b posted) int { return cmp.Compare(b.peer.roundTrip(), a.peer.roundTrip()) })
	}
	for _, m := range o.queue {
		if m.peer.link != m.link {
			continue
		}
		if m.link.inherits {
			m.question.queued = max(m.question.queued, relinkTime)
		}
		if s := m.link.standIn; s != nil {
			if m.question.replyBytes = s.likelyBytes(m.question); !m.question.replaced {
				m.peer.setDeadline(m.question, 0, now)
			}
			s.ask(m.question)
			o.standIns.markDue(s)
			continue
		}
		data := m.question.sentForm().Encode()
		if !m.question.replaced {
			o.brief(m.peer, m.question, now)
			m.peer.setDeadline(m.question, len(data), now)
		}
		messages = append(messages, Message{To: m.peer.ID, Data: data, Urgent: m.urgent, Common: m.question.Common()})
	}
	o.queue = nil
	return messages
}
