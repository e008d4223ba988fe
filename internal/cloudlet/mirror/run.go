package mirror

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/serve"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
)

// Run runs a mirror until ctx ends.
func Run(ctx context.Context, cfg *config.Mirror) (err error) {
	log, err := store.OpenCopy(cfg.Dir, store.WithSize(cfg.Disk.Bytes()))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	server, err := NewServer(log, cfg.Key, cfg.CloudletKey)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cfg.Listen)
	if err != nil {
		return err
	}

	slog.Info("mirror started", "of", cfg.ID, "listen", cfg.Listen, "http", cfg.HTTP, "saved", log.Head())
	mux := http.NewServeMux()
	status.Routes(mux, status.Token(cfg.Token), func() error { return nil }, func() status.Node {
		return status.Mirror{Of: cfg.ID, Linked: server.Linked(), Log: status.Of(log)}
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serve.HTTP(ctx, cfg.HTTP, mux) })
	server.Serve(ctx, listener)
	return group.Wait()
}
