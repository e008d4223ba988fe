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
	"crest/internal/hub/edge"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/hub/matchmaker"
	"crest/internal/hub/memo"
	"crest/internal/hub/ranker"
	"crest/internal/hub/recovery"
	"crest/internal/hub/streets"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// lead takes the cloudlets' links and publishes, until ctx ends or the other
// hubs stop following. It starts from the ledger alone.
func (h *hub) lead(ctx context.Context) error {
	if h.clock.Doubting() {
		voters := func() int { return len(h.members.Roster().In(config.Voting)) }
		poll := fleetclock.Poll{Clock: h.clock, Ledger: h.ledger, Witness: h.members.Witness, Links: h.pollOptions, Voters: voters}
		if err := poll.Run(ctx); err != nil {
			return err
		}
	}
	for h.clock.Tell().Fleet.IsZero() {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return nil
		}
	}
	err := h.recovery.PrepareLedger(ctx)
	for err == nil && ctx.Err() == nil {
		if h.ledger.Integrity() == ledger.Lost {
			slog.Error(recovery.ErrLost.Error())
			sleep.For(ctx, time.Minute)
			continue
		}
		h.clock.NotBefore(fleetclock.Passed(h.ledger, h.members.Witness))
		err = h.rank(ctx)
		if more, ok := errors.AsType[*memo.Recall](err); ok {
			err = h.recovery.TakeBack(more.Reach)
		} else if errors.Is(err, fleetclock.ErrStepped) {
			err = nil
		}
	}
	if errors.Is(err, ranking.ErrFetching) {
		return &consensus.Handover{Why: "a ranking needs history that this hub is still fetching"}
	}
	// A step that was in doubt may have been committed since, which makes the next one stale.
	if errors.Is(err, ledger.ErrUnavailable) || h.members.Node != nil && errors.Is(err, ledger.ErrStale) {
		slog.Warn("standing down", "error", err)
		return nil
	}
	return err
}

func (h *hub) linkOptions() link.HubOptions {
	// A lone hub keeps its budgets with the witness, so that losing its disk does not refill them.
	options := link.HubOptions{
		Addr: h.cfg.Link, KeyFile: h.cfg.Key, Dir: h.cfg.Witness, CopyDir: h.cfg.Dir, Epoch: h.ledger.FirstRules().Settings.Epoch(),
		Now: h.clock.Now, SharedTCP: h.sharedTCP, OutKbps: h.cfg.OutKbps,
		Amending: func(id string) bool { m, _ := h.ledger.Member(id); return m.Amended != nil && m.Amended.Pending },
	}
	if h.members.Node != nil {
		options.Dir, options.Leadership, options.Port = h.cfg.Dir, h.members.Node, h.members.Port
		options.LedBefore, options.Spare = h.ledger.Latest() != nil, h.spare
		options.Introduce = h.members.FetchIntroduction
	}
	options.Cloudlets, options.Revoked = edge.Admitted(h.ledger.Fleet(), h.ledger.Latest())
	options.Revoked = edge.StillShutOut(h.ledger, options.Revoked, h.clock.Now(), func(string) bool { return true })
	return options
}

// pollOptions also take the cloudlets of a new cluster, which the ledger has yet to enrol.
func (h *hub) pollOptions() link.HubOptions {
	options := h.linkOptions()
	if !fleetclock.HasHistory(h.ledger, h.members.Witness) && len(h.ledger.Fleet()) == 0 {
		options.Cloudlets = h.cfg.Cloudlets
	}
	return options
}

