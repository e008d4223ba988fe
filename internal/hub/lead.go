package hub

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/sleep"
	"crest/internal/hub/calls"
	"crest/internal/hub/consensus"
	"crest/internal/hub/custody"
	"crest/internal/hub/ledger"
	"crest/internal/hub/matchmaker"
	"crest/internal/link"
	"crest/internal/model/dispatch"
	"crest/internal/model/ranking"
)

// lead takes the cloudlets' links and publishes, until ctx ends or the other
// hubs stop following. It starts from the ledger alone.
func (h *hub) lead(ctx context.Context) error {
	if h.clock.doubting() {
		if err := h.checkWallClocks(ctx); err != nil {
			return err
		}
	}
	for h.clock.tell().Fleet.IsZero() {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return nil
		}
	}
	err := h.takeStock(ctx)
	for err == nil && ctx.Err() == nil {
		if h.ledger.Integrity() == ledger.Lost {
			slog.Error(errLost.Error())
			sleep.For(ctx, time.Minute)
			continue
		}
		h.clock.notBefore(h.passed())
		err = h.rank(ctx)
		if more, ok := errors.AsType[*recall](err); ok {
			err = h.takeBack(more.reach)
		} else if errors.Is(err, errClockStepped) {
			err = nil
		}
	}
	if errors.Is(err, ranking.ErrFetching) {
		return &consensus.Handover{Why: "a ranking needs history that this hub is still fetching"}
	}
	// A step that was in doubt may have been committed since, which makes the next one stale.
	if errors.Is(err, ledger.ErrUnavailable) || h.node != nil && errors.Is(err, ledger.ErrStale) {
		slog.Warn("standing down", "error", err)
		return nil
	}
	return err
}

// takeStock readies the ledger for this hub's steps.
func (h *hub) takeStock(ctx context.Context) error {
	if err := h.reincarnateIfBehind(ctx); err != nil {
		return err
	}
	if err := h.ledger.Claim(h.cluster); err != nil {
		return err
	}
	if integrity := h.ledger.Integrity(); integrity == ledger.Whole || integrity == ledger.Unconfirmed && h.firstStart && h.ledger.Reach().Guessed == 0 {
		if err := h.ledger.Confirm(h.clock.now()); err != nil {
			return err
		}
	}
	if renewed, err := h.ledger.RenewLexicon(h.clock.now()); err != nil {
		return err
	} else if renewed {
		slog.Info("the lexicon was an earlier release's built-in one, so this release's takes its place")
	}
	return h.ledger.Adopt(h.cfg.Cloudlets)
}

// reincarnateIfBehind deals with a ledger that no other hub can bring up to its witness.
func (h *hub) reincarnateIfBehind(ctx context.Context) error {
	record := h.witness.Record()
	reached := record.Reach
	if record.Heard.Facts > max(reached.Facts, h.ledger.Facts()) { // No witness knows what those facts gave out.
		reached = reached.Join(reachBy(h.clock.latest(), h.ledger.FirstRules().Settings)).Join(ledger.Reach{Facts: record.Heard.Facts})
	}
	if h.ledger.Reach().Covers(reached) {
		return nil
	}
	slog.Warn("the ledger is empty or older than it was, so a new incarnation begins; make any lost rulings, rules and tokens again",
		"after_epoch", reached.Epoch, "after_event", reached.LastID)
	return h.ledger.Resume(reached, h.newestTrace(ctx), h.clock.latest())
}

