// Package post gives a cloudlet a desk.Desk: for its own staff, and for its whole mesh if it is that mesh's post.
//
// The desk is open only while it is used, or while a post is cut off. The cloudlet links to it as it would to any other.
package post

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/contain"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet"
	"crest/internal/cloudlet/status"
	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/desk"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/homeward"
	"crest/internal/model/operation"
	"crest/internal/photo/hidden"
)

const (
	// keptOpen is how long the desk outlasts its last use.
	keptOpen     = 10 * time.Minute
	cutOffCheck  = 500 * time.Millisecond
	failurePause = 5 * time.Second
	// mostWatched is how many cloudlets of a mesh are asked about at a time.
	mostWatched = 16
)

// ownUplink is the link from a cloudlet to its own desk, which never leaves the machine.
var ownUplink = config.Uplink{Kbps: 50_000, BudgetBytes: 1 << 34}

type post struct {
	desk.Front
	site *cloudlet.Site
	dir  string
	// owedUntil keeps the desk open after a start, since only it passes its staff's answers on to their callers.
	owedUntil time.Time
	older     olderCalls
}

// New returns a cloudlet's desk.
func New(site *cloudlet.Site) cloudlet.Desk {
	p := &post{site: site, dir: filepath.Join(site.Config.Dir, cloudlet.LocalDir)}
	p.Opens = func(r *http.Request) bool { return status.Token(site.Config.Token).Opens(r) }
	return p
}

func (p *post) servesMesh() bool { return p.site.Config.Post != nil && p.site.Config.Post.Listen != "" }

func (p *post) isWanted() bool {
	return p.UsedWithin(keptOpen) || time.Now().Before(p.owedUntil) || p.servesMesh() && p.site.CutOff()
}

func hasAnswer(it homeward.Item) bool { return it.Decision != nil && it.Decision.Answer != nil }

// Run keeps the desk open while it is wanted. No failure of it stops the cloudlet.
func (p *post) Run(ctx context.Context) {
	if slices.ContainsFunc(p.site.Outbox.Waiting(), hasAnswer) {
		p.owedUntil = time.Now().Add(keptOpen)
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() { p.readOlderCalls(ctx) })
	for ctx.Err() == nil {
		if asked := p.Asked(); !p.isWanted() {
			p.awaitUse(ctx, asked)
			continue
		}
		if err := contain.Run(func() error { return p.work(ctx) }); err != nil {
			slog.Error("the staff's page cannot be served", "error", err)
			sleep.For(ctx, failurePause)
		}
	}
}

// awaitUse returns once the desk may be wanted.
func (p *post) awaitUse(ctx context.Context, asked <-chan struct{}) {
	var mayBeCutOff <-chan time.Time
	if p.servesMesh() {
		mayBeCutOff = time.After(max(p.site.CutOffIn(), cutOffCheck))
	}
	select {
	case <-asked:
	case <-mayBeCutOff:
	case <-ctx.Done():
	}
}

// listen opens the desk's port, and returns the address at which the cloudlet itself finds it.
func (p *post) listen(ctx context.Context) (port *link.Port, address string, _ error) {
	address = "127.0.0.1:0"
	if p.servesMesh() {
		address = p.site.Config.Post.Listen
	}
	socket, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, "", err
	}
	own := socket.LocalAddr().(*net.UDPAddr).AddrPort()
	if own.Addr().IsUnspecified() {
		own = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), own.Port())
	}
	if port, err = link.OpenAside(socket, p.site.Config.Key); err != nil {
		return nil, "", errors.Join(err, socket.Close())
	}
	return port, own.String(), nil
}

