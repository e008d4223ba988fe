package operations

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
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

// Read serves a request from an ended operation, with the API that it had. like has the hub's own options.
func (s *Service) Read(id operation.ID, like api.Options, w http.ResponseWriter, request *http.Request) error {
	return s.reading.serve(id, func() (*opened, error) { return s.open(id, like) }, w, request)
}

// reopened is an ended operation whose calls can be read.
type reopened struct {
	book     *ledger.Ledger
	register *calls.Register
	undo     []func() error
}

func (e *reopened) release() {
	for _, step := range slices.Backward(e.undo) {
		_ = step() // Nothing in it is worth keeping.
	}
}

// openCalls has an ended operation's calls sorted again, in a folder inside its own.
func (s *Service) openCalls(id operation.ID, folder string) (_ *reopened, err error) {
	dir := filepath.Join(folderOf(s.Config.Dir, id), folder)
	e := &reopened{undo: []func() error{func() error { return os.RemoveAll(dir) }}}
	defer func() {
		if err != nil {
			e.release()
		}
	}()
	if e.book, err = s.Ledger.OpenEnded(id, dir); err != nil {
		return nil, err
	}
	e.undo = append(e.undo, e.book.Close)
	if e.register, err = calls.Open(dir, e.book); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	followed := make(chan error, 1)
	go func() { followed <- e.register.Follow(ctx) }()
	e.undo = append(e.undo, func() error { stop(); return errors.Join(<-followed, e.register.Close()) })
	return e, nil
}

func (s *Service) open(id operation.ID, like api.Options) (*opened, error) {
	e, err := s.openCalls(id, openDir)
	if err != nil {
		return nil, err
	}
	book, register := e.book, e.register
	photos, err := gallery.Open(filepath.Join(folderOf(s.Config.Dir, id), diskspace.GalleryDir), nil, book)
	if err != nil {
		e.release()
		return nil, err
	}
	e.undo = append(e.undo, photos.Close)
	_ = register.CatchUp(context.Background(), calls.Patience) // A long one says that its calls are partial, or answers 503, until it has sorted them.
	list := s.Ledger.Operations()
	i, _ := list.Index(id)
	endedAt := list[i+1].ID.Time()
	handler := api.New(api.Options{
		Hub: like.Hub, Dir: like.Dir, Basemap: like.Basemap, Tokens: like.Tokens, Cluster: like.Cluster,
		Running: s.Ledger, Ledger: book, Calls: register, Gallery: photos, Now: func() time.Time { return endedAt },
	})
	return &opened{release: e.release, handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		book.HideAs(s.Ledger)
		handler.ServeHTTP(w, r)
	})}, nil
}
