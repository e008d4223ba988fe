// Package cloudlet is the node in the field. It saves the reports of nearby
// phones, and answers its hub's questions about them over a slow link.
//
// A report passes through intake into store, and is read back by votes when
// the rounds ask about its epoch. Its photos leave through album.
package cloudlet

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/intake"
	"crest/internal/cloudlet/store"
	"crest/internal/config"
	"crest/internal/link"
	"crest/internal/rules"
	"crest/internal/serve"
)

// Run runs a cloudlet that dials the given hubs, until ctx ends. It takes
// reports whether or not a hub is in reach.
func Run(ctx context.Context, cfg *config.Cloudlet, hubs []string) (err error) {
	first, err := rules.Load(cfg.Rules)
	if err != nil {
		return err
	}
	log, err := store.Open(cfg.Dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()

	uplink, err := newUplink(cfg, log, first)
	if err != nil {
		return err
	}
	dialer, err := link.NewDialer(link.CloudletOptions{
		Hubs: hubs, KeyFile: cfg.Key, Dir: cfg.Dir, HubKeys: cfg.HubKeys, Epoch: first.Settings.Epoch(), Uplink: cfg.Uplink,
		OnClock: func(hubTime, at time.Time, roundTrip time.Duration) {
			if err := log.SetClock(hubTime, at, roundTrip); err != nil {
				slog.Error("cannot save the hub's time", "error", err)
			}
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dialer.Close()) }()

	slog.Info("cloudlet started", "id", cfg.ID, "http", cfg.HTTP, "saved", log.Head())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serve.HTTP(ctx, cfg.HTTP, routes(cfg.ID, log)) })
	group.Go(func() error { return uplink.run(ctx, dialer) })
	return group.Wait()
}

// routes serves only once the log is open, so a cloudlet that is alive is ready.
func routes(id string, log *store.Store) http.Handler {
	ok := func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("ok\n")) }
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", ok)
	mux.HandleFunc("GET /readyz", ok)
	mux.Handle("/", intake.New(id, log))
	return mux
}
