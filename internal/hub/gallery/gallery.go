package gallery

import (
	"context"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

const (
	// tick is how often the plan looks for stalls while it is busy, and a hub for bytes while it lacks some.
	tick = 250 * time.Millisecond
	// idleTick is how often they look otherwise, for a rest that has ended or a file that has gone.
	idleTick = 5 * time.Second
)

func tickIf(busy bool) time.Duration {
	if busy {
		return tick
	}
	return idleTick
}

// ErrNotFound means that the gallery serves no preview with that ID. It matches fs.ErrNotExist.
var ErrNotFound = fmt.Errorf("no such photo: %w", fs.ErrNotExist)

// ErrMuted is ErrNotFound for a preview whose senders are all muted.
var ErrMuted = fmt.Errorf("its sender is muted: %w", ErrNotFound)

// members is what the gallery needs of a ledger.Members.
type members interface {
	Cuts(producer string) ranking.Cuts
	Doubts(producer string) ranking.Doubts
	Setting(producer string, event uint64) ledger.Setting
	Schemes() (photo.Schemes, error)
	Senders() photo.Senders
	Photos(event uint64) []*ledger.Item
	Texts(event uint64) []*ledger.Item
}

// Gallery holds the previews and sample texts of events. It is safe for concurrent use.
type Gallery struct {
	ledger  *ledger.Ledger
	members func(*ranking.Ranking) (members, error)
	mutes   atomic.Pointer[mutes]
	files   *files
	lacking lacking
	looks   *looks
	// unkept has the photos for which the hub has no room.
	unkept atomic.Pointer[map[photo.ID]bool]
	// old is what an earlier release's gallery held, until it is imported.
	old atomic.Pointer[oldGallery]
	// shared is true if there are other hubs.
	shared bool
	// ctx ends at Close, which then waits for the workers.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// These wake the loops that dispatch the plan's orders, run backfills, and follow the ledger.
	wakePlan, wakeBackfills, wakeLeader chan struct{}

	mu   sync.Mutex // never held during I/O
	plan *plan
	// toldAt is when the plan last had news.
	toldAt    time.Time
	published []published
	// likely are the events of a forecast that the plan has yet to hear of.
	likely      []uint64
	connections map[*holder]*connection
	stops       map[*transfer]context.CancelFunc
	// backfills ends what a holder is sending while it has no preview to send.
	backfills map[*holder]context.CancelFunc
	// gone holds the items that their cloudlets no longer have.
	gone map[*ledger.Item]bool
}

// Open opens or creates the gallery in dir.
func Open(dir string, cloudlets []config.Enrolled, hubLedger *ledger.Ledger) (*Gallery, error) {
	f := openFiles(dir)
	old, err := readOld(dir, f, hubLedger)
	if err != nil {
		return nil, fmt.Errorf("opening the photo gallery: %w", err)
	}
	membership := hubLedger.Membership()
	membership.SortAhead()
	g := &Gallery{
		ledger: hubLedger, files: f, plan: newPlan(cloudlets, f.size), looks: newLooks(hubLedger.FirstRules().Settings.Epoch()),
		members:  func(r *ranking.Ranking) (members, error) { return membership.Of(r) },
		wakePlan: make(chan struct{}, 1), wakeBackfills: make(chan struct{}, 1), wakeLeader: make(chan struct{}, 1),
		connections: map[*holder]*connection{}, stops: map[*transfer]context.CancelFunc{},
		backfills: map[*holder]context.CancelFunc{}, gone: map[*ledger.Item]bool{},
	}
	g.old.Store(old)
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.work(func() { g.repeat(g.ctx, sweepGap, nil, func() time.Duration { g.sweep(time.Now()); return sweepGap }) })
	return g, nil
}

// Close stops all transfers.
func (g *Gallery) Close() error {
	g.mu.Lock()
	g.cancel()
	g.mu.Unlock()
	g.workers.Wait()
	return nil
}

// Enrol lets the gallery fetch from a cloudlet that has joined the fleet, or has a new link.
func (g *Gallery) Enrol(c config.Enrolled) {
	g.tell(func(time.Time) {
		if h := g.plan.holders[c.ID]; h == nil {
			g.plan.holders[c.ID] = newHolder(c)
		} else if h.uplink != c.Uplink {
			h.declare(c.Uplink)
		}
	})
}

// sweep deletes the files that the ledger has not named for sweepGap.
func (g *Gallery) sweep(now time.Time) {
	if old := g.old.Load(); old != nil {
		if !g.ledger.Imported() {
			return
		}
		g.dropOld(old)
	}
	named := map[photo.ID]bool{}
	for _, item := range g.ledger.Photos() {
		named[item.Photo.ID] = true
	}
	for _, r := range g.ledger.FullRequests() {
		named[r.Sum] = true
	}
	g.files.sweep(func(id photo.ID) bool { return named[id] }, now.Add(-sweepGap))
}

// tell gives the plan some news, and has its orders carried out.
func (g *Gallery) tell(news func(now time.Time)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.toldAt = time.Now()
	g.contained(func() { news(g.toldAt) })
	if nudge(g.wakePlan); len(g.plan.batch) > 0 {
		nudge(g.wakeLeader)
	}
}

func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// repeat runs job after a gap or at a signal, until ctx ends. job returns the next gap.
func (g *Gallery) repeat(ctx context.Context, gap time.Duration, signal <-chan struct{}, job func() time.Duration) {
	for sleep.TickOr(ctx, gap, signal) {
		g.contained(func() { gap = job() })
	}
}
