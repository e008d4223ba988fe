package scene

import (
	"cmp"
	"iter"
	"slices"

	"crest/internal/model/call"
)

// Stamp names a decision, and orders it among others.
type Stamp struct{ Order, Key uint64 }

// Compare puts the earlier decision first.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Order, other.Order), cmp.Compare(s.Key, other.Key))
}

// Mark is a decision, as it bears on one message in one row.
type Mark struct {
	Stamp
	After uint64
	As    call.Role
	State call.State
	// Apart means that the decision has a Site.
	Apart bool
	Saw   []uint64
	// These are those of its call.Cover.
	Engaged, Incidental bool
}

// saw reports whether a decision's maker knew of an earlier one.
func (m Mark) saw(earlier Mark) bool {
	if m.Apart || earlier.Apart {
		return slices.Contains(m.Saw, earlier.Key)
	}
	return earlier.Order <= m.After
}

// Marks goes through the keys of the messages that a decision names, with its mark on each.
func Marks(e *call.Effect) iter.Seq2[uint64, Mark] {
	return func(yield func(uint64, Mark) bool) {
		for _, cover := range e.Covers {
			for _, ref := range cover.Seen {
				if !yield(ref.Key, Mark{Stamp{e.Order, e.Key}, e.After, ref.As, cover.State, e.Site != "", e.Saw, cover.Engaged, cover.Incidental}) {
					return
				}
			}
		}
	}
}

// Note adds a mark, unless the message has it.
func (m *Message) Note(mark Mark) {
	i, there := slices.BinarySearchFunc(m.Marks, mark, func(a, b Mark) int { return cmp.Or(a.Compare(b.Stamp), cmp.Compare(a.As, b.As)) })
	if !there {
		m.Marks = slices.Insert(slices.Clone(m.Marks), i, mark)
	}
}

// firmness says which of two decisions stands if the later one's maker did not see the earlier. A call that
// someone has reopened, or promised help to, is not closed behind their back. A bare acknowledgement undoes no closing.
func (m Mark) firmness(promised bool) int {
	if promised && m.State == call.Acknowledged {
		return 2*firmness[call.Closed] + 1
	}
	return 2 * firmness[m.State]
}

var firmness = map[call.State]int{call.Acknowledged: 1, call.Closed: 2, call.Open: 3}

// Disputed reports whether two decisions on a message were made across a cut, are at odds, and have not both been seen by a later one's maker.
// They are at odds if they leave different states, or if clash says so of their keys.
func (m *Message) Disputed(as call.Role, clash func(a, b uint64) bool) bool {
	marks := slices.DeleteFunc(slices.Clone(m.Marks), func(mark Mark) bool { return mark.As != as })
	wereSeen := func(a, b Mark) bool {
		return slices.ContainsFunc(marks, func(later Mark) bool { return later.Compare(b.Stamp) > 0 && later.saw(a) && later.saw(b) })
	}
	for i, a := range marks {
		for _, b := range marks[i+1:] {
			if acrossACut := (a.Apart || b.Apart) && !b.saw(a); !acrossACut || wereSeen(a, b) {
				continue
			}
			if bothStand := !wereSeen(a, a) && !wereSeen(b, b); bothStand && a.State != b.State || clash(a.Key, b.Key) {
				return true
			}
		}
	}
	return false
}

// standingMark returns the decision that stands on a message, of those made before a Unix millisecond:
// the firmest that no later one's maker saw. It is zero if there is none.
func (m *Message) standingMark(as call.Role, before uint64) (standing Mark) {
	counts := func(mark Mark) bool { return mark.As == as && mark.Order < before }
	promised := false // by a decision that no closing's maker saw
	for i, mark := range m.Marks {
		closesKnowingly := func(later Mark) bool { return counts(later) && later.State == call.Closed && later.saw(mark) }
		promised = promised || mark.Engaged && counts(mark) && !slices.ContainsFunc(m.Marks[i+1:], closesKnowingly)
	}
	for i, mark := range m.Marks {
		supersedes := func(later Mark) bool { return counts(later) && later.saw(mark) }
		if counts(mark) && mark.firmness(promised) >= standing.firmness(promised) && !slices.ContainsFunc(m.Marks[i+1:], supersedes) {
			standing = mark
		}
	}
	return standing
}
