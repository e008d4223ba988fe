package operations

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/calls"
	"crest/internal/hub/diskspace"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/model/operation"
)

// openDir, in an ended operation's folder, has its live file and its index of calls while it is being read.
const openDir = "open"

// reading is the one ended operation that is open. Each takes as much memory as the running one.
type reading struct {
	// mu is held for reading by each request.
	mu      sync.RWMutex
	id      operation.ID
	handler http.Handler
	release func()
	closed  bool
}

func (r *reading) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop()
	r.closed = true
}

func (r *reading) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop()
}

func (r *reading) drop() {
	if r.handler != nil {
		r.release()
		r.handler = nil
	}
}

// Read serves a request from an ended operation, with the API that it had. like has the hub's own options.
func (s *Service) Read(id operation.ID, like api.Options, w http.ResponseWriter, request *http.Request) error {
	for r := &s.reading; ; {
		r.mu.RLock()
		if r.handler != nil && r.id == id {
			defer r.mu.RUnlock()
			r.handler.ServeHTTP(w, request)
			return nil
		}
		r.mu.RUnlock()
		if err := s.open(id, like); err != nil {
			return err
		}
	}
}

func (s *Service) open(id operation.ID, like api.Options) (err error) {
	r := &s.reading
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return fmt.Errorf("%w: this hub is stopping", ledger.ErrUnavailable)
	}
	if r.handler != nil && r.id == id {
		return nil
	}
	r.drop()
	dir := filepath.Join(folderOf(s.Config.Dir, id), openDir)
	undo := []func() error{func() error { return os.RemoveAll(dir) }}
	r.release = func() {
		for _, step := range slices.Backward(undo) {
			_ = step() // Nothing in it is worth keeping.
		}
	}
	defer func() {
		if err != nil {
			r.release()
		}
	}()
	book, err := s.Ledger.OpenEnded(id, dir)
	if err != nil {
		return err
	}
	undo = append(undo, book.Close)
	register, err := calls.Open(dir, book)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	followed := make(chan error, 1)
	go func() { followed <- register.Follow(ctx) }()
	undo = append(undo, func() error { stop(); return errors.Join(<-followed, register.Close()) })
	photos, err := gallery.Open(filepath.Join(folderOf(s.Config.Dir, id), diskspace.GalleryDir), nil, book)
	if err != nil {
		return err
	}
	undo = append(undo, photos.Close)
	_ = register.CatchUp(ctx, calls.Patience) // A long one says that its calls are partial, or answers 503, until it has sorted them.
	list := s.Ledger.Operations()
	i, _ := list.Index(id)
	endedAt := list[i+1].ID.Time()
	r.id, r.handler = id, api.New(api.Options{
		Hub: like.Hub, Dir: like.Dir, Basemap: like.Basemap, Tokens: like.Tokens, Cluster: like.Cluster,
		Ledger: book, Calls: register, Gallery: photos, Now: func() time.Time { return endedAt },
	})
	return nil
}
