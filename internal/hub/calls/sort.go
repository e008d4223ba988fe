package calls

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strconv"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// A thread is sorted anew whenever it changes, so it must not grow for ever. Once it has fullThread messages, as a
// flood's or a call centre's may, its sender's next call begins another, and at longestThread any message does.
// Messages of two threads never share a household's row, so this can only cost a row.
const (
	fullThread    = 500
	longestThread = 2 * fullThread
)

// sorter takes an entry into the index. What it does depends on nothing but the journal.
type sorter struct {
	index
	head *head
	// messages and threads are those that it has read or changed. settle writes the unsaved messages, sorts the unsorted threads, and writes those and the touched.
	messages                   map[uint64]*message
	threads                    map[uint64]*thread
	unsaved, unsorted, touched map[uint64]bool
	// absent has keys that the messagesTable lacks.
	absent map[uint64]bool
	// unfetched has the changes of each cloudlet's count, during takeDoubts.
	unfetched map[string]int
	// isLast means that the entry needs no settle after the next.
	isLast bool
	// reread has the messages that have got a better reading.
	reread map[uint64]bool
	logs   map[byte]logEnd
	memo   *memo
}

func newSorter(x index, at *head, m *memo) *sorter {
	type set = map[uint64]bool
	return &sorter{index: x, head: at, memo: m, messages: map[uint64]*message{}, threads: map[uint64]*thread{}, unsaved: set{}, unsorted: set{}, touched: set{}, reread: set{}, absent: set{}, logs: map[byte]logEnd{}}
}

// take takes in the entry after the head's last.
func (s *sorter) take(e *call.Entry) {
	s.head.Entries, s.head.Digest, s.head.Mark = s.head.Entries+1, digestOf(e), max(s.head.Mark, milliOf(e.At))
	if !e.Restored.Equal(s.head.Restored) {
		s.head.Counts.Version = max(s.head.Counts.Version, uint64(max(e.Restored.UnixMicro(), 0)))
	}
	s.head.Restored, s.memo.shifts = e.Restored, nil
	s.learn(&s.memo.threads, threadsTable)
	s.learn(&s.memo.stubs, stubsTable)
	s.takeNames(e)
	s.takeCarried(e.Carried)
	add, decide := s.readersOf(e)
	addQuote := func(q *call.Quote) {
		s.expect(&q.Call)
		add(&scene.Message{Producer: q.Producer, Call: q.Call, Quoted: true})
	}
	for _, answer := range e.Texted {
		s.noteTexted(answer)
	}
	for _, messageKey := range e.Recalls {
		s.put(key(recallsTable, messageKey), nil)
	}
	for _, q := range e.Quotes {
		addQuote(q)
	}
	if e.Decision != nil {
		if q := e.Decision.Head; q != nil {
			addQuote(q)
		}
		decide(e)
	}
	for producer, cut := range e.Old {
		if s.head.Entries == 1 {
			s.put(cursorKey(producer), (&call.Cursor{OldThrough: cut, OldBefore: e.OldBefore}).Encode())
		}
	}
	s.prefetch(e)
	reading := &scene.Message{}
	for i := range e.Deliveries {
		d := &e.Deliveries[i]
		for _, c := range d.Calls {
			*reading = scene.Message{Producer: d.Producer, Call: c}
			add(reading)
		}
		cursor := s.memo.cursors[d.Producer]
		if cursor == nil {
			cursor = s.cursor(d.Producer)
			s.memo.cursors[d.Producer] = cursor
		}
		if cursor.Advance(&d.Batch); e.Format < call.Format || d.Plain {
			cursor.Earlier = d.Through.Seq
		}
		s.setCursor(d.Producer, cursor, e)
	}
	s.takeDoubts(e)
	s.isLast = true
	s.settle()
	for producer, n := range e.Waiting {
		if s.head.Waiting[producer] = n; n == 0 {
			delete(s.head.Waiting, producer)
		}
	}
	s.putJSON(key(headTable), s.head)
}

func (s *sorter) message(messageKey uint64) *message {
	m := s.messages[messageKey]
	if m == nil {
		if m = s.knownMessage(messageKey); m == nil {
			m = s.storedMessage(messageKey)
		}
		s.messages[messageKey] = m
	}
	return m
}

func (s *sorter) reading(messageKey uint64) *scene.Message { return &s.message(messageKey).Message }

func (s *sorter) thread(id uint64) *thread {
	t := s.threads[id]
	if t == nil {
		if t = s.knownThread(id); t == nil {
			t = s.storedThread(id)
		}
		s.threads[id] = t
	}
	return t
}

// changed has a message saved, and its threads sorted.
func (s *sorter) changed(messageKey uint64) {
	s.unsaved[messageKey] = true
	for _, id := range s.message(messageKey).Threads {
		s.unsorted[id] = true
	}
}

// add takes a reading of a message, unless the index has one as good.
func (s *sorter) add(reading *scene.Message) {
	m := s.message(reading.Key)
	if reading.DeniesDrill && !m.DeniesDrill {
		s.put(key(recallsTable, reading.Key), []byte{1})
	}
	if !m.hasCome() {
		s.keep(reading)
		s.keepClosed(m)
		s.meetFormer(m)
	} else if best, differs := m.With(reading); differs {
		s.keep(best)
	} else if m.noteCarrier(reading) {
		s.unsaved[m.Key] = true
	}
}

