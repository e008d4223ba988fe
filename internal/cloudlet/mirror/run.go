package mirror

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/serve"
	"crest/internal/cloudlet/lan"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// Run runs a mirror until ctx ends. The process may become a release that its cloudlet has sent.
func Run(ctx context.Context, cfg *config.Mirror) error {
	s := stage.Open(cfg.Dir, release.Trust{Cluster: cfg.Cluster, PublicKey: cfg.ReleaseKey})
	return s.Run(ctx, func(ctx context.Context) error { return run(ctx, cfg, s) })
}

func run(ctx context.Context, cfg *config.Mirror, releases *stage.Stage) (err error) {
	log, err := store.OpenCopy(cfg.Dir, store.WithSize(cfg.Disk.Bytes()))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	server, err := NewServer(log, cfg.Key, cfg.CloudletKey)
	if err != nil {
		return err
	}
	certificate, err := lan.OwnCertificate(cfg.Dir)
	if err != nil {
		return err
	}
	if err := releases.Started(); err != nil {
		return err
	}
	server.follower = &follower{stage: releases, log: log, retryAt: time.Now().Add(retryAfter), due: make(chan release.Signed, 1)}
	server.tls.NextProtos = append(server.tls.NextProtos, releaseProtocol)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cfg.Listen)
	if err != nil {
		return err
	}

	slog.Info("mirror started", "of", cfg.ID, "listen", cfg.Listen, "http", cfg.HTTP, "saved", log.Head(), "certificate_sha256", lan.Fingerprint(certificate))
	mux := http.NewServeMux()
	status.Routes(mux, status.Token(cfg.Token), func() error { return nil }, func() status.Node {
		return status.Mirror{Of: cfg.ID, Linked: server.Linked(), Log: status.Of(log)}
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serve.Both(ctx, cfg.HTTP, lan.ServerTLS(certificate, cfg.Token), mux) })
	group.Go(func() error { return server.follower.follow(ctx, server.Linked) })
	server.Serve(ctx, listener)
	return group.Wait()
}
