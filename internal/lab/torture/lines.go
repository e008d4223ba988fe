package torture

import (
	"context"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/model/fleet"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
)

const terminalID = "mesh"

// sharedKinds come up, beside the chosen ones, in a cluster with shared lines.
var sharedKinds = []kind{
	{name: "stall", part: uplink, epochs: 4, inflict: (*rig).stall},
	{name: "rain", part: uplink, aim: meshed, epochs: 4, inflict: atTerminal(func(s *netem.Shape) { s.Kbps /= 8 })},
	{name: "terminal-cut", part: uplink, aim: meshed, epochs: 4, inflict: atTerminal(cut)},
}

// shareLines puts every second cloudlet behind one terminal with a deep queue, and each hub behind a thin line.
// It returns the terminals, which the nodes are told of. They must find out the hubs' lines.
func (g *rig) shareLines(spec Cluster, seed uint64) []fleet.Terminal {
	const queueSeconds = 4
	f := &fleet.Fleet{}
	if spec.Shared || spec.Apart {
		g.terminal = fleet.Terminal{ID: terminalID, Kbps: 512, RTTMs: float64(spec.RoundTrip.Milliseconds()), Loss: 0.02}
		g.terminal.QueueBytes = int(queueSeconds * g.terminal.Kbps * 1000 / 8)
		for i := 0; i < len(g.stations); i += 2 {
			s := g.stations[i]
			s.Terminal, s.shape = terminalID, netem.Shape{Kbps: s.Kbps}
			g.terminal.BudgetBytes += max(s.Budget/2, leastBudget)
		}
		f.Uplinks = []fleet.Terminal{g.terminal}
	}
	if spec.Shared {
		f.HubLine = &fleet.HubLine{InKbps: 2000, OutKbps: 512}
	}
	g.lines = rehearsal.NewSharedLines(f, spec.Hubs, rehearsal.Conditions{Seed: seed})
	return f.Uplinks
}

// terminalTraffic adds up that of the mesh, if there is one.
func (g *rig) terminalTraffic(links []history.Traffic) (sums []history.Traffic) {
	for _, t := range links {
		if !slices.Contains(g.mesh(), t.Cloudlet) {
			continue
		}
		if sums == nil {
			sums = []history.Traffic{{Cloudlet: "the terminal", Budget: g.terminal.BudgetBytes, From: t.From, Up: make([]int64, len(t.Up)), Down: make([]int64, len(t.Up))}}
		}
		for i := range sums[0].Up {
			sums[0].Up[i] += t.Up[i]
			sums[0].Down[i] += t.Down[i]
		}
	}
	return sums
}

func (g *rig) stall(ctx context.Context, b blow) error {
	return shaped(func(s *netem.Shape) { s.HeldUntil = time.Now().Add(b.length) })(g, ctx, b)
}

func (g *rig) mesh() (ids []string) {
	for _, s := range g.stations {
		if s.Terminal != "" {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

func atTerminal(change func(*netem.Shape)) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		line, shape := g.lines.Terminals[terminalID], netem.TerminalShape(g.terminal)
		defer line.Set(shape)
		change(&shape)
		line.Set(shape)
		sleep.For(ctx, b.length)
		return nil
	}
}
