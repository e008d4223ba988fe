package rules

import (
	"maps"
	"sync"
	"weak"
)

// registry finds a large value again for as long as anything uses it.
type registry[K comparable, V any] struct {
	mu    sync.Mutex
	known map[K]weak.Pointer[V]
}

func (r *registry[K, V]) get(key K, build func() *V) *V {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := r.known[key].Value()
	if v == nil {
		if r.known == nil {
			r.known = map[K]weak.Pointer[V]{}
		}
		maps.DeleteFunc(r.known, func(_ K, p weak.Pointer[V]) bool { return p.Value() == nil })
		v = build()
		r.known[key] = weak.Make(v)
	}
	return v
}
