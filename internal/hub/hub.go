// Package hub is the summarizer. It runs the rounds over its cloudlets' links,
// commits each ranking to the ledger, fetches photos into the gallery, and
// serves the API and the board.
package hub

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"crest/internal/config"
	"crest/internal/hub/api"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/rules"
	"crest/internal/serve"
)

// Run runs a hub until ctx ends.
func Run(ctx context.Context, cfg *config.Hub) (err error) {
	first, err := rules.Load(cfg.Rules)
	if err != nil {
		return err
	}
	book, err := ledger.Open(cfg.Dir, first)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, book.Close()) }()

	photos, err := gallery.Open(filepath.Join(cfg.Dir, "gallery"), cfg.Cloudlets)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, photos.Close()) }()

	clock := newClock(book.Latest())
	listener, err := link.Listen(link.HubOptions{
		Addr: cfg.Link, KeyFile: cfg.Key, Dir: cfg.Dir, Epoch: first.Settings.Epoch(), Cloudlets: cfg.Cloudlets, Now: clock.now,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, listener.Close()) }()

	slog.Info("hub started", "id", cfg.ID, "http", cfg.HTTP, "link", cfg.Link, "cloudlets", len(cfg.Cloudlets))
	links := newLinks(listener)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return links.accept(ctx, photos.Connected) })
	group.Go(func() error { return newRanker(cfg.Cloudlets, book, photos, links, clock).run(ctx) })
	group.Go(func() error {
		return serve.HTTP(ctx, cfg.HTTP, api.New(api.Options{Ledger: book, Gallery: photos, Token: cfg.Token, Now: clock.now}))
	})
	return group.Wait()
}
