package torture

import (
	"context"
	"time"

	"crest/internal/base/sleep"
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
func (g *rig) shareLines(spec Cluster, seed uint64) {
	const queueSeconds = 4
	f := &fleet.Fleet{}
	if spec.Shared {
		g.terminal = fleet.Terminal{ID: terminalID, Kbps: 512, RTTMs: float64(spec.RoundTrip.Milliseconds()), Loss: 0.02}
		g.terminal.QueueBytes = int(queueSeconds * g.terminal.Kbps * 1000 / 8)
		f.Uplinks, f.HubLine = []fleet.Terminal{g.terminal}, &fleet.HubLine{InKbps: 2000, OutKbps: 512}
		for i := 0; i < len(g.stations); i += 2 {
			s := g.stations[i]
			s.terminal, s.shape = terminalID, netem.Shape{Kbps: s.Kbps}
		}
	}
	g.lines = rehearsal.NewSharedLines(f, spec.Hubs, rehearsal.Conditions{Seed: seed})
}

func (g *rig) stall(ctx context.Context, b blow) error {
	return shaped(func(s *netem.Shape) { s.HeldUntil = time.Now().Add(b.length) })(g, ctx, b)
}

func (g *rig) mesh() (ids []string) {
	for _, s := range g.stations {
		if s.terminal != "" {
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
