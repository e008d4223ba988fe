package rounds

import (
	"fmt"
	"slices"
	"time"

	"crest/internal/base/contain"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// A leader briefs its successor on each push that it asks for before a cut, and passes on the drafts. The cloudlet sends the
// successor a copy of its answer. If the leader dies, the successor so has the push when it is elected, and needs no link for it.
// A push under a part comes with the touches that are newer than its question, so the successor can tell whether the part had all that it needed.
// Whatever is missing, or does not fit together, is dropped, and the cloudlet resumes its push on its new link (resume.go).

const (
	// pushKey names the briefing with a message.Brief. Those with drafts are a message.Copy each.
	pushKey = "push"
	// A push is copied if it is answered within copyWithin of its cut.
	copyWithin = 2 * time.Second
	// relinkTime is how much longer a question may take while its cloudlet's link is still to come.
	relinkTime = 2500 * time.Millisecond
)

func draftKey(before int) string { return fmt.Sprint("draft ", before) }

// isCopied reports whether a question is one whose answer a successor could use.
func isCopied(q *message.Question) bool {
	if q.Fetch != nil {
		return q.Fetch.Standing && q.At() == tally.Final
	}
	return q.Sums != nil && q.Sums.Push != nil && q.ID > 0 && q.Track == 0 && !q.Tentative && q.Loan == nil
}

// Copy returns what to send the successor, given a message that answers a task and how long ago the task was due, or nil for nothing.
// It includes the drafts that left too late for the leader to pass on.
func (r *Responder) Copy(t *Task, answer []byte, late time.Duration) []byte {
	if !isCopied(t.Question) || late > copyWithin {
		return nil
	}
	if t.WantsTouches() {
		if answer = r.touches.sinceAsked(t, answer); answer == nil {
			return nil
		}
	}
	return message.Copy{Link: r.link, Drafts: t.drafts.early, Messages: append(slices.Clone(t.drafts.late), answer)}.Encode()
}

// brief tells the successor of a question that is about to leave.
func (c *Coordinator) brief(p *peer, q *question, now time.Time) {
	link := p.link
	if c.config.Brief == nil || !isCopied(&q.Question) || !now.Before(q.due) || !link.answered || link.standIn != nil || p.lost {
		return
	}
	hello := link.presentHello()
	hello.CanBeQuiet = false
	hello.Resumed = &message.Question{
		ID: q.ID, Epoch: q.Epoch, WantEarlier: q.WantEarlier, Check: &message.Check{Cut: p.mark.Cut, Hash: p.mark.Hash}, Vocabulary: q.Vocabulary,
		Frame: message.Placed{Slot: q.Frame.Slot}, Scheme: message.Placed{Slot: q.Scheme.Slot}, Sums: q.Sums,
	}
	b := message.Brief{Hello: hello, Cuts: q.into.cuts, Before: q.before, Censuses: p.censuses}
	if q.part != nil {
		b.Part = q.part.Events
	}
	c.config.Brief(p.ID, pushKey, b.Encode())
	drafts := 0
	q.passOn = func(draft []byte) {
		c.config.Brief(p.ID, draftKey(drafts), message.Copy{Link: hello.Link, Drafts: drafts, Messages: [][]byte{draft}}.Encode())
		drafts++
	}
}

// presentHello returns the Hello that the cloudlet would say now.
func (s *session) presentHello() message.Hello {
	hello := s.hello
	hello.Frames, hello.Schemes, hello.Book, hello.Unruled = s.frames.digests, s.schemes.digests, s.noted, s.unruled
	for i, v := range s.vocabularies {
		if hello.Vocabularies[i] = ""; v != nil {
			hello.Vocabularies[i] = v.version
		}
	}
	return hello
}

// TakeCopy takes what a cloudlet has sent this hub as the last leader's successor. It counts only if it comes before any Hello.
func (c *Coordinator) TakeCopy(id string, data []byte, now time.Time) {
	p, briefings := c.byID[id], c.config.Briefings[id]
	if p == nil || briefings == nil || p.mark == nil || p.lost || len(p.instances) > 0 {
		return
	}
	if contain.Run(func() error { return c.takeCopy(p, briefings, data, now) }) != nil {
		p.link, p.copied = nil, nil
		clear(p.epochs)
		return
	}
	c.copies, c.uncalled = c.copies+1, append(c.uncalled, p)
}

// owesCopy reports whether the last leader's briefings have a cloudlet answer at an epoch's end with a copy.
func (c *Coordinator) owesCopy(p *peer, epoch int64) bool {
	if c.briefingsOf(p) != nil {
		return true
	}
	b, err := message.DecodeBrief(c.config.Briefings[p.ID][pushKey])
	return err == nil && b.Hello.Resumed.Epoch == epoch
}

// takeCopy gives the peer a session like that at the last leader, until its own Hello comes.
func (c *Coordinator) takeCopy(p *peer, briefings map[string][]byte, data []byte, now time.Time) error {
	if quiet := c.briefingsOf(p); quiet != nil && len(quiet.supplies(data)) > 0 {
		return c.takeQuietCopy(p, quiet, data, now)
	}
	b, err := message.DecodeBrief(briefings[pushKey])
	if err != nil {
		return err
	}
	asked, link := b.Hello.Resumed, b.Hello.Link
	messages := messagesOf(data, briefings, link, asked.ID)
	if len(messages) == 0 || asked.Epoch != c.state.Learned || asked.Epoch <= c.state.Epoch {
		return errContradiction
	}
	p.greet(b.Hello, c.vocabularies)
	c.checkBook(p)
	part := c.partOf(b)
	if c.resume(p, asked, part, now); len(p.link.asked) == 0 || (part != nil) != message.IsTouches(messages[len(messages)-1]) {
		return errContradiction
	}
	p.takeCensuses(b.Censuses)
	q := p.link.asked[0]
	q.ID, q.WantEarlier, q.before, q.noted = asked.ID, asked.WantEarlier, b.Before, b.Hello.Book.Step
	if p.link.lastID = q.ID; !q.WantEarlier {
		q.into.cuts, q.into.hasEarlier = b.Cuts, true
	}
	for _, m := range messages {
		if err := p.receiveFromLink(m, now); err != nil {
			return err
		}
	}
	if !p.pushed(q.Epoch) {
		return errContradiction
	}
	if part != nil {
		p.heldParts[asked.Scheme.Slot] = heldSet{part.Entries, part.Digest}
	}
	p.link.inherits, p.copied, p.trips = true, &b.Hello, [2]time.Duration{}
	return nil
}

// partOf returns the part of the committed scheme that a brief's question was under, or nil if that was no such part.
func (c *Coordinator) partOf(b message.Brief) *tally.Part {
	whole, held := c.committedScheme(), b.Hello.Schemes[b.Hello.Resumed.Scheme.Slot]
	if whole == nil || held == whole.Digest || len(b.Part) > 0 && slices.Max(b.Part) >= len(whole.Events) {
		return nil
	}
	if part := whole.Part(nil, b.Part); part.Digest == held {
		return part
	}
	return nil
}

// messagesOf returns every draft of a link's answer to one question, and then that answer. It returns nil if one is missing.
func messagesOf(data []byte, briefings map[string][]byte, link uint32, id uint64) (all [][]byte) {
	read := func(data []byte) (message.Copy, bool) {
		c, err := message.DecodeCopy(data)
		isOther := func(m []byte) bool {
			answers, err := message.AnswerID(message.AfterTouches(m))
			return err != nil || answers != id
		}
		return c, err == nil && c.Link == link && len(c.Messages) > 0 && !slices.ContainsFunc(c.Messages, isOther)
	}
	last, ok := read(data)
	for before := 0; ok && before < last.Drafts; before++ {
		var draft message.Copy
		draft, ok = read(briefings[draftKey(before)])
		all = append(all, draft.Messages...)
	}
	if !ok {
		return nil
	}
	return append(all, last.Messages...)
}

// needsLink reports whether the hub has only a copy from a peer, and has more to ask than that answers.
func (p *peer) needsLink() bool { return p.link != nil && p.link.inherits && len(p.link.asked) > 0 }

// PutsOff notes that a cloudlet's messages have come, and reports whether the hub should keep them for a later turn. A Hello replaces
// the stand-in that a copy has brought by one that must wait for the link. So it waits for the ranking, unless that needs
// the link, or the Hello is from another process or log. first is the first of the messages.
func (c *Coordinator) PutsOff(id string, first []byte, now time.Time) bool {
	p, j := c.byID[id], c.regular
	if p.link == nil || !p.link.inherits {
		return false
	}
	if !p.link.hasCalled {
		if hello, err := message.DecodeHello(first); err != nil || !p.isAsCopied(hello) {
			return false
		}
		p.link.hasCalled = true
	}
	isFirstRanking := j != nil && !j.learns && c.cutOf(j).Before(c.startedAt) && now.Before(c.startedAt.Add(gatherFor))
	return isFirstRanking && p.link.standIn != nil && !p.needsLink()
}

// Urgent returns, once each, the cloudlets whose copies do not suffice. A new leader should call them before the others. Call it after Outbox.
func (c *Coordinator) Urgent() (ids []string) {
	c.uncalled = slices.DeleteFunc(c.uncalled, func(p *peer) bool {
		if p.needsLink() {
			ids = append(ids, p.ID)
		}
		return p.needsLink() || p.link == nil || !p.link.inherits
	})
	return ids
}

// awaitsHello reports whether the next message from a peer must be a Hello.
func (p *peer) awaitsHello() bool { return p.link == nil || p.link.inherits }

// goesOnFromCopy reports whether a Hello is from the process and the log whose push the hub has taken from a copy, and forgets that copy.
func (p *peer) goesOnFromCopy(hello message.Hello) bool {
	goesOn := p.isAsCopied(hello)
	p.copied = nil
	return goesOn
}

func (p *peer) isAsCopied(hello message.Hello) bool {
	was := p.copied
	return was != nil && was.Instance == hello.Instance && was.Log == hello.Log && was.Inherited == hello.Inherited &&
		was.Damaged == hello.Damaged && was.Starts.Last() == hello.Starts.Last()
}