// keep takes a reading in place of any other.
func (s *sorter) keep(reading *scene.Message) {
	m := s.message(reading.Key)
	if m.hasCome() {
		s.reread[reading.Key] = true
	} else {
		s.head.Arrivals++
		s.head.Awaited -= oneIf(m.Awaited)
		m.Awaited = false
		m.Arrival, m.Pin = s.head.Arrivals, reading.Pin
	}
	m.Producer, m.Call, m.Quoted = reading.Producer, reading.Call, reading.Quoted
	m.noteCarrier(reading)
	for _, sender := range m.Callers() {
		if s.threadOf(m, sender) == 0 {
			s.join(s.threadFor(m, sender), sender, m)
		}
	}
	if m.Sender() == "" {
		s.joinFamily(m)
	}
	s.noteCaller(&m.Message)
	s.changed(m.Key)
}

// threadOf returns the thread of a sender's that has a message, or 0.
func (s *sorter) threadOf(m *message, sender uint64) uint64 {
	for _, id := range m.Threads {
		if s.thread(id).Sender == sender {
			return id
		}
	}
	return 0
}

// threadFor returns the thread of a sender's that a new message goes to.
func (s *sorter) threadFor(m *message, id uint64) uint64 {
	if m.Corrects != 0 {
		if ofTarget := s.threadOf(s.message(m.Corrects), id); ofTarget != 0 && len(s.thread(ofTarget).Keys) < 2*longestThread {
			return ofTarget
		}
	}
	known, limit := s.known(id), longestThread
	if m.Says == call.Danger {
		limit = fullThread
	}
	if len(s.thread(threadOf(id, known.Full)).Keys) >= limit {
		known.Full++
	}
	return threadOf(id, known.Full)
}

func (s *sorter) join(id, sender uint64, m *message) {
	t := s.thread(id)
	t.Sender, t.Keys, m.Threads = sender, append(t.Keys, m.Key), append(m.Threads, id)
	s.changed(m.Key)
}

// joinFamily puts a message that names no device in the thread of the one that it corrects, with any of its own corrections that came first.
func (s *sorter) joinFamily(m *message) {
	familyOf := func(messageKey uint64) uint64 { return notFirst | hashOf("family", strconv.FormatUint(messageKey, 36)) }
	own := familyOf(m.Key)
	if s.threadOf(m, 0) == 0 {
		s.join(own, 0, m)
	}
	if m.Corrects == 0 {
		return
	}
	ofTarget := cmp.Or(s.threadOf(s.message(m.Corrects), 0), familyOf(m.Corrects))
	if ofTarget == own || len(s.thread(ofTarget).Keys)+len(s.thread(own).Keys) > longestThread {
		return
	}
	for _, messageKey := range s.thread(own).Keys {
		member := s.message(messageKey)
		member.Threads = slices.DeleteFunc(member.Threads, func(id uint64) bool { return id == own })
		s.join(ofTarget, 0, member)
	}
	s.thread(own).Keys, s.unsorted[own] = nil, true
}

// messagesOf returns those that a thread sorts. A new reading may no longer stand for its sender.
func (s *sorter) messagesOf(t *thread) (messages []*scene.Message) {
	for _, messageKey := range t.Keys {
		m := s.message(messageKey)
		if len(t.Keys) >= busyThread && !s.unsaved[messageKey] {
			s.memo.messages.Add(messageKey, m)
		}
		if m.CountedIn == 0 && (len(m.Threads) == 1 || m.IsOf(t.Sender)) {
			messages = append(messages, &m.Message)
		}
	}
	return messages
}

// settle sorts the threads that have changed, brings their rows up to date, and returns what became of each.
func (s *sorter) settle() []*edit {
	s.matchCounts()
	sorted, signs := map[uint64][]scene.Part{}, newSigns(s.index)
	s.sortInto(sorted, maps.Keys(s.unsorted))
	for id := range s.unsorted {
		signs.replace(id, s.thread(id).Parts, sorted[id])
	}
	s.sortInto(sorted, signs.threadsWithNewLead())
	ids := slices.Sorted(maps.Keys(sorted))
	rows := &editor{s, map[uint64]*edit{}}
	for _, id := range ids {
		t := s.thread(id)
		signs.follow(sorted[id])
		rows.replace(t.Parts, sorted[id])
		t.Parts, s.touched[id] = sorted[id], true
	}
	edits := rows.finish()
	for _, id := range ids {
		rows.link(s.thread(id))
	}
	rows.write(edits)
	s.tellHolders()
	s.save()
	s.writeLogs()
	*s = *newSorter(s.index, s.head, s.memo)
	return edits
}

// sortInto adds the parts of some threads that are not there yet. It sorts on all cores.
func (s *sorter) sortInto(sorted map[uint64][]scene.Part, ids iter.Seq[uint64]) {
	type job struct {
		id       uint64
		messages []*scene.Message
		parts    []scene.Part
	}
	var jobs []*job
	for id := range ids {
		if _, there := sorted[id]; !there {
			sorted[id], jobs = nil, append(jobs, &job{id: id, messages: s.messagesOf(s.thread(id))})
		}
	}
	inParallel(jobs, func(_ int, j *job) { j.parts = scene.Sort(s.threads[j.id].Sender, j.messages) })
	for _, j := range jobs {
		sorted[j.id] = j.parts
	}
}

// save writes the unsaved messages and the touched threads.
func (s *sorter) save() {
	for messageKey := range s.unsaved {
		s.message(messageKey)
		s.memo.messages.Remove(messageKey)
	}
	for id := range s.touched {
		s.thread(id)
		s.memo.threads.note(id)
	}
	writeAll(s.index, s.isLast, slices.Sorted(maps.Keys(s.unsaved)), func(x index, messageKey uint64) { x.store(key(messagesTable, messageKey), s.messages[messageKey].code) })
	writeAll(s.index, s.isLast, slices.Sorted(maps.Keys(s.touched)), func(x index, id uint64) { x.store(key(threadsTable, id), s.threads[id].code) })
}
