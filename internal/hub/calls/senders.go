package calls

import (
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
	// Told is the Unix time of its last call that other cloudlets hear of.
	Told int64
	// First and Last are the Unix times of its calls since it last made none for a call.LongestCut.
	First, Last int64
}

func (s *sender) code(c coder) {
	numbers(c, &s.Full)
	numbers(c, &s.Told, &s.First, &s.Last)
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
	rowOf := func(p scene.Part) *row {
		if e := ed.edits[p.Row]; e != nil {
			return e.row
		}
		return decodeRow(ed.message(p.Row).storedRow)
	}
	newest := max(len(t.Parts)-scene.Recent, 0)
	for i, p := range t.Parts {
		edited := ed.edits[p.Row] != nil
		if t.Sender == 0 || i < newest && !edited {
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
		}
		lend(r.code, func(encoded []byte) { ed.message(p.Row).storedRow, ed.unsaved[p.Row] = string(encoded), true })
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

// callsOf gives the first and the last call since a time of each sender that a writer may be.
func (x index) callsOf(writer call.Writer, bits int, oldest time.Time) (found []call.Caller) {
	for senders := range x.scan(key(threadsTable), key(threadsTable, writer.FirstSender(bits)), false) {
		id := lastNumber(senders.Key())
		if id >= notFirst || call.WriterOf(id, bits) != writer {
			break
		}
		var known sender
		if decode(senders.Value(), known.read); known.Last >= oldest.Unix() {
			found = append(found, call.Caller{Sender: id, At: time.Unix(max(known.First, oldest.Unix()), 0)}, call.Caller{Sender: id, At: time.Unix(known.Last, 0)})
		}
	}
	return slices.Compact(found)
}

// noteCall has other cloudlets hear of each device that a call stands for, and of its contact.
func (s *sorter) noteCall(m *scene.Message) {
	for _, id := range append(m.Callers(), call.ContactKey(m.Contact)) {
		if id != 0 {
			s.noteCallTime(id, s.known(id), m)
		}
	}
}

func (s *sorter) noteCallTime(id uint64, known *sender, m *scene.Message) {
	at, earliest := m.Received.Unix(), m.Received
	if m.MayBeStale { // what its sender wrote before its stamp may follow it too
		earliest = earliest.Add(-call.FollowFor)
	}
	if since := m.Received.Sub(time.Unix(known.Told, 0)); since < 0 || since >= call.RetellAfter {
		known.Told = at
		knownAt := m.Producer
		if id == call.ContactKey(m.Contact) { // a cloudlet looks back only for a device's earlier words
			knownAt = ""
		}
		if s.listCaller(listedCaller{call.Caller{Sender: id, At: m.Received}, knownAt}); m.MayBeStale {
			s.listCaller(listedCaller{call.Caller{Sender: id, At: earliest}, knownAt})
		}
	}
	if known.Last == 0 || m.Received.Sub(time.Unix(known.Last, 0)) > call.LongestCut {
		known.First, known.Last = at, at
	}
	known.First, known.Last = min(known.First, earliest.Unix()), max(known.Last, at)
}
