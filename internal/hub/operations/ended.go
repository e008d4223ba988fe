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
	"crest/internal/model/operation"
)

// openDir, in an ended operation's folder, has its live file and its index of calls while it is being read.
const openDir = "open"

// Read serves a request from an ended operation, with the API that it had. like has the hub's own options.
func (s *Service) Read(id operation.ID, like api.Options, w http.ResponseWriter, request *http.Request) error {
	return s.reading.serve(id, func() (*opened, error) { return s.open(id, like) }, w, request)
}

func (s *Service) open(id operation.ID, like api.Options) (_ *opened, err error) {
	dir := filepath.Join(folderOf(s.Config.Dir, id), openDir)
	undo := []func() error{func() error { return os.RemoveAll(dir) }}
	release := func() {
		for _, step := range slices.Backward(undo) {
			_ = step() // Nothing in it is worth keeping.
		}
	}
	defer func() {
		if err != nil {
			release()
		}
	}()
	book, err := s.Ledger.OpenEnded(id, dir)
	if err != nil {
		return nil, err
	}
	undo = append(undo, book.Close)
	register, err := calls.Open(dir, book)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	followed := make(chan error, 1)
	go func() { followed <- register.Follow(ctx) }()
	undo = append(undo, func() error { stop(); return errors.Join(<-followed, register.Close()) })
	photos, err := gallery.Open(filepath.Join(folderOf(s.Config.Dir, id), diskspace.GalleryDir), nil, book)
	if err != nil {
		return nil, err
	}
	undo = append(undo, photos.Close)
	_ = register.CatchUp(ctx, calls.Patience) // A long one says that its calls are partial, or answers 503, until it has sorted them.
	list := s.Ledger.Operations()
	i, _ := list.Index(id)
	endedAt := list[i+1].ID.Time()
	handler := api.New(api.Options{
		Hub: like.Hub, Dir: like.Dir, Basemap: like.Basemap, Tokens: like.Tokens, Cluster: like.Cluster,
		Running: s.Ledger, Ledger: book, Calls: register, Gallery: photos, Now: func() time.Time { return endedAt },
	})
	return &opened{release: release, handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		book.HideAs(s.Ledger)
		handler.ServeHTTP(w, r)
	})}, nil
}
