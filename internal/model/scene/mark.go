package scene

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"crest/internal/model/call"
)

// A message's state is a function of the set of decisions on it, each of which says what its maker had seen:
//
//  1. A decision and its undo cancel out.
//  2. A decision replaces those that its maker saw. Of the rest, open beats closed, which beats acknowledged.
//  3. A reopening, an assignment or an answer is an objection to closing. It stands until a closing's maker has seen it.
//  4. A decision that has lapsed in a restore can open a call, and can neither acknowledge nor close it.
//  5. A node that lacks some of a sender's messages may show one in another role than the hubs do. An objection
//     follows its message into the new role. A closing does not, since its maker never saw the call that the message belongs to.
//  6. The hubs' decisions on that call all follow the message at such a node, unless the hubs have also given it a row without a call.

// Stamp names a decision, and orders it among others.
type Stamp struct{ Order, Key uint64 }

// Compare puts the earlier decision first.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Order, other.Order), cmp.Compare(s.Key, other.Key))
}

// Mark is a decision, as it bears on one message in one row.
type Mark struct {
	Stamp
	As call.Role
	// Apart means that the decision has a Site.
	Apart bool
	// These are those of its call.Effect.
	After, Restored, Undoes uint64
	Saw                     []uint64
	// These are those of its call.Cover.
	State                         call.State
	Intent                        call.Intent
	Incidental, Lapsed, OnlyFiled bool
}

// Marks goes through the keys of the messages that a decision names, with its mark on each.
func Marks(e *call.Effect) iter.Seq2[uint64, Mark] {
	return func(yield func(uint64, Mark) bool) {
		for _, c := range e.Covers {
			for _, ref := range c.Seen {
				if !yield(ref.Key, Mark{Stamp{e.Order, e.Key}, ref.As, e.Site != "", e.After, e.Restored, e.Undoes, e.Saw, c.State, c.Intent, c.Incidental, c.Lapsed, c.OnlyFiled}) {
					return
				}
			}
		}
	}
}

// Cover returns the one that a mark has come from, but for its messages.
func (m Mark) Cover() call.Cover {
	return call.Cover{State: m.State, Intent: m.Intent, Incidental: m.Incidental, Lapsed: m.Lapsed, OnlyFiled: m.OnlyFiled}
}

func (m *Message) find(mark Mark) (int, bool) {
	return slices.BinarySearchFunc(m.Marks, mark, func(a, b Mark) int { return cmp.Or(a.Compare(b.Stamp), cmp.Compare(a.As, b.As)) })
}

// Has reports whether Note would change nothing.
func (m *Message) Has(mark Mark) bool {
	i, there := m.find(mark)
	return there && (m.Marks[i].Lapsed || !mark.Lapsed)
}

// Note adds a mark. One that has lapsed replaces its earlier self.
func (m *Message) Note(mark Mark) {
	if i, there := m.find(mark); !m.Has(mark) {
		m.Marks = slices.Concat(m.Marks[:i], []Mark{mark}, m.Marks[i+oneIf(there):])
	}
}

// isPartedFrom reports whether two decisions may have been made in different histories.
func (m *Mark) isPartedFrom(other *Mark) bool {
	return m.Apart || other.Apart || m.Restored != other.Restored
}

// Knows reports whether a decision's maker knew of an earlier one.
func (m *Mark) Knows(earlier *Mark) bool {
	if m.isPartedFrom(earlier) {
		return slices.Contains(m.Saw, earlier.Key)
	}
	return earlier.Order <= m.After
}

func (m *Mark) is(intent call.Intent) bool { return m.Intent&intent != 0 }

func (m *Mark) closes() bool { return m.State == call.Closed && !m.is(call.Passive) }

// hearing is the decisions on one message in one row, the oldest first.
type hearing []heard

type heard struct {
	*Mark
	undone bool
}

// hearingOf leaves out the decisions from a Unix millisecond on.
func (m *Message) hearingOf(as call.Role, before uint64) (h hearing) {
	for i, mark := range m.Marks {
		if mark.As == as && mark.Order < before {
			h = append(h, heard{Mark: &m.Marks[i]})
		}
	}
	for i := range slices.Backward(h) {
		h[i].undone = h.isOverruled(i, func(later *Mark) bool { return later.is(call.Passive) && later.Undoes == h[i].Key })
	}
	return h
}

