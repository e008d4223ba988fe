package feature

import (
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// cache remembers the results of a pure function of text. Each text has a pair of slots, so it needs no lock and cannot grow.
// A new text takes the second, and moves to the first when it is asked for again. So typos seldom push a common word out.
type cache[V any] []atomic.Pointer[cached[V]]

type cached[V any] struct {
	// head repeats the start of text, which spares most look-ups a trip to memory.
	head  [16]byte
	text  string
	value V
}

func (c *cached[V]) is(head *[16]byte, text []byte) bool {
	return c != nil && c.head == *head && len(c.text) == len(text) && (len(text) <= len(head) || c.text == string(text))
}

func (c cache[V]) get(text []byte, compute func(string) V) *V {
	at, _ := bits.Mul64(xxhash.Sum64(text), uint64(len(c)))
	first, second := &c[at&^1], &c[min(int(at|1), len(c)-1)]
	var head [16]byte
	copy(head[:], text)
	proven := first.Load()
	if proven.is(&head, text) {
		return &proven.value
	}
	entry := second.Load()
	if entry.is(&head, text) {
		first.Store(entry)
		second.Store(proven)
		return &entry.value
	}
	entry = &cached[V]{head: head, text: string(text)}
	entry.value = compute(entry.text)
	second.Store(entry)
	return &entry.value
}

func (c cache[V]) clear() {
	for i := range c {
		c[i].Store(nil)
	}
}

// forgettings counts the calls of ForgetWords.
var forgettings atomic.Uint64

// ForgetWords has each Extractor drop what it has worked out about words, before it next reads. That changes no reading.
// The caches of a quiet cloudlet would otherwise fill, over days, with 20 MB of typos and rare words.
func ForgetWords() { forgettings.Add(1) }

func (e *Extractor) forgetIfAsked() {
	asked := forgettings.Load()
	if e.forgotten.Load() == asked || e.forgotten.Swap(asked) == asked {
		return
	}
	e.words.clear()
	e.others.clear()
	e.splits.clear()
	e.phrases.clear()
	for _, w := range e.vocabulary.words {
		w.seen.Store(nil)
	}
}
