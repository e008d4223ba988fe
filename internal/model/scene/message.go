package scene

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// Message is one reading of a report, with the decisions on it.
type Message struct {
	// Producer is the cloudlet that read it, and that its Seq is of.
	Producer string
	call.Call
	// Quoted means that it came with a decision, and not from its cloudlet.
	Quoted bool
	// Legacy means that it first came in an entry before format 7, and is sorted by the rules of that time.
	Legacy bool
	// Marks are sorted by their Stamp.
	Marks []Mark
	Pin
}

// Pin keeps a message in the row that an earlier release gave it. It is zero for any other message.
type Pin struct {
	// Row is that of a part which the message begins.
	Row uint64
	// Fixed means that the message goes to no other row, and heads none beside it.
	Fixed bool
	// Shared means that strangers are in that row too.
	Shared bool
	// NotBefore is the earliest Unix millisecond at which it is sorted.
	NotBefore uint64
}

// Home returns the cloudlet at which the message was written.
func (m *Message) Home() string { return cmp.Or(m.Origin.Producer, m.Producer) }

// Beats reports whether m is the better of two readings of one report. A report is read again when a hold ends, when it is
// carried to another cloudlet, and after a lost answer. A quote always loses. A plea beats any other word, and then the reader that knew more wins.
func (m *Message) Beats(other *Message) bool {
	merits := func(m *Message) []bool {
		return []bool{!m.Quoted, m.Says == call.Danger, m.hasWitnesses(), m.Corrects != 0, m.Seq != 0, m.Producer == m.Home()}
	}
	encoded := func(m *Message) (w wire.Writer) {
		w.Text(m.Producer)
		m.Write(&w)
		return w
	}
	byMerit := slices.CompareFunc(merits(m), merits(other), compareBools)
	m, other = m.withoutWitnesses(), other.withoutWitnesses()
	return cmp.Or(
		byMerit, cmp.Compare(m.More, other.More), compareBools(other.Crowd, m.Crowd),
		cmp.Compare(other.Seq, m.Seq), cmp.Compare(milliOf(other.Received), milliOf(m.Received)), bytes.Compare(encoded(m), encoded(other)),
	) > 0
}

// With returns the better of two readings of one report, which stands for the witnesses of both, and whether that differs from m.
func (m *Message) With(other *Message) (best *Message, differs bool) {
	if best, differs = m, other.Beats(m); differs {
		best = other
	}
	if !m.hasWitnesses() || !other.hasWitnesses() {
		return best, differs
	}
	best = new(*best)
	best.Named, best.Nameless = union(m.Named, other.Named, report.OriginID.Compare), union(m.Nameless, other.Nameless, report.OriginID.Compare)
	best.Senders = union(m.Senders, other.Senders, cmp.Compare)
	best.More, best.Others = len(best.Named)+len(best.Nameless), len(best.Senders)+len(best.Nameless)
	return best, differs || best.More != m.More
}

func union[T comparable](a, b []T, compare func(T, T) int) []T {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), compare))
}

func (m *Message) hasWitnesses() bool { return len(m.Named)+len(m.Nameless) > 0 }

func (m *Message) withoutWitnesses() *Message {
	if m.hasWitnesses() {
		m = new(*m)
		m.More, m.Others, m.Senders, m.Named, m.Nameless = 0, 0, nil, nil, nil
	}
	return m
}

// Callers returns the SenderKey of each device whose part of a row the message is in: its own
// sender, if it names one, and those of a crowd whose repeats it stands for.
func (m *Message) Callers() (senders []uint64) {
	if m.standsForCrowd() {
		senders = slices.Clone(m.Senders)
	}
	senders = append(senders, call.SenderKey(m.Reporter))
	slices.Sort(senders)
	return slices.DeleteFunc(slices.Compact(senders), func(sender uint64) bool { return sender == 0 })
}

// IsOf reports whether Sort takes the message for a sender, which is 0 for those who name no device.
func (m *Message) IsOf(sender uint64) bool {
	return call.SenderKey(m.Reporter) == sender || slices.Contains(m.Callers(), sender)
}

func (m *Message) standsForCrowd() bool {
	corrects := m.Corrects != 0 || m.CorrectsID != 0
	return m.Crowd && m.Says == call.Danger && !corrects
}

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

func milliOf(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

func compareBools(a, b bool) int { return oneIf(a) - oneIf(b) }

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// nameOf stands for a number and some texts. It is never 0.
func nameOf(number uint64, texts ...string) uint64 {
	w := wire.Writer(binary.BigEndian.AppendUint64(make([]byte, 0, 64), number))
	for _, text := range texts {
		w.Text(text)
	}
	return max(xxhash.Sum64(w), 1)
}
