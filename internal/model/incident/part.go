package incident

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// part is what has been decided on one event. No merge changes it, so an undo gives it back whole.
type part struct {
	// given is its status while no closing holds.
	given Status
	// closings are those since it last came back, by Seq.
	closings map[uint64]hold
	// charges has several only if it was split from a merged incident.
	charges Charges
	// replaced are the charges before an owner or a ticket was last set.
	replaced Charges
	// pin is the step that pinned it, or nil.
	pin      *Step
	verified bool
	// statusBy is the last step that gave it one.
	statusBy *Step
	// first made it an incident.
	first *Step
	about *Subject
	// origin is set from its split until it gets a status of its own.
	origin origin
}

type hold struct {
	fromEpoch int64
	inForce   bool
}

// origin is the whole that a part was split from.
type origin struct {
	events []string
	// wasClosed means that a commander split what was closed already.
	wasClosed bool
	// isUndone means that the undo of the split has put it back. After any other merge it counts as an incident of its own.
	isUndone bool
}

func (p *part) status() Status {
	if p.isRuledClosed() {
		return Closed
	}
	return p.given
}

func (p *part) isRuledClosed() bool {
	for _, closing := range p.closings {
		if closing.inForce {
			return true
		}
	}
	return false
}

func (p *part) begin(step *Step) {
	if p.first == nil || step.At.Before(p.first.At) {
		p.first = step
	}
}

func (p *part) handle(step *Step) {
	if step.Status != "" {
		p.given, p.statusBy, p.origin = step.Status, step, origin{}
		for seq, closing := range p.closings { // each closes it again if its undo is undone
			p.closings[seq] = hold{fromEpoch: closing.fromEpoch}
		}
	}
	if step.About != nil {
		p.begin(step)
	}
	if step.Pinned != nil {
		if p.pin = nil; *step.Pinned {
			p.pin = step
		}
	}
	if step.Restores {
		p.charges, p.replaced = p.replaced, p.charges
	} else if step.About != nil && step.About.Charges != nil {
		p.charges, p.replaced = step.About.Charges, step.About.Charges
	} else if cmp.Or(step.Owner, step.Ticket) != nil {
		p.charges, p.replaced = p.charges.after(step.Handling), p.charges
	}
	p.verified, p.about = *cmp.Or(step.Verified, &p.verified), cmp.Or(p.about, step.About)
}

func (p *part) obey(closing rules.Ruling, turn Turn) {
	if _, bears := p.closings[closing.Seq]; bears || turn.Seq == closing.Seq {
		p.closings[closing.Seq] = hold{closing.FromEpoch, turn.InForce}
	}
}

func (p *part) inherit(whole part, from origin) {
	p.charges, p.replaced, p.pin, p.origin = whole.charges, whole.charges, whole.pin, from
}

// comeBack reopens a closed part that a ranking of an epoch has listed. It joins any work that the whole incident has in hand.
// A revision of an epoch before a closing says nothing against that closing.
func (p *part) comeBack(epoch int64, whole Status) {
	wasClosed := p.status() == Closed
	maps.DeleteFunc(p.closings, func(_ uint64, closing hold) bool { return closing.fromEpoch <= epoch })
	if wasClosed && whole == Closed {
		p.given = Open
	} else if wasClosed {
		p.given = whole
	}
}

func later(a, b *Step) *Step {
	if a == nil || b != nil && byTime(a, b) < 0 {
		return b
	}
	return a
}

func byTime(a, b *Step) int { return cmp.Or(a.At.Compare(b.At), compareIDs(a.ID, b.ID)) }

func lessAdvanced(a, b Status) Status {
	return Statuses[min(slices.Index(Statuses, a), slices.Index(Statuses, b))]
}

// mergeTree gives the event that each was merged into.
type mergeTree map[string]string

func (t mergeTree) whole(event string) string {
	for t[event] != "" {
		event = t[event]
	}
	return event
}

// partsOf returns all that are one with an event, the survivor first.
func (t mergeTree) partsOf(event string) []string {
	parts := []string{t.whole(event)}
	for other := range t {
		if t.whole(other) == parts[0] {
			parts = append(parts, other)
		}
	}
	slices.SortFunc(parts[1:], compareIDs)
	return parts
}

func (t mergeTree) follow(c ranking.Change) {
	switch {
	case c.Type == ranking.Merge:
		for _, event := range c.From {
			t[event] = c.To[0]
		}
		delete(t, c.To[0])
	case divides(c):
		for _, event := range c.To {
			delete(t, event)
		}
	}
}
