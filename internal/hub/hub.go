package hub

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/serve"
	machineclock "crest/internal/cloudlet/clock"
	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/api"
	"crest/internal/hub/calls"
	"crest/internal/hub/desk"
	"crest/internal/hub/diskspace"
	"crest/internal/hub/edge"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/fleetquery"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
	"crest/internal/hub/monitor"
	"crest/internal/hub/operations"
	"crest/internal/hub/peers"
	"crest/internal/hub/placement"
	"crest/internal/hub/ranker"
	"crest/internal/hub/recovery"
	"crest/internal/hub/rollout"
	"crest/internal/hub/votestore"
	"crest/internal/hub/webhook"
	"crest/internal/hub/witness"
	"crest/internal/link"
	"crest/internal/link/budget"
	"crest/internal/model/config"
	"crest/internal/model/health"
	"crest/internal/model/rules"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// hub holds the parts that last as long as the process.
type hub struct {
	cfg        *config.Hub
	ledger     *ledger.Ledger
	gallery    *gallery.Gallery
	calls      *calls.Register
	votes      *votestore.Store
	clock      *fleetclock.Clock
	watch      *fleetclock.Watch
	members    *membership.Service
	recovery   *recovery.Service
	minority   *desk.Minority
	monitor    *monitor.Monitor
	router     edge.Router
	asker      *ranker.Asker
	reports    *fleetquery.Reports
	failures   ranker.Failures
	releases   *stage.Stage
	rollout    *rollout.Rollout
	webhooks   *webhook.Pusher
	operations *operations.Service
	// certificate is nil at a hub that serves plain HTTP.
	certificate *tls.Certificate
	// placement, succession, understudy and spare are nil at a lone hub.
	placement  *placement.Placement
	succession *edge.Succession
	understudy *ranker.Understudy
	spare      *budget.Spare
	// sharedTCP is set if cloudlets whose UDP is blocked call on the API's port.
	sharedTCP *link.SharedTCP
}

// Run runs a hub until ctx ends. The process may become a release that the hub has been sent.
func Run(ctx context.Context, cfg *config.Hub) error {
	roster, err := membership.NewKeeper(cfg)
	if err != nil {
		return err
	}
	diskspace.ShedBallast(cfg.Dir)
	s := stage.Open(cfg.Dir, release.Trust{Cluster: roster.Cluster, PublicKey: cfg.ReleaseKey})
	return s.Run(ctx, func(ctx context.Context) error {
		return recovery.Restarting(cfg.Dir, func() error { return run(ctx, cfg, s) })
	})
}

// run opens what a hub has on disk, and then serves.
func run(ctx context.Context, cfg *config.Hub, s *stage.Stage) (err error) {
	closing := func(closer io.Closer) { err = errors.Join(err, closer.Close()) }
	first, err := rules.Load(cfg.Rules)
	if err != nil {
		return err
	}
	roster, err := membership.NewKeeper(cfg)
	if err != nil {
		return err
	}
	h := &hub{cfg: cfg, releases: s}
	if cfg.TLS != nil {
		certificate, err := tls.LoadX509KeyPair(cfg.TLS.Cert, cfg.TLS.Key)
		if err != nil {
			return err
		}
		h.certificate = &certificate
	}
	if roster.Witness, err = witness.Open(cfg.Witness); err != nil {
		return err
	}
	defer closing(roster.Witness)

	if err := roster.Load(nil); err != nil {
		return err
	}
	if err := recovery.SetAsideIfReplaced(roster); err != nil {
		return err
	}
	if h.ledger, err = ledger.Open(cfg.Dir, first); err != nil {
		return err
	}
	defer closing(h.ledger)
	if err := h.ledger.CheckCluster(roster.Cluster, cfg.Cloudlets); err != nil {
		return fmt.Errorf("%s: %w; move that folder away, or use its own settings", cfg.Dir, err)
	}
	if err := operations.Enter(cfg.Dir, h.ledger); err != nil {
		return err
	}
	h.recovery = &recovery.Service{Config: cfg, Witness: roster.Witness, Ledger: h.ledger}
	if err := h.recovery.Begin(); err != nil {
		return err
	}

	if h.gallery, err = gallery.Open(filepath.Join(cfg.Dir, diskspace.GalleryDir), cfg.Cloudlets, h.ledger); err != nil {
		return err
	}
	defer closing(h.gallery)
	if h.calls, err = calls.Open(cfg.Dir, h.ledger); err != nil {
		return err
	}
	defer closing(h.calls)
	box, err := outbox.Open(cfg.Dir)
	if err != nil {
		return err
	}
	if err := s.Started(); err != nil {
		return err
	}

	h.startClock(roster)
	h.asker, h.members = ranker.NewAsker(h.ledger), membership.NewService(roster, h.ledger, h.clock, &h.router)
	h.operations = &operations.Service{Config: cfg, Members: h.members, Recovery: h.recovery, Ledger: h.ledger, Calls: h.calls, Clock: h.clock}
	h.minority = &desk.Minority{Config: cfg, Ledger: h.ledger, Calls: h.calls, Outbox: box, Clock: h.clock, Members: h.members, Withheld: h.recovery.Withheld}
	h.recovery.Clock, h.recovery.Members, h.recovery.Calls, h.recovery.Outbox, h.recovery.TakeLapsed = h.clock, h.members, h.calls, box, h.minority.TakeLapsed
	slog.Info("hub started", "id", cfg.ID, "cluster", roster.Cluster, "http", cfg.HTTP, "link", cfg.Link, "tls", cfg.TLS != nil)
	if !roster.IsLone() {
		return h.runWithOthers(ctx)
	}
	if err := h.recovery.PrepareAlone(ctx); err != nil {
		return err
	}
	return h.serve(ctx, h.lead)
}

