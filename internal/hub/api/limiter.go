package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"runtime"
	"sync"
)

// limiter admits a few readers at a time to work that no cache spares them. Go
// schedules goroutines evenly, so a thousand busy readers would otherwise leave
// the ranking a thousandth of the processor.
type limiter chan struct{}

func newLimiter() limiter { return make(limiter, max(1, runtime.GOMAXPROCS(0)/2)) }

// enter waits for a place, unless the wait ends first.
func (places limiter) enter(ctx context.Context) (entered bool) {
	if ctx.Err() != nil {
		return false
	}
	select {
	case places <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (places limiter) leave() { <-places }

var errNoTurn = fail(http.StatusServiceUnavailable, "the request ended before its turn came; ask again")

// inTurn makes a reply in the reader's turn. Sending it is left to the caller, so that a slow link holds up nobody else.
// Each token's requests first wait among themselves, so another token's request waits behind only a few of them.
func (s *server) inTurn(r *http.Request, work func() (*body, error)) (*body, error) {
	own, _ := s.tokenTurns.LoadOrStore(holderOf(r).Name, newLimiter())
	for _, line := range []limiter{own.(limiter), s.turns} {
		if !line.enter(r.Context()) {
			return nil, errNoTurn
		}
		defer line.leave()
	}
	if err := s.checkToken(r); err != nil {
		return nil, err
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
		reply, err := s.inTurn(r, func() (*body, error) { return bodyOf(answer(r)) })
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
	waiting map[readerKey]*sharedReply
}

// sharedReply is made in the turn of the first of its readers to get one, and so never for readers who have all gone.
type sharedReply struct {
	readers int
	// begun ends the wait of the others.
	begun context.Context
	get   func() (*body, error)
}

func (all *sharing) join(key readerKey, work func() (*body, error)) (_ *sharedReply, leave func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	shared := all.waiting[key]
	if shared == nil {
		begun, begin := context.WithCancel(context.Background())
		shared = &sharedReply{begun: begun, get: sync.OnceValues(func() (*body, error) {
			all.mu.Lock()
			delete(all.waiting, key)
			all.mu.Unlock()
			begin()
			return work()
		})}
		all.waiting[key] = shared
	}
	shared.readers++
	return shared, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if shared.readers--; shared.readers == 0 && all.waiting[key] == shared {
			delete(all.waiting, key)
		}
	}
}

// limited serves as JSON an answer that goes only by the address and the reader's sight. All who ask for it before its turn
// comes get one reply. So a crowd costs little more than one reader, and no reply is older than its request.
func (s *server) limited(answer answerer) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		forAll := r.WithContext(context.WithoutCancel(r.Context()))
		shared, leave := s.sharing.join(readerKey{r.URL.RequestURI(), sightOf(r)}, func() (*body, error) { return bodyOf(answer(forAll)) })
		defer leave()
		waiting, endWait := context.WithCancel(r.Context())
		defer endWait()
		defer context.AfterFunc(shared.begun, endWait)()
		reply, err := s.inTurn(r.WithContext(waiting), shared.get)
		if isMadeForAnother := errors.Is(err, errNoTurn) && r.Context().Err() == nil; isMadeForAnother {
			reply, err = shared.get()
			err = cmp.Or(s.checkToken(r), err)
		}
		if err == nil {
			reply.serve(w, r, jsonType)
		}
		return err
	}
}
