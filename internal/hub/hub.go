// Package hub is the summarizer. It runs the rounds over its cloudlets' links,
// commits each ranking to the ledger, fetches photos into the gallery, and
// serves the API and the board. Of several hubs, all serve, and the one that
// leads does the rest.
package hub

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/authority"
	"crest/internal/base/serve"
	machineclock "crest/internal/cloudlet/clock"
	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/calls"
	"crest/internal/hub/consensus"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/hub/rollout"
	"crest/internal/hub/witness"
	"crest/internal/link"
	"crest/internal/link/budget"
	"crest/internal/model/config"
	"crest/internal/model/rules"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// hub is what lasts as long as the process.
type hub struct {
	cfg      *config.Hub
	witness  *witness.Witness
	ledger   *ledger.Ledger
	gallery  *gallery.Gallery
	calls    *calls.Register
	clock    *clock
	watch    *clockWatch
	asker    *asker
	votes    *voteStore
	failures failures
	lookout  lookout
	releases *stage.Stage
	rollout  *rollout.Rollout
	// cluster is the cluster's ID.
	cluster string
	hubs    rosterKeeper
	// firstStart means that the state folder came straight from `crest init`.
	firstStart bool
	// owed is how many facts the witness knew of at the start, until the ledger has as many.
	owed atomic.Uint64
	// certificate is nil at a hub that serves plain HTTP.
	certificate *tls.Certificate
	// network, node, port, spare and reach are nil at a lone hub.
	network *peers.Network
	reach   *reach
	node    *consensus.Node
	port    *link.Port
	spare   *budget.Spare
	// unwitnessed means that the hub started with rankings of which its witness knew nothing.
	unwitnessed bool
	// sharedTCP is set if cloudlets whose UDP is blocked call on the API's port.
	sharedTCP *link.SharedTCP
	// front and outbox serve its work in a minority.
	front     Front
	outbox    *outbox.Box
	startedAt time.Time
	// links is nil while the hub does not lead.
	links atomic.Pointer[links]
}

// Run runs a hub until ctx ends. The process may become a release that the hub has been sent.
func Run(ctx context.Context, cfg *config.Hub) error {
	h, err := newHub(cfg)
	if err != nil {
		return err
	}
	shedBallast(cfg.Dir)
	s := stage.Open(cfg.Dir, release.Trust{Cluster: h.cluster, PublicKey: cfg.ReleaseKey})
	return s.Run(ctx, func(ctx context.Context) error { return restarting(cfg.Dir, func() error { return run(ctx, cfg, s) }) })
}

// afterSettingAside adds a step to a consensus.ErrParted.
type afterSettingAside struct {
	error
	do func() error
}

func (a *afterSettingAside) Unwrap() error { return a.error }

// restarting runs a hub again each time that it has had to give way to the others' history.
func restarting(dir string, run func() error) error {
	for {
		switch err := run(); {
		case errors.Is(err, consensus.ErrParted):
			aside, failure := giveWay(dir, time.Now())
			if failure != nil {
				return errors.Join(err, failure)
			}
			if next, ok := errors.AsType[*afterSettingAside](err); ok {
				if err := next.do(); err != nil {
					return err
				}
			}
			slog.Error("this hub's folder is set aside; it catches up, and then brings back the decisions that the others lack", "why", err, "to", aside)
		case errors.Is(err, consensus.ErrNotRestored):
			slog.Warn(consensus.ErrNotRestored.Error())
			if err := dropBackup(dir); err != nil {
				return err
			}
		case errors.Is(err, consensus.ErrContradicted):
			slog.Warn("this hub has dropped a log that the leader's snapshot contradicts, and starts again")
		case errors.Is(err, errNoLongerAlone):
			slog.Info(errNoLongerAlone.Error())
		default:
			return err
		}
	}
}