func (p *post) work(ctx context.Context) (err error) {
	cfg := p.site.Config
	self := config.Enrolled{ID: cfg.ID, Uplink: ownUplink}
	if self.PublicKey, err = link.PublicKey(cfg.Key); err != nil {
		return err
	}
	port, address, err := p.listen(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, port.Close()) }()
	clock := p.site.Log.Reckon(time.Now())
	known, err := p.know()
	if err != nil {
		return err
	}
	d := &desk.Desk{Dir: p.dir, Outbox: p.site.Outbox, HasMirror: cfg.Mirror != nil, Port: port.Aside(), API: api.Options{
		Hub: cfg.ID, Now: clock.Now, WasSeen: p.site.WasSeen, Tokens: access.NewKeyring(cfg.Token, noTokens{}),
		Cluster: func() api.Identity { return api.Identity{ID: config.ClusterID(cfg.Cluster, cfg.HubKeys)} },
	}}
	d.Operations, _ = p.site.Log.Operations()
	head := p.site.Log.Head()
	d.HasOwnCalls = func() bool { return p.site.HasSentOwnCalls(head) }
	d.Seed = ledger.Seed{Rules: known.rules, State: known.start(p.dir, clock.Now(), p.site.Outbox.Events()), Fleet: p.fleet(self, known)}
	d.Seed.Operations, d.Seed.Warnings = d.Operations, map[string]operation.Warning{cfg.ID: p.site.Log.Progress().Warning}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return d.Run(ctx, func() {
			d.Ledger.HideAsIn(hidden.Load(p.dir))
			group.Go(func() error { p.followHidden(ctx, d); return nil })
			p.Show(d)
			group.Go(func() error { return p.site.LinkToOwnDesk(ctx, address, self) })
			group.Go(func() error { p.showOlderCalls(ctx, d); return nil })
			group.Go(func() error { p.attend(ctx, d, known); stop(); return nil })
		})
	})
	return group.Wait()
}

// followHidden hides at the desk what the hubs have told the cloudlet of, until ctx ends.
func (p *post) followHidden(ctx context.Context, d *desk.Desk) {
	for sleep.For(ctx, cutOffCheck) {
		d.Ledger.HideAsIn(hidden.Load(p.dir))
	}
}

// attend returns once the desk is no longer wanted, or should begin again from what the hubs have sent since.
func (p *post) attend(ctx context.Context, d *desk.Desk, seeded *knowledge) {
	gap := min(seeded.rules.Settings.Epoch(), 30*time.Second)
	for wait, began := min(gap, 2*time.Second), time.Now(); sleep.For(ctx, wait) && p.isWanted(); wait = gap {
		if known, err := p.know(); err == nil && time.Since(began) >= gap && known.outdates(seeded, d) {
			return
		}
		p.site.Outbox.Watch(p.watched())
	}
}

func (p *post) showOlderCalls(ctx context.Context, d *desk.Desk) {
	for shown := 0; sleep.For(ctx, 2*time.Second); {
		shown = p.older.showAt(ctx, d.Calls, shown, p.site.WasSeen, d.API.Now())
	}
}

// watched returns the cloudlets whose calls the desk may show. In a large mesh they take turns by chance.
func (p *post) watched() []string {
	ids := []string{p.site.Config.ID}
	for _, member := range cmp.Or(p.site.Config.Post, &config.Post{}).Members {
		if member.ID != ids[0] {
			ids = append(ids, member.ID)
		}
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:min(len(ids), mostWatched)]
}

// fleet returns every cloudlet that has a site, so that a ranking names those that it lacks. Only the mesh's have keys.
func (p *post) fleet(self config.Enrolled, known *knowledge) (fleet []ledger.Member) {
	byID := map[string]config.Enrolled{}
	for id := range known.rules.Sites {
		byID[id] = config.Enrolled{ID: id, Uplink: p.site.Config.Uplink}
	}
	for _, member := range cmp.Or(p.site.Config.Post, &config.Post{}).Members {
		member.Terminal = config.Terminal{} // The mesh does not go through it.
		byID[member.ID] = member
	}
	byID[self.ID] = self
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		fleet = append(fleet, ledger.Member{Enrolled: byID[id], Terms: []ledger.Term{{}}})
	}
	return fleet
}

// noTokens is the register of a node that takes only its settings' token.
type noTokens struct{}

func (noTokens) Token(string) (access.Token, bool) { return access.Token{}, false }
