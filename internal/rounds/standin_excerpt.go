package rounds

import (
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// A quiet cloudlet holds an excerpt of the catalog, for its calls and its own board. The events of its own new votes come
// with each ranking's results. Making the excerpt anew costs far more, so cloudlets take turns at that on the hub's line.

const (
	// Renewals take excerptBytes an epoch, which may be saved up for excerptEpochs. One for a ruling does not wait for that.
	// A post's may take one part in postShare of its budget, and it gets the whole scheme if that is at most half of the budget.
	excerptBytes, excerptEpochs, postShare = 60, 20, 8
	// The fleet's renewals take renewalRate bytes a second, a tenth of a line of 2 Mbit/s, and at most renewalBurst of that at once.
	renewalRate, renewalBurst = 25_000, 2 * time.Second
)

// heldExcerpt is the one that a cloudlet was last sent.
type heldExcerpt struct {
	tally.Excerpt
	// The frame and the closings are those of the ranking that it was last renewed for.
	frame    entries.Digest
	closings []tally.Closing
	// paidIn is the epoch, with its fraction, by which the allowance has paid for the renewals so far.
	paidIn float64
}

// renewal is the latest ranking's task, and the cloudlet's votes in it.
type renewal struct {
	*Task
	window *tally.Window
}

// renewals is the queue of stand-ins that have one.
type renewals struct {
	queue []*standIn
	// paidAt is when the rate has paid for those sent so far.
	paidAt time.Time
}

// followExcerpt follows the latest ranking.
func (s *standIn) followExcerpt(t *Task, window *tally.Window) {
	held := &s.log.excerpt
	if float64(t.Epoch) >= held.paidIn || t.frame != held.frame || !slices.Equal(t.Under.Closings(), held.closings) {
		s.renewal = &renewal{t, window}
	} else if s.renewal = nil; s.unsent.Excerpt == nil {
		s.sendExcerpt(t.Under.Extend(held.Excerpt, window), message.NewQuickUpdate)
	}
}

// sendExcerpt adds one to the results, and returns the bytes that it takes.
func (s *standIn) sendExcerpt(excerpt tally.Excerpt, update func(from, to entries.Set) *message.Update) int {
	was := s.log.excerpt.Entries
	if s.log.excerpt.Excerpt = excerpt; slices.Equal(excerpt.Entries, was) {
		s.log.excerpt.Entries = was // It stays nil until one is sent, since the cloudlet may hold anything.
		return 0
	}
	s.unsent.Excerpt = update(was, excerpt.Entries)
	return s.unsent.Excerpt.Size()
}

// renewExcerpt makes a stand-in's renewal, or queues it.
func (r *renewals) renewExcerpt(s *standIn, now time.Time) {
	switch {
	case s.renewal == nil || s.awaitsTurn:
	case r.hasRoom(now) && s.unsent.Excerpt == nil:
		r.paidAt = later(r.paidAt, now).Add(time.Duration(s.renew()) * time.Second / renewalRate)
	default:
		r.queue, s.awaitsTurn = append(r.queue, s), true
	}
}

func (r *renewals) hasRoom(now time.Time) bool { return r.paidAt.Before(now.Add(renewalBurst)) }

func (s *standIn) renew() (bytes int) {
	t, window, held := s.renewal.Task, s.renewal.window, &s.log.excerpt
	allowance, isPost := int64(excerptBytes), s.link.hello.IsPost
	if isPost {
		allowance = max(s.peer.Budget/postShare, allowance)
	}
	switch {
	case isPost && int64(entries.Added(nil, t.Under.Entries)) <= s.peer.Budget/2:
		bytes = s.sendExcerpt(t.Under.Whole(), message.NewUpdate)
	case len(held.Entries) == 0:
		bytes = s.sendExcerpt(t.Under.Excerpt(window), message.NewUpdate)
	default: // The shorter coding would first learn from all that is held.
		bytes = s.sendExcerpt(t.Under.Excerpt(window), message.NewQuickUpdate)
	}
	held.paidIn = max(held.paidIn, float64(t.Epoch-excerptEpochs)) + float64(bytes)/float64(allowance)
	s.renewal, held.frame, held.closings = nil, t.frame, t.Under.Closings()
	return bytes
}

// sendRenewals returns the messages of those whose turn has come.
func (c *Coordinator) sendRenewals(now time.Time) (messages []Message) {
	r := &c.standIns.renewals
	for len(r.queue) > 0 && r.hasRoom(now) {
		s := r.queue[0]
		if r.queue, s.awaitsTurn = r.queue[1:], false; s.isCurrent() {
			r.renewExcerpt(s, now)
			messages = append(messages, c.sendResults(s)...)
		}
	}
	if len(r.queue) > 0 {
		c.wakeAt(r.paidAt.Add(-renewalBurst / 2))
	}
	return messages
}

// findExcerpt has a new stand-in build on the excerpt that its cloudlet holds, if the hub knows that. earlier may be nil.
func (c *Coordinator) findExcerpt(s *standIn, earlier *heldLog, digest entries.Digest) {
	if earlier != nil && earlier.excerpt.Entries.Digest() == digest {
		s.log.excerpt = earlier.excerpt
	} else if s.link.hello.IsPost {
		s.log.excerpt.Entries, _ = c.outbox.sets.Get(digest)
	}
}