// isOverruled reports whether the ith decision was seen by one of some kind that counts against it.
func (h hearing) isOverruled(i int, by func(later *Mark) bool) bool {
	return slices.ContainsFunc(h[i+1:], func(later heard) bool {
		counts := !later.undone && (h[i].Lapsed || !later.Lapsed)
		return counts && by(later.Mark) && later.Knows(h[i].Mark)
	})
}

// objects reports whether the ith decision keeps its call from being closed.
func (h hearing) objects(i int) bool {
	m := h[i]
	promises := m.is(call.Assigns) && !h.isOverruled(i, func(later *Mark) bool { return later.is(call.Assigns | call.Releases) })
	insists := m.is(call.Insists) || m.Lapsed && m.State == call.Open
	surelyCloses := func(later *Mark) bool { return later.closes() && !later.Lapsed }
	return (promises || insists) && !m.undone && !h.isOverruled(i, surelyCloses)
}

var byFirmness = []call.State{"", call.Acknowledged, call.Closed, call.Open}

// state is "" if no decision gives one.
func (h hearing) state() (state call.State) {
	settles := func(m *Mark) bool { return !m.Lapsed && !m.is(call.Passive) }
	var objection, acknowledged call.State
	for i, m := range h {
		if objects := h.objects(i); objects && m.Lapsed {
			if !h.isOverruled(i, settles) {
				return call.Open
			}
			objection = call.Open
		} else if objects {
			objection = m.State
		}
		if m.undone || !settles(m.Mark) || h.isOverruled(i, settles) {
			continue
		}
		if m.State == call.Acknowledged {
			acknowledged = m.State
		}
		state = byFirmness[max(slices.Index(byFirmness, state), slices.Index(byFirmness, m.State))]
	}
	if objection != "" && cmp.Or(state, call.Closed) == call.Closed {
		return cmp.Or(acknowledged, objection)
	}
	return state
}

// standingMark returns the last decision that gave a message its state, of those made before a Unix millisecond. It is zero if there is none.
func (m *Message) standingMark(as call.Role, before uint64) Mark {
	h := m.hearingOf(as, before)
	state := cmp.Or(h.state(), call.Open)
	for _, last := range slices.Backward(h) {
		if last.State == state {
			return *last.Mark
		}
	}
	return Mark{}
}

// objections returns the marks in one role that keep a call from being closed, of those made before a Unix millisecond.
func (m *Message) objections(as call.Role, before uint64) (marks []Mark) {
	h := m.hearingOf(as, before)
	for i := range h {
		if h.objects(i) {
			marks = append(marks, *h[i].Mark)
		}
	}
	return marks
}

// Disputed reports whether someone must look at a row's decisions, because no commander has decided since they were at odds across a cut, or
// lapsed in a restore. It takes one mark of each, on any of the row's messages. Two are at odds if they leave different states, or if clash says so of their keys.
// clash is asked about every such pair that no commander has seen. Only a decision that isAReading settles one.
func Disputed(marks []Mark, isAReading func(key uint64) bool, clash func(a, b uint64) bool) (disputed bool) {
	var row Message
	for _, mark := range marks {
		mark.As = call.Filed
		row.Note(mark)
	}
	h := row.hearingOf(call.Filed, math.MaxUint64)
	wereSeen := func(i, j int) bool {
		return slices.ContainsFunc(h[j+1:], func(later heard) bool {
			return later.Knows(h[i].Mark) && later.Knows(h[j].Mark) && isAReading(later.Key)
		})
	}
	for i, a := range h {
		// A crew may report on a closed call that its caller has reopened, with no cut at all.
		isLast := !slices.ContainsFunc(h[i+1:], func(later heard) bool { return later.Knows(a.Mark) })
		disputed = disputed || (a.Lapsed && !wereSeen(i, i) || a.closes() && isLast) && h.state() != call.Closed
		for j := i + 1; j < len(h); j++ {
			b := h[j]
			if acrossACut := b.isPartedFrom(a.Mark) && !b.Knows(a.Mark); !acrossACut || wereSeen(i, j) {
				continue
			}
			leaveOtherStates := a.State != b.State && !wereSeen(i, i) && !wereSeen(j, j)
			if bothCount := !a.undone && !b.undone; bothCount && clash(a.Key, b.Key) || leaveOtherStates {
				disputed = true
			}
		}
	}
	return disputed
}

// IsClosedApart reports whether a call is closed, and only cut-off nodes have decided on it.
func (m *Message) IsClosedApart() bool {
	return m.hearingOf(call.Filed, math.MaxUint64).state() == call.Closed && !slices.ContainsFunc(m.Marks, func(mark Mark) bool { return !mark.Apart })
}