func (h *hub) startClock(roster *membership.Keeper) {
	machine := machineclock.Local()
	h.clock = fleetclock.New(len(roster.Roster().In(config.Voting)), fleetclock.Passed(h.ledger, roster.Witness), machine.Uptime)
	// One of several hubs may lack a history that the others have, so it leaves the question to the leader.
	if fleetclock.HasHistory(h.ledger, roster.Witness) || !roster.IsLone() || fleetclock.IsFarAhead(time.Now()) {
		h.clock.Doubt()
	}
	h.watch = fleetclock.NewWatch(h.clock, h.ledger, h.cfg.Witness, machine.Boot)
}

// runWithOthers opens the ports of one of several hubs, and leads whenever they elect it.
func (h *hub) runWithOthers(ctx context.Context) (err error) {
	closing := func(closer io.Closer) { err = errors.Join(err, closer.Close()) }
	ranAlone := h.ledger.Reach().Facts > 0 && !h.members.HasHadOthers()
	if ranAlone && h.members.Roster().Number == 0 {
		return membership.ErrResized
	}
	if err := h.members.Save(h.members.Roster()); err != nil { // A copy may have been lost.
		return err
	}
	network, err := h.members.ListenToPeers()
	if err != nil {
		return err
	}
	defer closing(network)
	port, err := link.OpenPort(h.cfg.Link, h.cfg.Key, func() []config.Enrolled {
		keyed, _ := edge.Admitted(h.ledger.Fleet(), nil)
		return keyed
	})
	if err != nil {
		return err
	}
	defer closing(port)
	if h.spare, err = edge.OpenSpare(ctx, h.cfg.Witness, h.members.Witness.Copied(), h.ledger, network); err != nil {
		return err
	}
	defer closing(h.spare)
	h.gallery.Share(network)
	h.calls.Share(network)
	h.members.Join(network, port, h.hasSortedCalls)
	h.recovery.ShareTrace(network)
	h.placement = placement.New(h.ledger, port, network, h.members.Node)
	network.Spare.Share(peers.Line{Kbps: h.cfg.OutKbps, IsFar: h.members.Node.IsFar, RankingDue: h.awaitsRanking, Sent: h.router.MakeRoom, LinksWait: h.router.LinksWait})
	h.succession = edge.NewSuccession(network, h.members.Node.Successor, h.ledger.FirstRules().Settings.Epoch())
	edge.Forward(port, network, h.router.Leader)
	h.asker.Share(network, h.router.Leader)
	err = h.serve(ctx, func(ctx context.Context) error { return h.members.Node.Run(ctx, h.lead) })
	return recovery.SavingWinnersRoster(err, h.members.Keeper)
}

// serve runs what every hub does, leading or not, beside work. The first part that fails ends them all.
func (h *hub) serve(ctx context.Context, work func(context.Context) error) error {
	h.rollout, h.votes = h.newRollout(), votestore.New(h.cfg.Dir, h.members.Network)
	space := &diskspace.Keeper{Config: h.cfg, Ledger: h.ledger, Gallery: h.gallery, Votes: h.votes}
	h.monitor = &monitor.Monitor{
		Config: h.cfg, Ledger: h.ledger, Calls: h.calls, Gallery: h.gallery, Clock: h.clock, Network: h.members.Network, Node: h.members.Node,
		Sources: []func() []health.Trouble{h.recovery.Troubles, space.Troubles, h.rollout.Troubles, h.router.Troubles}, Shared: h.recovery.LostDecisions,
	}
	h.operations.Silent, h.operations.Held = operations.RollCall(&h.router), operations.AskHeld(&h.router)
	options := h.apiOptions(ctx)
	h.webhooks = api.NewPusher(options)
	listener, err := serve.Listen(ctx, h.cfg.HTTP)
	if err != nil {
		return err
	}
	if link.SamePort(h.cfg.HTTP, h.cfg.Link) {
		h.sharedTCP = link.ShareTCP(listener)
		listener = h.sharedTCP
	}
	if h.members.Port != nil {
		h.members.Port.ListenTCP(h.sharedTCP)
	}
	group, ctx := errgroup.WithContext(ctx)
	if h.succession != nil {
		h.understudy = &ranker.Understudy{
			Ledger: h.ledger, Votes: h.votes, Clock: h.clock, Briefings: h.succession.Given, Copy: h.members.Port.Copy,
			RankingDue: h.awaitsRanking, HearsLeader: h.members.Node.HearsLeader,
		}
		group.Go(func() error { h.understudy.Run(ctx); return nil })
	}
	h.monitor.Start(ctx)
	go space.Run(ctx) // Nothing waits for it, since a disk may hang.
	group.Go(func() error { return work(ctx) })
	group.Go(func() error { return h.votes.Run(ctx) })
	group.Go(func() error { return h.watch.Run(ctx) })
	group.Go(func() error { h.ledger.KeepHistory(ctx); return nil })
	group.Go(func() error { return h.members.StopOnceJoined(ctx) })
	group.Go(func() error { h.minority.Run(ctx, options); return nil })
	group.Go(func() error { return h.recovery.Run(ctx) })
	if h.members.Network != nil {
		group.Go(func() error { h.members.Run(ctx, h.recovery.IsLevel); return nil })
	}
	group.Go(func() error { return h.operations.Run(ctx) })
	group.Go(func() error { return h.rollout.Run(ctx) })
	group.Go(func() error { return h.monitor.StopAfterFailedWrite(ctx) })
	group.Go(func() error { return h.calls.Follow(ctx) })
	group.Go(func() error {
		return serve.On(ctx, listener, h.certificate, h.members.WithReminder(h.minority.WithFront(options, h.handler(options))))
	})
	return group.Wait()
}
