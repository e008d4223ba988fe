package rounds

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// A ranking waits for the longest push on the slowest link. So a cloudlet whose push is long
// for its link sends a draft before the cut, and at the cut only what has changed. journal/drafts.md has the figures.
const (
	// Until plainUntil before the cut there is time to send a draft again, so it goes without spare packets.
	plainUntil = time.Second
	// The drafts of a push take at most one part in draftShare of the budget.
	draftShare = 12
	// A cloudlet looks at its sums firstLook before the cut, and then each time that half of the rest has passed.
	firstLook, lastLook = 3 * time.Second, 200 * time.Millisecond
	// Long drafts would overflow a shared line if they all left at once. They are spread over a part of the epoch before firstLook.
	longDraft, spreadShare = 600, 60
)

// worthDrafting reports whether to send a draft that takes so long to cross the link. It waits
// for the last look that leaves it time, and one with spare packets must save more.
func (t *Task) worthDrafting(bytes int, link Member, left time.Duration) bool {
	crossing := link.crossing(bytes)
	if t.isEarlyLook(left) && bytes >= longDraft {
		return true
	}
	if left >= plainUntil {
		return crossing >= 10*time.Millisecond && left < 2*plainUntil+4*crossing
	}
	return crossing >= 30*time.Millisecond && left <= lastLook+4*crossing
}

func (t *Task) isEarlyLook(left time.Duration) bool { return left > firstLook && left <= t.earlyLook }

// drafts is what a task has sent ahead of its answer.
type drafts struct {
	last  *bounds.Reply
	bytes int
	// early counts those that left before plainUntil, and late holds the rest.
	early int
	late  [][]byte
}

// NextLook returns how long to wait before Prepare is called again, given the time left
// until the cut, or false if the answer comes next.
func (t *Task) NextLook(left time.Duration) (wait time.Duration, again bool) {
	switch {
	case left > t.earlyLook:
		return left - t.earlyLook, true
	case left > firstLook:
		return left - firstLook/2, true
	}
	return left / 2, left > lastLook
}

// earlyLookOf returns how long before the cut a cloudlet sends a long draft.
func earlyLookOf(id string, s rules.Settings) time.Duration {
	return firstLook + time.Duration(xxhash.Sum64String(id)%uint64(1+min(s.Epoch()/spreadShare, 2*firstLook)))
}

// Prepare counts the votes that have come so far for a current task about sums, given a window that
// ends with them and the time left until the cut. Answer then has only the rest to add. If it
// returns a draft, that must be sent.
func (r *Responder) Prepare(t *Task, window *tally.Window, link Member, left time.Duration) (draft []byte, urgent bool) {
	if t.Fetch != nil {
		return r.sendAhead(t, window, link, left)
	}
	if r.last.awaitsCut(t); !r.touches.follow(t, window) {
		return r.draft(t, window, link, left)
	}
	if left < plainUntil && link.Budget < richBudget { // The touches go with the answer.
		return nil, false
	}
	return r.afterTouches(t, false, func() []byte { draft, _ = r.draft(t, window, link, left); return draft }), left < plainUntil
}

func (r *Responder) draft(t *Task, window *tally.Window, link Member, left time.Duration) (draft []byte, urgent bool) {
	sums := r.count(t, window)
	most := int(link.Budget/draftShare) - t.drafts.bytes
	if t.ID == 0 || !t.worthDrafting(most, link, left) {
		return nil, false
	}
	reply := bounds.Answer(sums, t.Sums)
	draft = r.codec(t).Encode(t.Question, &message.Answer{Draft: true, Sums: reply})
	if len(draft) > most || !t.worthDrafting(len(draft), link, left) {
		return nil, false
	}
	for i := range reply.Events {
		reply.Events[i].Members = slices.Clone(reply.Events[i].Members) // counting on changes them in place
	}
	if t.drafts.last, t.drafts.bytes = reply, t.drafts.bytes+len(draft); left < plainUntil || t.drafts.late != nil {
		t.drafts.late = append(t.drafts.late, draft)
	} else {
		t.drafts.early++
	}
	return draft, left < plainUntil
}

// takeDraft keeps a draft, against which the next reply to q is written.
func (p *peer) takeDraft(q *question, data []byte) error {
	draft, err := p.codec(q).Decode(q.sentForm(), data)
	if err == nil {
		q.draft = draft.Sums
	}
	if err == nil && q.passOn != nil {
		q.passOn(data)
	}
	return err
}
