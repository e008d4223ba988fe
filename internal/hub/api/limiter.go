package api

import (
	"context"
	"net/http"
	"runtime"
	"sync"
)

// limiter admits a few readers at a time to work that no cache spares them. Go
// schedules goroutines evenly, so a thousand busy readers would otherwise leave
// the ranking a thousandth of the processor.
type limiter chan struct{}

func newLimiter() limiter { return make(limiter, max(1, runtime.GOMAXPROCS(0)/2)) }

// prepare makes a reply in the reader's turn. Sending it is left to the caller,
// so that a slow link holds up nobody else.
func (turns limiter) prepare(r *http.Request, work func() (*body, error)) (*body, error) {
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-r.Context().Done():
		return nil, fail(http.StatusServiceUnavailable, "the request ended before its turn came; ask again")
	}
	reply, err := work()
	if err == nil && reply.worthZipping(r) {
		reply.gzipped()
	}
	return reply, err
}

type answerer = func(*http.Request) (any, error)

func bodyOf(v any, err error) (*body, error) {
	if err != nil {
		return nil, err
	}
	data, err := encodeJSON(v)
	return newBody(data), err
}

// personal serves what answer returns as JSON, to one reader in their turn.
func (s *server) personal(answer answerer) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		reply, err := s.turns.prepare(r, func() (*body, error) { return bodyOf(answer(r)) })
		if err == nil {
			reply.serve(w, r, jsonType)
		}
		return err
	}
}

// readerKey is the same for requests that get the same reply.
type readerKey struct {
	asked string
	sight
}

// sharing has the replies that are asked for, and not yet begun.
type sharing struct {
	mu      sync.Mutex
	waiting map[readerKey]func() (*body, error)
}

// limited serves as JSON an answer that goes only by the address and the reader's sight. All who ask for it before its turn
// comes get one reply. So a crowd costs little more than one reader, and no reply is older than its request.
func (s *server) limited(answer answerer) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		key, all := readerKey{r.URL.RequestURI(), sightOf(r)}, &s.sharing
		all.mu.Lock()
		if all.waiting[key] == nil {
			forAll := r.WithContext(context.WithoutCancel(r.Context()))
			all.waiting[key] = sync.OnceValues(func() (*body, error) {
				return s.turns.prepare(forAll, func() (*body, error) {
					all.mu.Lock()
					delete(all.waiting, key)
					all.mu.Unlock()
					return bodyOf(answer(forAll))
				})
			})
		}
		prepare := all.waiting[key]
		all.mu.Unlock()
		reply, err := prepare()
		if err == nil {
			reply.serve(w, r, jsonType)
		}
		return err
	}
}
