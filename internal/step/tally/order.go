package tally

import "cmp"

// A sender's messages end each other in the order of their first saves. That is not the
// log's order if some came late, as by hand. Their ages still go by the log.

// firstSave orders votes. place is twice the seq that a late one precedes, or else one more than twice its own.
type firstSave struct {
	place    uint64
	cameMs   int64
	textedAt uint64
}

func (v *Vote) firstSave() firstSave {
	return firstSave{cmp.Or(2*v.Precedes, 2*v.Seq+1), v.CameMs, v.TextedAt}
}

func lastSaidFirst(a, b ballot) int {
	return cmp.Or(cmp.Compare(b.saved.place, a.saved.place), cmp.Compare(b.saved.cameMs, a.saved.cameMs), cmp.Compare(b.seq, a.seq))
}

func (b *ballot) saidBefore(other *ballot) bool { return lastSaidFirst(*b, *other) > 0 }

// overtaken reports whether b is a text message that came after another, but was sent before it.
func (b *ballot) overtaken(by *ballot) bool {
	return b.saved.textedAt != 0 && b.saved.textedAt < by.saved.textedAt
}

// faded stands in the order for a vote that has left the window.
func faded(seq uint64) *ballot { return &ballot{seq: seq, saved: (&Vote{Seq: seq}).firstSave()} }