func (h *hub) rank(ctx context.Context) (err error) {
	following, err := h.operations.NewLead(ctx)
	if err != nil {
		return err
	}
	listener, err := link.Listen(h.linkOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, listener.Close()) }()

	defer h.ledger.ExpectRankings(h.clock.Now)()
	uplinks := edge.Uplinks(h.ledger)
	collector := calls.NewCollector(h.calls, h.clock.Now, h.ledger)
	collector.Uplink, collector.Locate = uplinks, streets.Locator(h.cfg.AddressBook, h.currentRules)
	collector.RealInTheDrill = h.ledger.RealInTheDrill
	postman := calls.NewPostman(h.calls, h.clock.Now, uplinks)
	corrections := matchmaker.New(h.ledger, h.clock.Now)
	memos := memo.NewKeeper(h.ledger, h.members.MemoKeys, h.members.Directory, listener, h.clock.Now, collector.Waiting)
	memos.Gate = following.Admit
	carried := custody.New(h.ledger, h.clock.Now)
	links := edge.NewLinks(listener, memos)
	if h.succession != nil {
		h.succession.Begin(links)
	}
	releases := h.leadRollout(links)
	h.router.SetLinks(links)
	defer h.router.SetLinks(nil)
	group, ctx := errgroup.WithContext(ctx)
	go h.collectBeforeCuts(ctx)
	group.Go(func() error {
		return links.Accept(ctx, func(conn *link.Conn, asker *dispatch.Asker) {
			releases.Meet(conn, asker)
			following.Meet(conn, asker, func() {
				if collector.Meet(ctx, conn.Peer(), asker); conn.Foreign() {
					return
				}
				h.gallery.Connected(conn)
				carried.Meet(conn.Peer(), asker)
				h.minority.Hall().Meet(ctx, conn.Peer(), asker)
				postman.Meet(conn.Peer(), asker)
				corrections.Meet(conn.Peer(), asker)
			})
		})
	})
	group.Go(func() error { following.Run(ctx); return nil })
	group.Go(func() error { return memos.Run(ctx) })
	group.Go(func() error { releases.Run(ctx); return nil })
	group.Go(func() error { return h.clock.AwaitStep(ctx) })
	if h.placement != nil {
		group.Go(func() error { return h.placement.Watch(ctx, links, listener.Silenced, h.clock.Now) })
		group.Go(func() error { h.succession.Run(ctx, links, h.awaitsRanking); return nil })
	}
	group.Go(func() error {
		if err := h.recovery.Confirm(ctx, memos, listener.Silenced); err != nil || ctx.Err() != nil {
			return err
		}
		if err := collector.Begin(h.ledger.Marks(), h.ledger.Latest()); err != nil {
			return err
		}
		group.Go(func() error { return collector.Run(ctx) })
		group.Go(func() error { h.operations.Recall(ctx); return nil })
		group.Go(func() error { postman.Run(ctx, h.ledger); return nil })
		group.Go(func() error { memos.Steward.Run(ctx); return nil })
		group.Go(func() error { return carried.Run(ctx) })
		group.Go(func() error { corrections.Run(ctx); return nil })
		group.Go(func() error { h.gallery.Lead(ctx); return nil })
		group.Go(func() error { h.webhooks.Run(ctx); return nil })
		group.Go(func() error { links.TellHidden(ctx, h.ledger); return nil })
		group.Go(func() error { h.fetchFromRetired(ctx); return nil })
		r := ranker.New(h.ledger, h.votes, h.gallery, links, h.clock, &h.failures)
		r.HasCallsAt = h.calls.HasMoreAt
		if r.Canvasser = h.reports.Service.Canvasser(); h.members.Node != nil {
			r.HubsAreFar, r.Understudy = h.members.Node.IsFar, h.understudy
		}
		group.Go(func() error { r.Canvasser.Run(ctx); return nil })
		return r.Run(ctx, h.asker)
	})
	return group.Wait()
}

// awaitsRanking is true from just before an epoch's end until its ranking is committed, but for no longer than a failover takes.
func (h *hub) awaitsRanking() bool {
	now, settings, latest := h.clock.Now(), h.ledger.FirstRules().Settings, h.ledger.Latest()
	ended := settings.EpochOf(now.Add(min(300*time.Millisecond, settings.Epoch()/20))) - 1
	return latest != nil && latest.Epoch < ended && now.Sub(settings.End(ended)) < min(10*time.Second, settings.Epoch()/2)
}

func (h *hub) currentRules() *rules.Rules {
	return h.ledger.RulesFor(h.ledger.FirstRules().Settings.EpochOf(h.clock.Now()))
}
