package calls

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/model/call"
)

const (
	// A thread is sorted anew with each message, so a few busy senders would cost more reads than all the others.
	busyThread   = 4
	mostMemoized = 20_000
	// A ceiling is raised by headroom at a time, so that it is seldom written.
	headroom = 1024
)

// memo spares the sorter reads of the store, and changes no outcome. It must be dropped if an update fails.
type memo struct {
	// messages has those of busy threads, just as the store has them.
	messages *simplelru.LRU[uint64, *message]
	// series has the counters of each boot, and the seqs in each cloudlet's IDs.
	series map[uint64]*series
}

// series is some numbers that mostly rise. None above highest has been used. The store has only a ceiling, which is no lower.
type series struct{ highest, ceiling uint64 }

func newMemo() *memo {
	messages, _ := simplelru.NewLRU[uint64, *message](mostMemoized, nil) // fails only for a size below one
	return &memo{messages, map[uint64]*series{}}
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
		s.put(key(ceilingsTable, name), encode(func(c coder) { numbers(c, &known.ceiling) }))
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