func run(ctx context.Context, cfg *config.Hub, s *stage.Stage) (err error) {
	first, err := rules.Load(cfg.Rules)
	if err != nil {
		return err
	}
	h, err := newHub(cfg)
	if err != nil {
		return err
	}
	if h.releases = s; cfg.TLS != nil {
		certificate, err := tls.LoadX509KeyPair(cfg.TLS.Cert, cfg.TLS.Key)
		if err != nil {
			return err
		}
		h.certificate = &certificate
	}
	if h.witness, err = witness.Open(cfg.Witness); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.witness.Close()) }()

	if err := h.takeStanding(nil); err != nil {
		return err
	}
	if err := h.setAsideIfReplaced(); err != nil {
		return err
	}
	if h.ledger, err = ledger.Open(cfg.Dir, first); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.ledger.Close()) }()
	if err := h.ledger.CheckCluster(h.cluster, cfg.Cloudlets); err != nil {
		return fmt.Errorf("%s: %w; move that folder away, or use its own settings", cfg.Dir, err)
	}
	h.owed.Store(h.witness.Record().Reach.Facts)
	h.unwitnessed = h.witness.Record().Reach.Facts == 0 && h.ledger.Latest() != nil
	h.firstStart = os.Remove(filepath.Join(cfg.Dir, config.FirstStartFile)) == nil
	if err := h.ledger.Witness(h.witness.NoteReach); err != nil {
		return err
	}

	if h.gallery, err = gallery.Open(filepath.Join(cfg.Dir, galleryDir), cfg.Cloudlets, h.ledger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.gallery.Close()) }()

	if h.calls, err = calls.Open(cfg.Dir, h.ledger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.calls.Close()) }()

	if h.outbox, err = outbox.Open(cfg.Dir); err != nil {
		return err
	}

	h.asker, h.startedAt = newAsker(h.ledger), time.Now()
	if err := s.Started(); err != nil {
		return err
	}
	machine := machineclock.Local()
	h.clock = newClock(len(h.roster().In(config.Voting)), h.passed(), machine.Uptime)
	// One of several hubs may lack a history that the others have, so it leaves the question to the leader.
	h.clock.doubts = h.hasHistory() || !h.isLone()
	h.watch = newClockWatch(h.clock, h.ledger, cfg.Witness, machine.Boot)
	slog.Info("hub started", "id", cfg.ID, "cluster", h.cluster, "http", cfg.HTTP, "link", cfg.Link, "tls", cfg.TLS != nil)
	if h.isLone() {
		return h.runAlone(ctx)
	}
	return h.runWithOthers(ctx)
}

// newHub returns a hub with the roster of its settings, until takeStanding.
func newHub(cfg *config.Hub) (*hub, error) {
	own, err := link.PublicKey(cfg.Key)
	if err != nil {
		return nil, err
	}
	h := &hub{cfg: cfg, cluster: config.ClusterID(cfg.Cluster, cfg.Keys(own)), hubs: rosterKeeper{joined: make(chan struct{})}}
	h.hubs.current.Store(new(cfg.FirstRoster(own)))
	return h, nil
}

func (h *hub) runAlone(ctx context.Context) error {
	if err := h.loadBackup(); err != nil {
		return err
	}
	// This comes before the API, where a ruling would make the ledger look whole.
	if err := h.takeStock(ctx); err != nil {
		return err
	}
	if err := h.doubtIfCopied(); err != nil {
		return err
	}
	return h.serve(ctx, nil, h.lead)
}

// doubtIfCopied keeps a lone hub that may be back from an image from serving before the cloudlets have been heard.
func (h *hub) doubtIfCopied() error {
	if !h.witness.Copied() && !h.unwitnessed {
		return nil
	}
	if err := h.ledger.Doubt(h.clock.latest()); err != nil {
		return err
	}
	return h.witness.Adopt(witness.Record{})
}

func (h *hub) runWithOthers(ctx context.Context) (err error) {
	ranAlone := h.ledger.Reach().Facts > 0 && !h.hasHadOthers()
	if ranAlone && h.roster().Number == 0 {
		return errResized
	}
	if err := h.saveRoster(h.roster()); err != nil { // A copy may have been lost.
		return err
	}
	network, err := h.listenToPeers()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	enrolled := func() []config.Enrolled {
		keyed, _ := admitted(h.ledger.Fleet(), nil)
		return keyed
	}
	if h.port, err = link.OpenPort(h.cfg.Link, h.cfg.Key, enrolled); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.port.Close()) }()
	h.network = network
	if err := h.openSpare(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.spare.Close()) }()
	h.shareTrace(network)
	h.gallery.Share(network)
	h.calls.Share(network)
	h.node = consensus.New(consensus.Options{
		Dir: h.cfg.Dir, Network: network, Ledger: h.ledger, Witness: h.witness, OnClocks: h.clock.hear, Clocks: h.clock.tell,
		SaveRoster: h.takeRoster, Sorted: h.hasSortedCalls, CheckFleet: h.checkNoneStranded, HandOverFleet: h.handOverFleet, IsFinal: h.recoveryIsFinal,
	})
	h.reach = newReach(h.ledger, h.port, network, h.node)
	askIntroduction.Serve(network, h.introduceLeader)
	h.asker.share(network, func() string { return h.node.Status().Leader })
	hubState := func() api.HubState { return api.HubState(h.node.Status()) }
	signReturn.Serve(network, h.signHere)
	signedRosterOf.Serve(network, h.signRoster)
	err = h.serve(ctx, hubState, func(ctx context.Context) error { return h.node.Run(ctx, h.lead) })
	if lost, ok := errors.AsType[*consensus.Outweighed](err); ok {
		return &afterSettingAside{err, func() error { return h.saveRoster(lost.Roster) }}
	}
	return err
}

