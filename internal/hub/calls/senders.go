package calls

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// sender is what the index keeps of a device that has written.
type sender struct {
	// Full counts its threads before the one that takes its new messages.
	Full int
	// Calls are its own, and Doubts its messages that may be pleas.
	Calls, Doubts period
	// LastCall, in the record of a contact, is the key of the newest call that has given it.
	LastCall uint64
	// HasStubs means that it has had any. Credit is how many more of them are wanted at once.
	HasStubs bool
	Credit   int
}

// period has the Unix times of the first and the last of some messages, and of the last that other cloudlets hear of.
type period struct{ First, Last, Told int64 }

func (s *sender) code(c coder) {
	numbers(c, &s.Full, &s.Credit)
	flags(c, &s.HasStubs)
	numbers(c, &s.Calls.First, &s.Calls.Last, &s.Calls.Told, &s.Doubts.First, &s.Doubts.Last, &s.Doubts.Told)
	hashes(c, &s.LastCall)
}

// read takes a sender from the start of their first thread.
func (s *sender) read(c coder) {
	s.code(c)
	c.r.Rest()
}

func (x index) sender(id uint64) (s sender) {
	x.load(key(threadsTable, id), s.read)
	return s
}

// known returns a sender, which settle then saves.
func (s *sorter) known(id uint64) *sender {
	s.touched[id] = true
	return &s.thread(id).known
}

// notFirst is in the name of every thread but a sender's first, which has the sender's own key.
const notFirst = 1 << 63

// threadOf names a sender's nth thread.
func threadOf(sender uint64, n int) uint64 {
	if n == 0 {
		return sender
	}
	return notFirst | hashOf("sender", strconv.FormatUint(sender, 36), strconv.Itoa(n))
}

// link leads each of a thread's rows to the newest few, or an older row to the next few. The links are stored, so that each change of them is logged.
func (ed *editor) link(t *thread) {
	if t.Sender == 0 || len(t.Parts) == 1 && ed.edits[t.Parts[0].Row] != nil && len(ed.edits[t.Parts[0].Row].SameSender) == 0 {
		return
	}
	decoded := map[uint64]*row{}
	rowOf := func(p scene.Part) *row {
		if e := ed.edits[p.Row]; e != nil {
			return e.row
		} else if decoded[p.Row] == nil {
			decoded[p.Row] = decodeRow(ed.message(p.Row).storedRow)
		}
		return decoded[p.Row]
	}
	newest := max(len(t.Parts)-scene.Recent, 0)
	for i, p := range t.Parts {
		edited := ed.edits[p.Row] != nil
		if i < newest && !edited {
			continue
		}
		r, first := rowOf(p), min(i, newest)
		var ids []string
		for _, other := range slices.Backward(t.Parts[first:min(first+scene.Recent, len(t.Parts))]) {
			if id := rowOf(other).ID; id != r.ID && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
		if r.Shared() || slices.Equal(ids, r.SameSender) {
			continue
		}
		if r.SameSender = ids; !edited {
			ed.head.Counts.Version++
			ed.noteChange(&edit{row: r})
			lend(r.code, func(encoded []byte) { ed.message(p.Row).storedRow, ed.unsaved[p.Row] = string(encoded), true })
		}
	}
}

// ownRows goes through a row that is not shared, and the others that only the same device has written to.
func (x index) ownRows(r *row) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		if !yield(r) || r.Sender == 0 {
			return
		}
		for n := range x.sender(r.Sender).Full + 1 {
			for _, p := range x.storedThread(threadOf(r.Sender, n)).Parts {
				if other := x.row(p.Row); p.Row != r.number() && !other.Shared() && !yield(other) {
					return
				}
			}
		}
	}
}

