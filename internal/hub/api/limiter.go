package api

import (
	"net/http"
	"runtime"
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

// limited serves what answer returns as JSON.
func (s *server) limited(answer func(*http.Request) (any, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		reply, err := s.turns.prepare(r, func() (*body, error) {
			v, err := answer(r)
			if err != nil {
				return nil, err
			}
			data, err := encodeJSON(v)
			return newBody(data), err
		})
		if err == nil {
			reply.serve(w, r, jsonType)
		}
		return err
	}
}
