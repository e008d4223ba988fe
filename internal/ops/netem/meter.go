package netem

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// meter records the time and size of every packet. Times are by the wall
// clock, since epochs are.
type meter struct {
	mu      sync.Mutex
	entries []entry // by rising time
}

type entry struct {
	unixNano int64
	bytes    int64
}

// pass counts a packet and hands it on, in one step.
func (m *meter) pass(ipBytes int, data []byte, at time.Time, next hop) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := entry{at.UnixNano(), int64(ipBytes)}
	if n := len(m.entries); n > 0 {
		e.unixNano = max(e.unixNano, m.entries[n-1].unixNano)
	}
	m.entries = append(m.entries, e)
	next(data, at)
}

func (m *meter) between(from, to time.Time) (bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, end := m.firstAt(from), m.firstAt(to); i < end; i++ {
		bytes += m.entries[i].bytes
	}
	return bytes
}

func (m *meter) forget(before time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.entries = slices.Delete(m.entries, 0, m.firstAt(before))
}

// firstAt returns the index of the first entry at or after t.
func (m *meter) firstAt(t time.Time) int {
	return sort.Search(len(m.entries), func(i int) bool { return !time.Unix(0, m.entries[i].unixNano).Before(t) })
}
