package rounds

import (
	"slices"
	"time"

	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// A ranking waits for the longest push on the slowest link. So a cloudlet whose push is long
// for its link sends a draft just before the cut, and at the cut only what has changed.
const (
	// A push that crosses in less than draftFrom has no draft, which would cost more packets than it saves.
	draftFrom = 30 * time.Millisecond
	// A draft leaves once the cut is within draftLead and draftCrossings times its own crossing. That allows for
	// its code, for the pause until the next look, and for the cloudlet's other work.
	draftLead, draftCrossings = 200 * time.Millisecond, 4
	// The drafts of a push take at most one part in draftShare of the budget.
	draftShare = 12
)

// drafts is what a task has sent ahead of its answer.
type drafts struct {
	last  *bounds.Reply
	bytes int
}

// NextLook returns how long to wait before Prepare is called again, given the time left
// until the cut, or false if the answer comes next.
func NextLook(left time.Duration) (wait time.Duration, again bool) {
	const first = 3 * time.Second
	return max(left/2, left-first), left > draftLead
}

// Prepare counts the votes that have come so far for a current task about sums, given a window that
// ends with them and the time left until the cut. Answer then has only the rest to add. If it
// returns a draft, that must be sent as the answer would be.
func (r *Responder) Prepare(t *Task, window *tally.Window, link Member, left time.Duration) (draft []byte) {
	sums := r.count(t, window)
	most := int(link.Budget/draftShare) - t.drafts.bytes
	if t.ID == 0 || left > draftLead+draftCrossings*link.crossing(most) {
		return nil
	}
	reply := bounds.Answer(sums, t.Sums)
	draft = r.codec(t).Encode(t.Question, &message.Answer{Draft: true, Sums: reply})
	if crossing := link.crossing(len(draft)); crossing < draftFrom || len(draft) > most || left > draftLead+draftCrossings*crossing {
		return nil
	}
	for i := range reply.Events {
		reply.Events[i].Members = slices.Clone(reply.Events[i].Members) // counting on changes them in place
	}
	t.drafts = drafts{reply, t.drafts.bytes + len(draft)}
	return draft
}

// takeDraft keeps a draft, against which the next reply to q is written.
func (p *peer) takeDraft(q *question, data []byte) error {
	draft, err := p.codec(q).Decode(&q.Question, data)
	if err == nil {
		q.draft = draft.Sums
	}
	return err
}
