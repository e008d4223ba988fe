package calls

import (
	"maps"
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

const (
	// A thread is sorted anew with each message, so a few busy senders would cost more reads than all the others.
	busyThread   = 4
	mostMemoized = 20_000
	// A ceiling is raised by headroom at a time, so that it is seldom written.
	headroom = 1024
	// A series remembers which of at least its last seriesSpan numbers have been used.
	seriesSpan = 2048
	// Most threads are new, and a look for a key that is absent is the dearest. With 5 million threads, 7% of new ones still need it.
	presenceBits = 1 << 26
	// Until then a bitmap has at least bitsPerMessage.
	bitsPerMessage = 16
	// After a start, each entry learns of so many of a table's keys.
	keysPerEntry  = 20_000
	worthLearning = 10_000
)

// memo spares the sorter reads of the store, and changes no outcome. It must be dropped if an update fails.
type memo struct {
	// shifts are those of the entry in hand.
	shifts []shift
	// messages has those of busy threads, just as the store has them.
	messages *simplelru.LRU[uint64, *message]
	// series has the counters of each boot, and the seqs in each cloudlet's IDs.
	series         map[uint64]*series
	cursors        map[string]*call.Cursor
	threads, stubs presence
}

// presence has a bit set for each key of a table that is below learnt, and for each that has been written since the start.
type presence struct {
	bits   []uint64
	learnt uint64
}

// series is some numbers that mostly rise. The store has only a ceiling, which none exceeds.
type series struct {
	floor, ceiling uint64
	// used has a bit for each number above floor that has been used.
	used map[uint64]uint64
}

func newMemo() *memo {
	messages, _ := simplelru.NewLRU[uint64, *message](mostMemoized, nil) // fails only for a size below one
	return &memo{messages: messages, series: map[uint64]*series{}, cursors: map[string]*call.Cursor{}}
}

// learn goes on through the store's keys of a table. It begins once there are enough messages, and again whenever they outgrow the bitmap.
func (s *sorter) learn(p *presence, table byte) {
	if s.head.Arrivals < worthLearning {
		return
	}
	if wanted := min(bitsPerMessage*s.head.Arrivals, presenceBits); uint64(len(p.bits))*64 < wanted {
		*p = presence{bits: make([]uint64, min(4*wanted, presenceBits)/64)}
	}
	if p.learnt == math.MaxUint64 {
		return
	}
	left := keysPerEntry
	for stored := range s.scan(key(table), key(table, p.learnt), false) {
		p.learnt = lastNumber(stored.Key())
		p.note(p.learnt)
		if left--; left == 0 {
			return
		}
	}
	p.learnt = math.MaxUint64
}

func (p *presence) note(id uint64) {
	if p.bits != nil {
		p.bits[id/64%uint64(len(p.bits))] |= 1 << (id % 64)
	}
}

func (p *presence) lacks(id uint64) bool {
	return id < p.learnt && p.bits[id/64%uint64(len(p.bits))]>>(id%64)&1 == 0
}

// useFresh notes that a number of a series is used, and reports whether it surely was not before.
func (s *sorter) useFresh(name, number uint64) bool {
	known := s.memo.series[name]
	if known == nil {
		known = &series{used: map[uint64]uint64{}}
		s.load(key(ceilingsTable, name), func(c coder) { numbers(c, &known.ceiling) })
		known.floor, s.memo.series[name] = known.ceiling, known
	}
	if number > known.ceiling {
		known.ceiling = max(number+headroom, number)
		s.store(key(ceilingsTable, name), func(c coder) { numbers(c, &known.ceiling) })
	}
	isFresh := number > known.floor && known.used[number/64]>>(number%64)&1 == 0
	if isFresh {
		known.used[number/64] |= 1 << (number % 64)
	}
	if isFresh && number-known.floor > 2*seriesSpan {
		known.floor = number - seriesSpan
		maps.DeleteFunc(known.used, func(word, _ uint64) bool { return word < known.floor/64 })
	}
	return isFresh
}

// isUnheardOf notes that a message or its stub has come, and reports whether the store surely has nothing under its key.
func (s *sorter) isUnheardOf(origin report.OriginID, messageKey uint64) bool {
	isFresh := s.useFresh(hashOf("boot", origin.Producer)^origin.Boot, origin.Counter)
	return isFresh && s.head.Awaited == 0 && messageKey == call.KeyOf(origin)
}

// expect goes before a call is added, and spares the look for it and for a row that it may head, if the store cannot have them.
func (s *sorter) expect(c *call.Call) {
	if s.isUnheardOf(c.Origin, c.Key) {
		s.absent[c.Key], s.absent[scene.RowOf(call.Ref{Key: c.Key, As: call.Apart})] = true, true
	}
}

// knownMessage returns nil for one that must be read from the store.
func (s *sorter) knownMessage(messageKey uint64) *message {
	if s.absent[messageKey] {
		return &message{}
	}
	m, _ := s.memo.messages.Get(messageKey)
	return m
}

// knownThread is likewise.
func (s *sorter) knownThread(id uint64) *thread {
	if s.memo.threads.lacks(id) {
		return &thread{}
	}
	return nil
}
