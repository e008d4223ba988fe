package rounds

import (
	"time"

	"crest/internal/base/entries"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// A link that begins near a cut, as when the leader has died, would take a round trip more to
// ask for the push. So the cloudlet repeats in its Hello the question that it was asked on
// the old link, and answers it unasked. The hub uses that answer if it would have asked alike.

// A push is resumed from this long before its cut, until this long after.
const resumeBefore, resumeAfter = 1500 * time.Millisecond, 5 * time.Second

// lastPush is what a Responder needs to resume a push.
type lastPush struct {
	// task is the push that the highest epoch ended with, or else its first, asked under frame.
	task  *Task
	frame entries.Digest
	// before is the furthest that hubs had known the log to reach then, and reached is that now.
	before, reached *message.Check
}

func (l *lastPush) asked(t *Task, frame entries.Digest) {
	l.reach(t.Check)
	if t.Sums != nil && t.Sums.Push != nil && t.Track == 0 && (l.task == nil || t.Epoch > l.task.Epoch) {
		l.task, l.frame, l.before = t, frame, l.reached
	}
}

// awaitsCut notes a task that has come before its cut. After a second Learn, that is not the epoch's first push.
func (l *lastPush) awaitsCut(t *Task) {
	if l.task != nil && t.Epoch == l.task.Epoch && t.Sums.Push != nil && t.Track == 0 {
		l.task, l.frame = t, t.frame
	}
}

func (l *lastPush) reach(check *message.Check) {
	if check != nil && check.Cut > 0 && (l.reached == nil || check.Cut > l.reached.Cut) {
		l.reached = check
	}
}

// Resumable returns the question that a link which begins now should resume, or nil. If
// the log passes through its Check, the caller puts it in the Hello and then gives it to Receive.
func (r *Responder) Resumable(now time.Time) *message.Question {
	if r.quiet.standing != nil {
		return r.resumeStanding(now)
	}
	t := r.last.task
	if t == nil || t.Under.IsPart() || r.frames[t.Frame.Slot].digest != r.last.frame || r.schemes[t.Scheme.Slot].digest != t.Under.Digest ||
		r.vocabularies[t.Vocabulary] != t.Words {
		return nil
	}
	if late := now.Sub(t.Due(t.Rules.Settings)); late < -resumeBefore || late > resumeAfter {
		return nil
	}
	push := *t.Sums
	// The districts' latest votes are much of a push, and of no use to a hub that lacks the earlier ones.
	if push.Latest != nil && push.Latest.Districts != "" {
		push.Latest = nil
	}
	return &message.Question{
		Epoch: t.Epoch, Urgent: true, WantEarlier: true, Check: r.last.before, Vocabulary: t.Vocabulary,
		Frame: message.Placed{Slot: t.Frame.Slot}, Scheme: message.Placed{Slot: t.Scheme.Slot}, Sums: &push,
	}
}

// committed is the scheme that a state ended with.
type committed struct {
	state  *step.State
	scheme *tally.Scheme
}

// committedScheme is nil for a catalog that cannot be encoded, which fails the next step.
func (c *Coordinator) committedScheme() *tally.Scheme {
	if c.committed.state != c.state {
		c.committed.state = c.state
		c.committed.scheme, _ = c.state.Scheme(c.rules)
	}
	return c.committed.scheme
}

func (c *Coordinator) isCommitted(s *tally.Scheme) bool {
	committed := c.committedScheme()
	return committed != nil && s.Digest == committed.Digest
}

// resume awaits the answer to a question in a Hello, if it is of use. part is nil unless the question was under one.
func (c *Coordinator) resume(p *peer, asked *message.Question, part *tally.Part, now time.Time) {
	link := p.link
	if asked.Sums == nil || asked.Epoch != c.state.Learned || p.lost || !p.linked() ||
		p.mark.Cut > 0 && (asked.Check == nil || *asked.Check != message.Check{Cut: p.mark.Cut, Hash: p.mark.Hash}) {
		return
	}
	k, scheme := c.about(p, asked.Epoch, c.config.Ledger.RulesFor(asked.Epoch)), c.committedScheme()
	if scheme == nil || part == nil && link.schemes.digests[asked.Scheme.Slot] != scheme.Digest ||
		link.frames.digests[asked.Frame.Slot] != k.frame.digest || link.vocabularies[asked.Vocabulary] != k.vocabulary {
		return
	}
	q := sumsQuestion(scheme, asked.Sums)
	q.Epoch, q.WantEarlier, q.into, q.due, q.part = asked.Epoch, true, k, asked.Due(c.settings), part
	p.setDeadline(q, 0, now)
	link.asked = append(link.asked, q)
}
