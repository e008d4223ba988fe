package operations

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/operation"
)

// A reader is dropped once it takes no stallBytes in stallLimit.
const stallBytes, stallLimit = 32 << 10, 2 * time.Minute

// opened is an ended operation that can be read. It takes as much memory as the running one.
type opened struct {
	handler http.Handler
	release func()

	// readers counts the requests under way, which cut ends.
	readers int
	alive   context.Context
	cut     context.CancelFunc
}

// reading keeps open the ended operations that are being read, and the last that was asked for. No reader holds its lock.
type reading struct {
	mu     sync.Mutex
	open   map[operation.ID]*opened
	last   operation.ID
	closed bool
	// forgetting is held while readers are cut off, and readers counts them.
	forgetting sync.Mutex
	readers    sync.WaitGroup
}

func (r *reading) serve(id operation.ID, open func() (*opened, error), w http.ResponseWriter, request *http.Request) error {
	o, err := r.enter(id, open)
	if err != nil {
		return err
	}
	defer r.leave(o)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	control, isCut := http.NewResponseController(w), make(chan struct{})
	stop := context.AfterFunc(o.alive, func() {
		defer close(isCut)
		cancel()
		_, _ = control.SetWriteDeadline(time.Now()), control.SetReadDeadline(time.Now()) // not every writer has deadlines
	})
	defer func() {
		if !stop() {
			<-isCut
		}
	}()
	o.handler.ServeHTTP(impatientWriter{w, ctx}, request.WithContext(ctx))
	return nil
}

func (r *reading) enter(id operation.ID, open func() (*opened, error)) (*opened, error) {
	r.forgetting.Lock()
	defer r.forgetting.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return nil, fmt.Errorf("%w: this hub is stopping", ledger.ErrUnavailable)
	}
	r.last = id
	r.releaseIdle()
	if r.open[id] == nil {
		o, err := open()
		if err != nil {
			return nil, err
		}
		if r.open == nil {
			r.open = map[operation.ID]*opened{}
		}
		o.alive, o.cut = context.WithCancel(context.Background())
		r.open[id] = o
	}
	r.open[id].readers++
	r.readers.Add(1)
	return r.open[id], nil
}

func (r *reading) leave(o *opened) {
	defer r.readers.Done()
	r.mu.Lock()
	defer r.mu.Unlock()
	o.readers--
	r.releaseIdle()
}

func (r *reading) releaseIdle() {
	for id, o := range r.open {
		if o.readers == 0 && (id != r.last || o.alive.Err() != nil) {
			o.cut()
			o.release()
			delete(r.open, id)
		}
	}
}

// forget cuts off every reader, and returns once nothing is open.
func (r *reading) forget() {
	r.forgetting.Lock()
	defer r.forgetting.Unlock()
	r.mu.Lock()
	for _, o := range r.open {
		o.cut()
	}
	r.releaseIdle()
	r.mu.Unlock()
	r.readers.Wait()
}

func (r *reading) close() {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	r.forget()
}

// impatientWriter fails once its reader has stalled, or ctx has ended.
type impatientWriter struct {
	http.ResponseWriter
	ctx context.Context
}

func (w impatientWriter) Write(data []byte) (written int, _ error) {
	for part := range slices.Chunk(data, stallBytes) {
		control := http.NewResponseController(w.ResponseWriter)
		_ = control.SetWriteDeadline(time.Now().Add(stallLimit))
		if err := w.ctx.Err(); err != nil { // That may have replaced the deadline of a cut.
			_ = control.SetWriteDeadline(time.Now())
			return written, err
		}
		n, err := w.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Unwrap is for an http.ResponseController.
func (w impatientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