// callersNamed returns those whom a writer may be, if what they have written since a time goes to the commanders.
func (x index) callersNamed(writer call.Writer, bits int, since, now time.Time) (found []call.Caller) {
	oldest := since.Add(-longestBefore).Unix()
	for senders := range x.scan(key(threadsTable), key(threadsTable, writer.FirstSender(bits)), false) {
		id := lastNumber(senders.Key())
		if id >= notFirst || call.WriterOf(id, bits) != writer {
			break
		}
		var known sender
		decode(senders.Value(), known.read)
		p, isDoubt := known.Calls, known.Calls.Last == 0
		if isDoubt {
			p = known.Doubts
		}
		if p.Last = max(p.Last, x.attendedUntil(id, &known, now).Unix()); p.Last < oldest {
			p, isDoubt = known.Doubts, true
		}
		if p.Last >= oldest {
			found = append(found, call.Caller{Sender: id, At: time.Unix(max(p.First, oldest), 0), Doubt: isDoubt}, call.Caller{Sender: id, At: time.Unix(p.Last, 0), Doubt: isDoubt})
		}
	}
	return slices.Compact(found)
}

// attendedUntil returns now if any of a sender's rows is among the calls that are not closed, and else when the last was closed.
func (x index) attendedUntil(id uint64, known *sender, now time.Time) time.Time {
	var closed uint64
	for r := range x.rowsOfSender(id, known) {
		switch line := r.line(); {
		case line == closedLine:
			closed = max(closed, r.Decision().Order)
		case line != unreadLine && !isDoubtfulLine(line):
			return now
		}
	}
	return timeOfMark(closed)
}

// rowsOfSender goes through a device's rows, the newest first, or gives that of a contact's newest call.
func (x index) rowsOfSender(id uint64, known *sender) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		if known.LastCall != 0 {
			if r := x.rowWith(call.Ref{Key: known.LastCall}); r != nil && !yield(r) {
				return
			}
		}
		for n := known.Full; n >= 0; n-- {
			for _, p := range slices.Backward(x.storedThread(threadOf(id, n)).Parts) {
				if r := x.row(p.Row); r != nil && !yield(r) {
					return
				}
			}
		}
	}
}

// noteCaller has other cloudlets hear of each device that a call stands for and of its contact, or of the sender of a possible plea.
func (s *sorter) noteCaller(m *scene.Message) {
	if m.Says != call.Danger {
		mayBeAPlea := call.IsDoubt(m.Kind) && (m.PleaChance > 0 || m.Language == call.Foreign)
		if id := call.SenderKey(m.Reporter); mayBeAPlea && id != 0 {
			s.extend(&s.known(id).Doubts, m, listedCaller{call.Caller{Sender: id, Doubt: true}, m.Producer})
		}
		return
	}
	for _, id := range m.Callers() {
		s.extend(&s.known(id).Calls, m, listedCaller{call.Caller{Sender: id}, m.Producer})
	}
	if id := call.ContactKey(m.Contact); id != 0 { // Its own cloudlet is told too, since that looks back only for a device's earlier words.
		if known := s.known(id); m.Received.Unix() >= known.Calls.Last {
			known.LastCall = m.Key
		}
		s.extend(&s.known(id).Calls, m, listedCaller{Caller: call.Caller{Sender: id}})
	}
}

// extend adds a message to a period, and lists its sender unless an earlier listing stands for that.
func (s *sorter) extend(p *period, m *scene.Message, c listedCaller) {
	at, earliest := m.Received.Unix(), m.Received
	if m.MayBeStale { // what its sender wrote before its stamp may follow it too
		earliest = earliest.Add(-call.FollowFor)
	}
	if since := m.Received.Sub(time.Unix(p.Told, 0)); since < 0 || since >= call.RetellAfter {
		p.Told, c.At = at, m.Received
		if s.listCaller(c); m.MayBeStale {
			c.At = earliest
			s.listCaller(c)
		}
	}
	p.First, p.Last = min(cmp.Or(p.First, at), earliest.Unix()), max(p.Last, at)
}
