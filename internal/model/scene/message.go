package scene

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
	// Lone means that the message ties its row to no other of its sender's, and alerts none.
	Lone bool
	// Unfollowed means that the message is sorted as if no possible plea stood for a household.
	Unfollowed bool
	// PinPlacesAnyone means that its sender's own position may fill the row of a relative who has an address.
	PinPlacesAnyone bool
	// NotBefore is the earliest Unix millisecond at which it is sorted.
	NotBefore uint64
}

func (p Pin) isPinned() bool { return p.Row != 0 || p.Fixed || p.Shared || p.NotBefore != 0 }

// Home returns the cloudlet at which the message was written.
func (m *Message) Home() string { return cmp.Or(m.Origin.Producer, m.Producer) }

// Beats reports whether m is the better of two readings of one report. A report is read again when a hold ends, when it is
// carried to another cloudlet, and after a lost answer. A quote always loses. A plea beats any other word, and then the reader that knew more wins.
func (m *Message) Beats(other *Message) bool {
	merits := func(m *Message) []bool {
		cameFirst := call.IsDoubt(m.Kind) // It is a caller's only when it is read again.
		return []bool{!m.Quoted, m.Says == call.Danger, m.isBareCount() && m.isFromHome(), m.hasWitnesses(), m.Corrects != 0, m.Seq != 0, m.Producer == m.Home(), cameFirst}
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