// serve serves the API while work runs.
func (h *hub) serve(ctx context.Context, hubState func() api.HubState, work func(context.Context) error) error {
	h.rollout = h.newRollout()
	tokens := access.NewKeyring(h.cfg.Token, h.ledger)
	tokens.Unchecked = h.uncheckedFor
	options := api.Options{
		Ledger: h.ledger, Gallery: h.gallery, Tokens: tokens, Hubs: api.Hubs{Roster: h.roster, Change: h.changeHubs},
		Now: h.clock.now, Withheld: h.withheld, Unready: h.unready(time.Now()), HubState: hubState, Links: func() map[string]api.LinkState { return h.links.Load().states(h.ledger.Fleet()) },
		Cluster: func() api.Identity { return api.Identity{ID: h.cluster, Drill: h.cfg.Drill} }, Clock: h.watch.state, AcceptClock: h.watch.acceptAndSpread,
		Cloudlets: h.cloudlets(), Upgrades: h.upgrades(), Hub: h.cfg.ID, Dir: h.cfg.Dir, Basemap: h.cfg.Basemap, Ask: h.asker.ask,
		Calls: h.calls, Inquire: newInquirer(h).page, Album: h.albums(), Bundles: h.bundles(), LeadersSilences: h.leadersSilences(ctx), Failure: h.failures.shown, Troubles: h.troubles, TellRetired: h.retirementTeller(),
	}
	listener, err := serve.Listen(ctx, h.cfg.HTTP)
	if err != nil {
		return err
	}
	if link.SamePort(h.cfg.HTTP, h.cfg.Link) {
		h.sharedTCP = link.ShareTCP(listener)
		listener = h.sharedTCP
	}
	if h.port != nil {
		h.port.ListenTCP(h.sharedTCP)
	}
	h.votes = newVoteStore(h.cfg.Dir, h.network)
	group, ctx := errgroup.WithContext(ctx)
	h.lookOut(ctx)
	group.Go(func() error { return h.votes.run(ctx) })
	group.Go(func() error { return work(ctx) })
	group.Go(func() error { return h.watch.run(ctx) })
	group.Go(func() error { h.ledger.KeepHistory(ctx); return nil })
	group.Go(func() error { return h.stopOnceJoined(ctx) })
	group.Go(func() error { h.standIn(ctx, options); return nil })
	group.Go(func() error { return h.regain(ctx) })
	if h.network != nil {
		group.Go(func() error { h.network.ForEach(ctx, h.remindFounder); return nil })
		group.Go(func() error { h.inheritDecisions(ctx); return nil })
		group.Go(func() error { h.offerDecisions(ctx); return nil })
		group.Go(func() error { h.keepVerdict(ctx); return nil })
	}
	group.Go(func() error { return h.rollout.Run(ctx) })
	group.Go(func() error { return h.keepTrace(ctx) })
	group.Go(func() error { return h.stopAfterFailedWrite(ctx) })
	group.Go(func() error { return h.calls.Follow(ctx) })
	group.Go(func() error {
		return serve.On(ctx, listener, h.certificate, h.withReminder(h.withFront(options, h.handler(options))))
	})
	return group.Wait()
}

func (h *hub) admin() api.Admin {
	hubs := h.directory()
	a := api.Admin{HubKeys: hubs.Keys, Dial: hubs.Links, Form: h.cfg.Form, ReleaseKey: h.cfg.ReleaseKey}
	if h.certificate != nil {
		a.Pin = authority.PinOfChain(*h.certificate)
	}
	return a
}

func (h *hub) hasHistory() bool { return h.passed().After(firstPlausible) }

// passed returns the latest time that the fleet's clock is known to have reached.
func (h *hub) passed() time.Time {
	passed := h.ledger.FirstRules().Settings.End(h.witness.Record().Reach.Epoch)
	if latest := h.ledger.Latest(); latest != nil && latest.PublishedAt.After(passed) {
		return latest.PublishedAt
	}
	return passed
}
