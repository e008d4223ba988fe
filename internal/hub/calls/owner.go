package calls

import (
	"cmp"
	"slices"

	"crest/internal/hub/access"
	"crest/internal/model/call"
)

// authored is what a decision's maker said.
type authored struct {
	access.Act
	// Owner, unless nil, is whom it gave the call to, or "" for nobody.
	Owner  *string `json:"owner,omitempty"`
	Ticket *string `json:"ticket,omitempty"`
	// Answer is what it said to the caller.
	Answer string `json:"answer,omitempty"`
	// Site is the cut-off node at which it was made, if any.
	Site string `json:"site,omitempty"`
}

// storedDecision is what the index keeps under a decision's key.
type storedDecision struct {
	authored
	Undoes uint64 `json:"undoes,omitempty"`
	key    uint64
}

// bearsOnOthers reports whether nobody may decide on a row without having seen this. That holds too of any from across a cut,
// since a version that was read there counts it in another place.
func (d storedDecision) bearsOnOthers() bool {
	return d.Owner != nil || d.Ticket != nil || d.Undoes != 0 || cmp.Or(d.Note, d.Answer, d.Site) != ""
}

func (x index) storedDecision(decisionKey uint64) (k storedDecision) {
	x.getJSON(key(decisionsTable, decisionKey), &k)
	k.key = decisionKey
	return k
}

// promisesHelp reports whether a decision gives a row an owner or an answer, or is an undo that leaves it one.
func (x index) promisesHelp(r *row, d *call.Decision, undoes uint64) bool {
	if undoes == 0 {
		return d.Owner != nil && *d.Owner != "" || d.Answer != nil
	}
	all := append(x.decisionsOn(r), storedDecision{Undoes: undoes})
	owner, _ := chargeOf(all)
	return owner != "" || hasAnswer(all)
}

// isTakenUp reports whether a row has an owner, a ticket or an answer.
func (x index) isTakenUp(r *row) bool {
	made := x.decisionsOn(r)
	owner, ticket := chargeOf(made)
	return owner+ticket != "" || hasAnswer(made)
}

func hasAnswer(decisions []storedDecision) bool {
	return slices.ContainsFunc(decisions, func(d storedDecision) bool { return d.Answer != "" })
}

// isDisputed reports whether a row has decisions from both sides of a cut that someone must look at.
func (q *quoter) isDisputed(r *row) bool {
	differ := func(a, b *string) bool { return a != nil && b != nil && *a != *b }
	return len(r.Decisions) > 1 && q.storedMessage(r.Bearer.Key).Disputed(r.Bearer.As, func(one, other uint64) bool {
		a, b := q.storedDecision(one), q.storedDecision(other)
		return differ(a.Owner, b.Owner) || differ(a.Ticket, b.Ticket)
	})
}

// decisionsOn returns all of a row's, the oldest first.
func (x index) decisionsOn(r *row) (all []storedDecision) {
	for _, d := range r.Decisions {
		all = append(all, x.storedDecision(d.Key))
	}
	return all
}

// chargeOf goes by the last decision that named each, whether or not its state still stands, unless it was undone.
func chargeOf(decisions []storedDecision) (owner, ticket string) {
	var named, numbered *string
	var undone []uint64
	for _, d := range slices.Backward(decisions) {
		if !slices.Contains(undone, d.key) {
			named, numbered, undone = cmp.Or(named, d.Owner), cmp.Or(numbered, d.Ticket), append(undone, d.Undoes)
		}
	}
	return *cmp.Or(named, &owner), *cmp.Or(numbered, &ticket)
}
