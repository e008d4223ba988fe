package rounds

import (
	"maps"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// In a wide region a busy cloudlet is sent only the part of each scheme that its votes touch. It tells the hub each new touch before
// any answer that rests on it (touches.go). If one leads to an event that a question's part lacks, that question is void, and its
// step asks again under a larger part. Any other answer is the one that the whole scheme would give. journal/parts-of-the-catalog.md has the figures.

// parts is the hub's side of that on one link.
type parts struct {
	// areSent is true while questions get parts. haveBegun is true once it has been.
	areSent, haveBegun bool
	// A part also serves the own board of the cloudlet at site, unless isLean is true.
	site   *geo.Point
	isLean bool
	// mostBytes is as in message.Parts.
	mostBytes int
	// touches are the cloudlet's, after so many messages.
	touches entries.Set
	heard   uint64
	// recent are the last few that still cover those, the newest last.
	recent []cutPart
	// held has the entries of each slot that was last given a part. It outlasts the link.
	held *[message.Slots]heldSet
	// bytes is what touches and parts have taken since the last ranking, and in each of the two epochs before.
	bytes [3]uint64
	// areTooDear is true once the cloudlet's touches have been more than mostBytes.
	areTooDear bool
}

type cutPart struct {
	of entries.Digest
	*tally.Part
}

// partsHeader returns the Parts of a link's next question.
func (s *session) partsHeader() *message.Parts {
	switch ps := &s.parts; {
	case !ps.haveBegun || s.standIn != nil:
		return nil
	case ps.areSent:
		return &message.Parts{Heard: ps.heard, MostBytes: ps.mostBytes}
	default:
		return &message.Parts{Heard: ps.heard}
	}
}

// of returns the cloudlet's part of a scheme.
func (ps *parts) of(whole *tally.Scheme) *tally.Part {
	if i := slices.IndexFunc(ps.recent, func(c cutPart) bool { return c.of == whole.Digest }); i >= 0 {
		return ps.recent[i].Part
	}
	var around []int
	if !ps.isLean {
		around = whole.Around(ps.site)
	}
	part := whole.Part(ps.touches, around)
	ps.recent = append(ps.recent[max(len(ps.recent)-message.Slots+1, 0):], cutPart{whole.Digest, part})
	return part
}

// placePart is placeSets for the scheme of a question that gets a part of it.
func (o *outbox) placePart(link *session, q *question, by *sharedRules) {
	ps := &link.parts
	q.part, q.by = ps.of(q.under), by
	bring := func() message.Placed { return o.bringPart(link, q.part) }
	switch {
	case q.Track == 0:
		q.Scheme = link.schemes.place(q.part.Digest, q.Epoch, bring)
		ps.held[q.Scheme.Slot] = heldSet{q.part.Entries, q.part.Digest}
	case link.tracks[q.Track-1] != q.part.Digest:
		q.Scheme, link.tracks[q.Track-1] = bring(), q.part.Digest
	}
}

// bringPart is shortest for a part. No other cloudlet needs its update, so it stays out of the outbox's caches.
func (o *outbox) bringPart(link *session, part *tally.Part) (placed message.Placed) {
	var base entries.Set
	for slot, digest := range link.schemes.digests {
		set, _ := o.sets.Peek(digest)
		if held := link.parts.held[slot]; held.digest == digest {
			set = held.set
		}
		if set != nil && (base == nil || entries.Added(set, part.Entries) < entries.Added(base, part.Entries)) {
			base, placed.From = set, slot
		}
	}
	placed.Update = message.NewUpdate(base, part.Entries)
	link.parts.bytes[0] += uint64(placed.Update.Size())
	return placed
}

// schemeAsSent returns a scheme that goes with a question, or the cloudlet's part of it if the question has parts.
func (q *question) schemeAsSent(link *session, set entries.Set, digest entries.Digest) (entries.Set, entries.Digest) {
	if q.part == nil {
		return set, digest
	}
	part := q.part
	if digest != q.under.Digest {
		whole, err := q.by.opened.schemes.Parse(set)
		if err != nil { // So will the cloudlet.
			return set, digest
		}
		part = link.parts.of(whole)
	}
	return part.Entries, part.Digest
}

// sentForm returns the question as its cloudlet has it, with the indexes that its part gives the events.
func (q *question) sentForm() *message.Question {
	if q.part == nil || q.Sums == nil {
		return &q.Question
	}
	sent, request := q.Question, *q.Sums
	sent.Sums, request.Events = &request, nil
	for own, index := range q.part.Events {
		if _, asked := slices.BinarySearch(q.Sums.Events, index); asked {
			request.Events = append(request.Events, own)
		}
	}
	return &sent
}

// toWhole turns the answer to the question's sentForm into the answer to the question.
func (q *question) toWhole(answer *message.Answer) error {
	reply := answer.Sums
	if q.part == nil || reply == nil {
		return nil
	}
	if !q.WantsMoves() { // It pulls only events that the part lacks.
		answer.Moved = nil
	}
	for i, e := range reply.Events {
		if e.Index >= len(q.part.Events) {
			return errContradiction
		}
		reply.Events[i].Index = q.part.Events[e.Index]
	}
	return nil
}

// takeTouches takes a message of which IsTouches is true.
func (p *peer) takeTouches(data []byte, now time.Time) error {
	m, err := message.DecodeTouches(data)
	if err != nil {
		return err
	}
	link, ps := p.link, &p.link.parts
	before := ps.touches
	if ps.heard++; m.Update == nil {
		ps.touches, ps.areSent, ps.areTooDear = nil, false, true
	} else if ps.touches, err = m.Update.Apply(before); err != nil {
		return err
	}
	ps.bytes[0] += uint64(len(data) - len(m.Then))
	added := slices.DeleteFunc(slices.Clone(ps.touches), func(touch string) bool { _, had := slices.BinarySearch(before, touch); return had })
	ps.recent = slices.DeleteFunc(ps.recent, func(c cutPart) bool { return !c.Covers(added) })
	if s := link.standIn; s != nil && m.Rewinds { // It has turned quiet since. Its stand-in has had no supply yet, and so has taken no note.
		s.responder.notes = nil
		clear(s.responder.tasks)
	}
	for _, q := range link.asked {
		if m.Rewinds || m.Declines != 0 && q.ID == m.Declines || q.part != nil && q.Matches() && !q.isVoid && !q.part.Covers(added) {
			q.isVoid, q.replaced, q.lagsAt, q.deadline = true, true, time.Time{}, time.Time{}
		}
	}
	link.asked = slices.DeleteFunc(link.asked, func(q *question) bool { return m.Rewinds || m.Declines != 0 && q.ID == m.Declines })
	if m.Rewinds {
		link.noted, link.claimed = tally.Stamp{}, m.Book
		maps.DeleteFunc(link.lacks, func(_ entries.Digest, lacks bool) bool { return !lacks })
	}
	if m.Then == nil {
		return nil
	}
	return p.receiveFromLink(m.Then, now)
}

// passOver takes from the answer to a void question only what later answers on the link may build on.
func (s *session) passOver(q *question, answer *message.Answer) {
	if answer.Sample != nil {
		s.received.follow(&q.Question, q.into.cuts)
		s.received.add(answer.Sample.New)
	} else if answer.Sums.Summary != nil && !q.under.Filtered() {
		s.summary, s.summaryID = answer.Sums.Summary, q.ID
	}
}
