package calls

import (
	"cmp"

	"crest/internal/hub/access"
)

// authored is what the index keeps under a decision's key.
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

// decisionsOn returns all of a row's, the oldest first.
func (x index) decisionsOn(r *row) (all []*Decision) {
	for _, d := range r.Decisions {
		all = append(all, x.decision(d))
	}
	return all
}

// chargeOf goes by the last decision that named each, whether or not its state still stands.
func chargeOf(decisions []*Decision) (owner, ticket string) {
	for _, d := range decisions {
		owner, ticket = *cmp.Or(d.Owner, &owner), *cmp.Or(d.Ticket, &ticket)
	}
	return owner, ticket
}
