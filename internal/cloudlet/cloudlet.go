// Package cloudlet is the node in the field. It saves the reports of nearby
// phones, and answers its hub's questions about them over a slow link.
//
// A report passes through intake into store, and is read back by votes when
// the rounds ask about its epoch. Its photos leave through photoserver. With a
// mirror, the store's mode says when the log may be shown to a hub.
package cloudlet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/carrier"
	"crest/internal/cloudlet/intake"
	"crest/internal/cloudlet/lan"
	"crest/internal/cloudlet/mirror"
	"crest/internal/cloudlet/newcomer"
	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/portal"
	"crest/internal/cloudlet/remote"
	"crest/internal/cloudlet/sms"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/homeward"
	"crest/internal/model/rules"
	"crest/internal/photo/hidden"
	"crest/internal/rounds"
	"crest/internal/upgrade/stage"
)

func run(ctx context.Context, amended *remote.Amended, releases *stage.Stage, hubs []string, following link.Following, newDesk func(*Site) Desk) (err error) {
	cfg := amended.Settings
	first, err := rules.Load(cfg.Rules)
	if err != nil {
		return err
	}
	own, err := rounds.Compact(first)
	if err != nil {
		return err
	}
	frame := first.Frame()
	first = own.With(&rules.Rules{Sites: first.Sites})
	open := store.Open
	if cfg.Mirror != nil {
		open = store.OpenMirrored
	}
	token := status.Token(cfg.Token)
	health := &health{id: cfg.ID, instance: rand.Uint64(), amended: amended, stage: releases, limiter: newcomer.New(cfg.Gateways, token.Opens)}
	pleas := &pleaSorter{rules: health.rules.Load, hasCalled: health.hasCalled}
	log, err := open(cfg.Dir, store.WithProducer(cfg.ID), store.WithPleas(pleas.isPlea), store.WithSize(cfg.Disk.Bytes()),
		store.WithWitness(cfg.Witness, config.ClusterID(cfg.Cluster, cfg.HubKeys)+"/"+cfg.ID), store.WithSite(cfg.Site, cfg.MovedFrom))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()

	if health.operation, err = enterOperation(log, first.Settings); err != nil {
		return err
	}
	health.firstHasEnded = recallOperation(cfg.Witness, config.ClusterID(cfg.Cluster, cfg.HubKeys), health.operation.ID)
	amended.MoveTo = log.MoveTo
	maintain := log.Mend
	health.log, health.local = log, lan.New(cfg.Local, cfg.Gateways, cfg.Dir)
	health.takeHidden = hidden.Take(filepath.Join(log.Dir(), LocalDir))
	held := heldFiles{cfg.Dir}
	health.inherited.Store(held.inherited(first))
	newResponder := func() *rounds.Responder {
		older, kept := held.vocabularies(own)
		inUse := held.inUse(older, kept)
		health.rules.Store(cmp.Or(inUse, health.inherited.Load(), own).With(&rules.Rules{Sites: withOwnSite(first.Sites, cfg.ID, log)}))
		health.words.Store(cmp.Or(inUse, own))
		return rounds.NewResponderWith(cfg.ID, rounds.NewLibrary(), frame, held.sets(), older, kept).SetUpWith(own)
	}
	responder := newResponder()
	if m := cfg.Mirror; m != nil {
		if health.keeper, err = mirror.NewKeeper(log, cfg.Key, m.Address, m.PublicKey); err != nil {
			return err
		}
		maintain = health.keeper.Run
	}
	following.Files = []string{cfg.Witness + ".hubs", filepath.Join(cfg.Dir, "hubs")}
	dialer, err := link.NewDialer(link.CloudletOptions{
		Hubs: hubs, KeyFile: cfg.Key, Dir: cfg.Dir, HubKeys: cfg.HubKeys, Epoch: first.Settings.Epoch(), Uplink: cfg.Uplink,
		MemoFile: filepath.Join(cfg.Dir, "cluster-history"), Neighbours: cfg.Neighbours,
		Now:       log.Now,
		Following: following,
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
	health.dialer = dialer
	forCallers, err := health.openReplies(cfg)
	if err != nil {
		return err
	}

	if health.outbox, err = outbox.Open(cfg.Dir); err != nil {
		return err
	}
	operations, _ := log.Operations()
	health.outbox.Wants = homeward.Outlasting(operations, first.Settings)
	if log.KeepsCalls() && !health.outbox.HasHeardOf(cfg.ID) { // The switch has left behind what its staff knew of them.
		health.outbox.Watch([]string{cfg.ID})
	}
	site := &Site{Config: cfg, Log: log, Outbox: health.outbox, health: health, frame: frame}
	desk := newDesk(site)

	if err := releases.Started(); err != nil {
		return err
	}
	health.upgrader = remote.NewUpgrader(releases, first.Settings.Epoch(), log.Spare)
	slog.Info("cloudlet started", "id", cfg.ID, "http", cfg.HTTP, "saved", log.Head())
	mux := http.NewServeMux()
	metrics := status.Routes(mux, token, health.ready, health.describe)
	reports := intake.New(intake.Options{Producer: cfg.ID, Store: log, Limiter: health.limiter, Rules: health.rulesForSenders, Metrics: metrics, Linked: health.serves, Replies: forCallers})
	carrier.Routes(mux, carrier.Options{
		Log: log, Rules: health.rules.Load, HasToken: token.Opens, Linked: health.serves,
		Cluster: config.ClusterID(cfg.Cluster, cfg.HubKeys), HubKeys: func() []string { _, keys := dialer.Hubs(); return keys }, Outbox: health.outbox, IsGone: health.outbox.IsGone,
	})
	mux.Handle("POST /v1/position", token.Guard(amended.Position))
	mux.Handle("/local/", lan.Private(desk))
	mux.Handle("/v1/local/", lan.Private(desk))
	mux.Handle("/", health.local.Only(portal.Lead(reports), token.Opens))
	group, ctx := errgroup.WithContext(ctx)
	if cfg.SMS != nil {
		texts := sms.New(*cfg.SMS, log, health.rulesForSenders, health.replies.AnswersAfter)
		texts.WasTexted, texts.NoteTexted = health.replies.WasTexted, health.outbox.NoteTexted
		health.untexted = texts.Untexted
		mux.Handle(sms.Path, texts)
		group.Go(func() error { texts.Run(ctx); return nil })
	}
	group.Go(func() error { return listen(ctx, cfg, mux) })
	group.Go(func() error { health.local.FindHubs(ctx, hubs); return nil })
	group.Go(func() error { desk.Run(ctx); return nil })
	group.Go(func() error { site.seekStandIn(ctx); return nil })
	group.Go(func() error { lendForFloods(ctx, log); return nil })
	group.Go(func() error { log.KeepErasing(ctx, health.eraseBesideTheLog); return nil })
	group.Go(func() error { log.Scrub(ctx); return nil })
	group.Go(func() error { return health.stopWhenDue(ctx) })
	group.Go(func() error {
		return health.stopAtNextOperation(ctx, operations, cfg.Post != nil && cfg.Post.Listen != "")
	})
	group.Go(func() error { return health.proveRelease(ctx) })
	if cfg.Mirror != nil {
		group.Go(func() error { health.keeper.OfferReleases(ctx, releases); return nil })
		group.Go(func() error { health.keeper.KeepOutbox(ctx, health.outbox); return nil })
	}
	group.Go(func() error { health.tellHub(ctx); return nil })
	group.Go(func() error {
		whileHolding := func(ctx context.Context) error { return health.sendHeldCalls(ctx, cfg) }
		return whileNumbering(ctx, log, whileHolding, func(ctx context.Context, outdated <-chan struct{}) error {
			if health.keeper.TookRules() {
				responder = newResponder()
			}
			for ctx.Err() == nil {
				if err := newUplink(cfg, health, responder, outdated).run(ctx, dialer); err != nil {
					return err
				}
			}
			return nil
		})
	})

	// The mirror is kept until the last receipt has been sent.
	upkeep, stop := context.WithCancel(context.WithoutCancel(ctx))
	var maintaining sync.WaitGroup
	maintaining.Go(func() { maintain(upkeep) })
	defer maintaining.Wait()
	defer stop()
	return group.Wait()
}

// withOwnSite returns the first sites, with the cloudlet where its log knows it to be. They serve until a hub has sent its own.
func withOwnSite(first map[string]geo.Point, id string, log *store.Store) map[string]geo.Point {
	site := log.Site()
	if site == nil {
		return first
	}
	sites := map[string]geo.Point{}
	maps.Copy(sites, first)
	sites[id] = geo.Point(*site)
	return sites
}

// whileNumbering runs fn whenever the log is fit to be ranked. It starts fn
// afresh if the log is rewritten, since what fn has read or said may be wrong then.
// whileHolding takes its place while reports are held.
func whileNumbering(ctx context.Context, log *store.Store, whileHolding func(context.Context) error, fn func(ctx context.Context, outdated <-chan struct{}) error) error {
	for ctx.Err() == nil {
		mode, ended := log.Mode()
		group, term := errgroup.WithContext(ctx)
		term, cancel := context.WithCancel(term)
		switch mode {
		case store.Numbering:
			group.Go(func() error { return fn(term, ended) })
		case store.Holding:
			group.Go(func() error { return whileHolding(term) })
		}
		select {
		case <-ended:
		case <-term.Done():
		}
		cancel()
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
