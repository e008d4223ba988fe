package torture

import (
	"context"
	"path/filepath"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/bench/wallclock"
	"crest/internal/ops/cluster"
)

const year = 365 * 24 * time.Hour

// wrongBy holds the errors of a clock that drifts, is in the wrong zone or year, or has a dead battery.
var wrongBy = []time.Duration{-90 * time.Second, 90 * time.Second, -24 * time.Hour, 24 * time.Hour, 10 * year, -100 * year}

// clockOf serves hubs and cloudlets alike, since their IDs differ.
func (g *rig) clockOf(id string) wallclock.Clock {
	return wallclock.Clock(filepath.Join(g.dir, id+".clock"))
}

// withOwnClock returns a command that runs a node by a clock that can be set.
func (g *rig) withOwnClock(node cluster.Node) []string {
	if g.machines != nil {
		return node.Command
	}
	return g.clockOf(node.ID).Wrap(node.Command)
}

func (g *rig) putClockAhead(p *cluster.Process, d time.Duration) error {
	if g.machines == nil {
		return g.clockOf(p.ID).Set(d)
	}
	g.machines(p.Config).SetClock(d)
	return nil
}

// setClock makes a cloudlet's wall clock wrong, and then right again.
func (g *rig) setClock(ctx context.Context, b blow) error {
	return g.whileWrong(g.process(cloudlet, b.node), b, func() { sleep.For(ctx, b.length) })
}

// setHubClock does the same to one hub at a time, which starts again halfway.
func (g *rig) setHubClock(ctx context.Context, b blow) error {
	g.backbone.minority.Lock()
	defer g.backbone.minority.Unlock()
	p := g.process(hub, b.node)
	return g.whileWrong(p, b, func() {
		sleep.For(ctx, b.length/2)
		p.Kill()
		p.Revive()
		sleep.For(ctx, b.length/2)
	})
}

func (g *rig) whileWrong(p *cluster.Process, b blow, wait func()) error {
	if err := g.putClockAhead(p, wrongBy[b.dice.IntN(len(wrongBy))]); err != nil {
		return err
	}
	wait()
	return g.putClockAhead(p, 0)
}
