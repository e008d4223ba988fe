package calls

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/model/call"
)

const (
	// A thread is sorted anew with each message, so a few busy senders would cost more reads than all the others.
	busyThread   = 4
	mostMemoized = 20_000
	// A ceiling is raised by headroom at a time, so that it is seldom written.
	headroom = 1024
	// Most threads are new, and a look for a key that is absent is the dearest. With 5 million threads, 7% of new ones still need it.
	threadBits = 1 << 26
	// After a start, each entry learns of so many of the store's threads.
	threadsPerEntry = 20_000
	worthLearning   = 10_000
)

// memo spares the sorter reads of the store, and changes no outcome. It must be dropped if an update fails.
type memo struct {
	// shifts are those of the entry in hand.
	shifts []shift
	// messages has those of busy threads, just as the store has them.
	messages *simplelru.LRU[uint64, *message]
	// series has the counters of each boot, and the seqs in each cloudlet's IDs.
	series  map[uint64]*series
	cursors map[string]*call.Cursor
	// threads has a bit set for each stored thread below learnt, and for each that has been written since the start.
	threads []uint64
	learnt  uint64
}

// series is some numbers that mostly rise. None above highest has been used. The store has only a ceiling, which is no lower.
type series struct{ highest, ceiling uint64 }

func newMemo() *memo {
	messages, _ := simplelru.NewLRU[uint64, *message](mostMemoized, nil) // fails only for a size below one
	return &memo{messages: messages, series: map[uint64]*series{}, cursors: map[string]*call.Cursor{}}
}

// learnThreads goes on through the store's. It begins only once there are enough messages to be worth 8 MB.
func (s *sorter) learnThreads() {
	m := s.memo
	if s.head.Arrivals < worthLearning || m.learnt == math.MaxUint64 {
		return
	}
	if m.threads == nil {
		m.threads = make([]uint64, threadBits/64)
	}
	left := threadsPerEntry
	for stored := range s.scan(key(threadsTable), key(threadsTable, m.learnt), false) {
		m.learnt = lastNumber(stored.Key())
		m.noteThread(m.learnt)
		if left--; left == 0 {
			return
		}
	}
	m.learnt = math.MaxUint64
}

func (m *memo) noteThread(id uint64) {
	if m.threads != nil {
		m.threads[id%threadBits/64] |= 1 << (id % 64)
	}
}

func (m *memo) lacksThread(id uint64) bool {
	return id < m.learnt && m.threads[id%threadBits/64]>>(id%64)&1 == 0
}

// useFresh notes that a number of a series is used, and reports whether it surely was not before.
func (s *sorter) useFresh(name, number uint64) bool {
	known := s.memo.series[name]
	if known == nil {
		known = &series{}
		s.load(key(ceilingsTable, name), func(c coder) { numbers(c, &known.ceiling) })
		known.highest, s.memo.series[name] = known.ceiling, known
	}
	if number > known.ceiling {
		known.ceiling = max(number+headroom, number)
		s.store(key(ceilingsTable, name), func(c coder) { numbers(c, &known.ceiling) })
	}
	isFresh := number > known.highest
	known.highest = max(known.highest, number)
	return isFresh
}

// expect goes before a call is added, and spares the look for it if the store cannot have it.
func (s *sorter) expect(c *call.Call) {
	isFresh := s.useFresh(hashOf("boot", c.Origin.Producer)^c.Origin.Boot, c.Origin.Counter)
	if isFresh && s.head.Awaited == 0 && s.messages[c.Key] == nil && c.Key == call.KeyOf(c.Origin) {
		s.messages[c.Key] = &message{}
	}
}
