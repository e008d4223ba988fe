package ledger

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// unusedFor is a little over a default epoch, so that each ranking finds what the last one has left.
const unusedFor = 6 * time.Minute

// lately is a cache that also drops what has gone unused for unusedFor, whenever it takes a value. A region's
// snapshots and schemes take megabytes each, and only readers of the past need more than two. It is safe for concurrent use.
type lately[K comparable, V any] struct {
	mu      sync.Mutex
	entries *simplelru.LRU[K, *used[V]]
}

type used[V any] struct {
	value V
	at    time.Time
}

func newLately[K comparable, V any](most int) *lately[K, V] {
	entries, _ := simplelru.NewLRU[K, *used[V]](most, nil) // It fails only for a size below 1.
	return &lately[K, V]{entries: entries}
}

func (c *lately[K, V]) Get(key K) (value V, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, found := c.entries.Get(key)
	if found {
		value, entry.at = entry.value, time.Now()
	}
	return value, found
}

func (c *lately[K, V]) Add(key K, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Add(key, &used[V]{value, time.Now()})
	for _, oldest, _ := c.entries.GetOldest(); time.Since(oldest.at) > unusedFor; _, oldest, _ = c.entries.GetOldest() {
		c.entries.RemoveOldest()
	}
}
