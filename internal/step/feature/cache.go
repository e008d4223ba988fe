package feature

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// cache remembers the results of a pure function of text. Each text has one
// slot, which the newest text takes, so it needs no lock and cannot grow.
type cache[V any] []atomic.Pointer[cached[V]]

type cached[V any] struct {
	// head repeats the start of text, which spares most look-ups a trip to memory.
	head  [16]byte
	text  string
	value V
}

func (c cache[V]) get(text []byte, compute func(string) V) *V {
	slot := &c[xxhash.Sum64(text)%uint64(len(c))]
	entry := slot.Load()
	var head [16]byte
	n := copy(head[:], text)
	if entry == nil || entry.head != head || len(entry.text) != len(text) || n < len(text) && entry.text != string(text) {
		entry = &cached[V]{head: head, text: string(text)}
		entry.value = compute(entry.text)
		slot.Store(entry)
	}
	return &entry.value
}
