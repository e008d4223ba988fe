package torture

import (
	"context"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/netem"
)

// apartKinds come up, beside the chosen ones, in a cluster whose nodes work by themselves. Staff decide on
// calls and read rankings at the node that is cut off, while commanders go on at the others.
var apartKinds = []kind{
	{name: "staffed-cut", part: uplink, epochs: 12, inflict: staffed(uplink, shaped(cut))},
	{name: "staffed-flap", part: uplink, epochs: 8, inflict: staffed(uplink, repeated(shaped(cut)))},
	{name: "staffed-deaf", part: uplink, epochs: 8, inflict: staffed(uplink, (*rig).deafen)},
	{name: "staffed-partitions", part: hub, epochs: 14, inflict: staffed(hub, (*rig).partitionByTurns)},
	{name: "staffed-partition-and-restart", part: hub, epochs: 14, inflict: staffed(hub, withRestart(hub, (*rig).partition))},
	{name: "staffed-cut-and-restart", part: uplink, epochs: 6, inflict: staffed(uplink, withRestart(cloudlet, shaped(cut)))},
	{name: "staffed-mesh-and-restart", part: uplink, aim: meshed, epochs: 8, inflict: staffed(uplink, withRestart(cloudlet, atTerminal(cut)))},
}

// leastApart lets a node notice that it is cut off, and rank.
const leastApart = 10 * time.Second

// partition leaves a hub with half of the cloudlets. The other hubs may still hear some of those, or be heard by them.
func (g *rig) partition(ctx context.Context, b blow) error {
	fault := history.Fault{Kind: "cut", From: time.Now()}
	for _, i := range b.dice.Perm(len(g.stations))[:(len(g.stations)+1)/2] {
		s := g.stations[i]
		defer s.links.Set(s.shape)
		fault.Nodes = append(fault.Nodes, s.ID)
		ways := [][]netem.Direction{{netem.Up, netem.Down}, {netem.Up}, {netem.Down}}[b.dice.IntN(3)]
		for to, link := range s.links {
			for _, way := range ways {
				if to != b.node {
					link.SetDirection(way, netem.Shape{Cut: true})
				}
			}
		}
	}
	g.isolateMeanwhile(ctx, blow{node: b.node, length: max(b.length, leastApart)})
	fault.To = time.Now()
	note(g.run, &g.record.Faults, fault)
	return nil
}

func (g *rig) partitionByTurns(ctx context.Context, b blow) error {
	for range 2 {
		if err := g.partition(ctx, blow{b.node, b.length / 2, b.dice}); err != nil {
			return err
		}
		sleep.For(ctx, time.Duration(b.dice.Int64N(int64(2*time.Second))))
	}
	return nil
}

// withRestart kills the node once it has begun to work by itself, and leaves it time to begin again.
func withRestart(p part, inflict inflicter) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		var restart sync.WaitGroup
		defer restart.Wait()
		restart.Go(func() {
			sleep.For(ctx, leastApart)
			if p == cloudlet { // The fault holds only its link's lane.
				g.lanes[p][b.node].busy.Lock()
				defer g.lanes[p][b.node].busy.Unlock()
			}
			_ = kill(p)(g, ctx, blow{node: b.node, length: poll}) // It never fails.
		})
		return inflict(g, ctx, blow{b.node, 2 * leastApart, b.dice})
	}
}