func (h *hub) linkOptions() link.HubOptions {
	// A lone hub keeps its budgets with the witness, so that losing its disk does not refill them.
	options := link.HubOptions{
		Addr: h.cfg.Link, KeyFile: h.cfg.Key, Dir: h.cfg.Witness, CopyDir: h.cfg.Dir, Epoch: h.ledger.FirstRules().Settings.Epoch(),
		Now: h.clock.now, SharedTCP: h.sharedTCP, OutKbps: h.cfg.OutKbps,
		Amending: func(id string) bool { m, _ := h.ledger.Member(id); return m.Amended != nil && m.Amended.Pending },
	}
	if h.node != nil {
		options.Dir, options.Leadership, options.Port = h.cfg.Dir, h.node, h.port
		options.LedBefore, options.Spare = h.ledger.Latest() != nil, h.spare
		options.Introduce = h.fetchIntroduction
	}
	options.Cloudlets, options.Revoked = admitted(h.ledger.Fleet(), h.ledger.Latest())
	options.Revoked = stillShutOut(h.ledger, options.Revoked, h.clock.now())
	return options
}

func (h *hub) rank(ctx context.Context) (err error) {
	listener, err := link.Listen(h.linkOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, listener.Close()) }()

	began := time.Now()
	collector := calls.NewCollector(h.calls, h.clock.now, func() bool { return h.rankingDue(began) })
	collector.Uplink, collector.Locate = h.uplinkOf, h.locateCalls
	postman := calls.NewPostman(h.calls, h.clock.now, h.uplinkOf)
	corrections := matchmaker.New(h.ledger, h.clock.now)
	remembered := newHistory(h.ledger, h.memoKeys, h.directory, listener, h.clock.now, collector.Waiting)
	carried := custody.New(h.ledger, h.clock.now)
	links := newLinks(listener, remembered)
	releases := h.leadRollout(links)
	h.links.Store(links)
	defer h.links.Store(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return links.accept(ctx, func(conn *link.Conn, asker *dispatch.Asker) {
			releases.Meet(conn, asker)
			if collector.Meet(ctx, conn.Peer(), asker); conn.Foreign() {
				return
			}
			h.gallery.Connected(conn)
			carried.Meet(conn.Peer(), asker)
			h.hall().Meet(ctx, conn.Peer(), asker)
			postman.Meet(conn.Peer(), asker)
			corrections.Meet(conn.Peer(), asker)
		})
	})
	group.Go(func() error { return remembered.run(ctx) })
	group.Go(func() error { releases.Run(ctx); return nil })
	group.Go(func() error { return h.clock.awaitStep(ctx) })
	if h.reach != nil {
		group.Go(func() error { return h.reach.watch(ctx, links, listener.Silenced) })
	}
	group.Go(func() error {
		if err := h.confirm(ctx, remembered, listener.Silenced); err != nil || ctx.Err() != nil {
			return err
		}
		if err := collector.Begin(h.ledger.Marks(), h.ledger.Latest()); err != nil {
			return err
		}
		group.Go(func() error { return collector.Run(ctx) })
		group.Go(func() error { postman.Run(ctx, func() bool { return h.rankingDue(began) }); return nil })
		group.Go(func() error { remembered.steward.Run(ctx); return nil })
		group.Go(func() error { return carried.Run(ctx) })
		group.Go(func() error { corrections.Run(ctx); return nil })
		group.Go(func() error { return h.gallery.Lead(ctx) })
		group.Go(func() error { h.tellHidden(ctx, links); return nil })
		ranker := newRanker(h.ledger, h.votes, h.gallery, links, h.clock, &h.failures)
		ranker.canvasser = h.asker.inquiries.Canvasser()
		group.Go(func() error { ranker.canvasser.Run(ctx); return nil })
		return ranker.run(ctx, h.asker)
	})
	return group.Wait()
}

// rankingDue is true from just before an epoch's end until its ranking is committed, but for no longer than
// that usually takes: from the end, or from when this hub began to take links.
func (h *hub) rankingDue(began time.Time) bool {
	now, settings, latest := h.clock.now(), h.ledger.FirstRules().Settings, h.ledger.Latest()
	ended := settings.EpochOf(now.Add(min(time.Second, settings.Epoch()/20))) - 1
	return latest != nil && latest.Epoch < ended && min(now.Sub(settings.End(ended)), time.Since(began)) < min(2*time.Second, settings.Epoch()/8)
}
