package torture

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster"
)

// Machine is the simulated computer of one node.
type Machine interface {
	// SetClock puts the wall clock ahead of the true time.
	SetClock(time.Duration)
	// SlowDisk makes each sync take about so long.
	SlowDisk(time.Duration) (mend func())
	FillDisk() (mend func())
	// Starve makes each of a hub's steps take so long to compute.
	Starve(time.Duration) (mend func())
	// AwaitSync returns when the next sync begins, or at the deadline.
	AwaitSync(deadline time.Time)
	// CutPower loses some of what has not been synced.
	CutPower()
}

func cutPower(p part) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		g.withoutPower(ctx, b, g.process(p, b.node))
		return nil
	}
}

func (g *rig) cutSitePower(ctx context.Context, b blow) error {
	g.withoutPower(ctx, b, g.stations[b.node].process, g.stations[b.node].mirror)
	return nil
}

// withoutPower cuts the nodes' power at one moment, when the first is likely to be writing.
func (g *rig) withoutPower(ctx context.Context, b blow, nodes ...*cluster.Process) {
	deadline := time.Now().Add(b.length / 2)
	for range 1 + b.dice.IntN(6) {
		g.machines(nodes[0].Config).AwaitSync(deadline)
	}
	sleep.For(ctx, time.Duration(b.dice.Int64N(int64(8*time.Millisecond))))
	off := time.Now()
	for _, p := range nodes {
		p.Kill()
		defer p.Revive()
		g.machines(p.Config).CutPower()
	}
	sleep.For(ctx, b.length/2)
	note(g.run, &g.record.PowerCuts, history.PowerCut{Node: nodes[0].ID, Off: off, On: time.Now()})
}

// slowDisk makes syncs take as long as on a worn card, or on one that is failing.
func slowDisk(p part) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		took := []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second}[b.dice.IntN(3)]
		defer g.machines(g.process(p, b.node).Config).SlowDisk(took)()
		sleep.For(ctx, b.length)
		return nil
	}
}

// starve leaves a hub so little CPU that its backlog must keep out of the way of the newest ranking.
func (g *rig) starve(ctx context.Context, b blow) error {
	took := []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond}[b.dice.IntN(2)]
	defer g.machines(g.process(hub, b.node).Config).Starve(took)()
	sleep.For(ctx, b.length)
	return nil
}

func fillDisk(p part) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		defer g.machines(g.process(p, b.node).Config).FillDisk()()
		sleep.For(ctx, b.length)
		return nil
	}
}
