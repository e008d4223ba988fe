package feature

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// cache remembers the results of a pure function of text. Each text has one
// slot, which the newest text takes, so it needs no lock and cannot grow.
type cache[V any] []atomic.Pointer[cached[V]]

type cached[V any] struct {
	text  string
	value V
}

func (c cache[V]) get(text []byte, compute func(string) V) *V {
	slot := &c[xxhash.Sum64(text)%uint64(len(c))]
	entry := slot.Load()
	if entry == nil || entry.text != string(text) {
		entry = &cached[V]{text: string(text)}
		entry.value = compute(entry.text)
		slot.Store(entry)
	}
	return &entry.value
}
