package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/rehearsal"
)

// mostInSurge is enough reports for any cloudlet to turn from quiet to busy at once.
const mostInSurge = 500

// surge brings a crowd to one cloudlet. They report a few fires, which are no calls.
func (g *rig) surge(ctx context.Context, b blow) error {
	var senders sync.WaitGroup
	defer senders.Wait()
	d, crowd, size := g.stations[b.node].desk, b.dice.Uint32(), mostInSurge>>b.dice.IntN(3)
	fires := []int{8, 16, 20, 28, 32}
	for i := 0; i < size && sleep.For(ctx, b.length/time.Duration(size)); i++ {
		name := fmt.Sprintf("surge-%08x-%d", crowd, i)
		report := &history.Report{Cloudlet: d.cloudlet, ID: name, Reporter: name, Scene: fires[b.dice.IntN(len(fires))]}
		senders.Go(func() { g.deliver(ctx, d, report, plainly) })
	}
	return nil
}

// loseSite has a hub vanish without closing a connection. A machine with only its settings then takes its place.
func (g *rig) loseSite(ctx context.Context, b blow) error {
	g.backbone.minority.Lock()
	defer g.backbone.minority.Unlock()
	p := g.process(hub, b.node)
	g.backbone.isolated[b.node].Add(1)
	p.Kill()
	_ = g.isolate(ctx, b) // It never fails.
	err := rehearsal.EmptyDisks(p.Node)
	g.backbone.heal(b.node)
	p.Revive()
	g.readers[b.node].awaitReady(ctx)
	return err
}

// restartFollower does so shortly before a time, so that the hub may lack what it held ready for taking over.
func (g *rig) restartFollower(ctx context.Context, dice *rand.Rand, before time.Time) {
	const down = 2 * time.Second
	if sleep.Until(ctx, before.Add(-down-time.Duration(dice.Int64N(int64(g.epoch()/4))))) {
		follower := (max(0, g.leader(ctx)) + 1 + dice.IntN(len(g.readers)-1)) % len(g.readers)
		g.strike(ctx, 0, kind{name: "hub-kill", part: hub, inflict: kill(hub)}, blow{node: follower, length: down}, time.Now())
	}
}
