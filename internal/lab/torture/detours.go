package torture

import (
	"context"

	"crest/internal/base/ports"
	"crest/internal/base/sleep"
	"crest/internal/ops/netem"
)

// detourKinds come up, beside the chosen ones, in a cluster with detours.
var detourKinds = []kind{
	{name: "one-hub-only", part: uplink, epochs: 5, inflict: (*rig).leaveOneHub},
	{name: "dead-uplink", part: uplink, epochs: 8, inflict: shaped(cut)},
}

// neighbours pairs the cloudlets, for the fleet file.
func (g *rig) neighbours(spec Cluster) (pairs []map[string]string, _ error) {
	if !spec.Detours {
		return nil, nil
	}
	addresses, err := ports.Free(len(g.stations))
	for i := 1; i < len(addresses); i += 2 {
		pairs = append(pairs, map[string]string{g.stations[i-1].ID: addresses[i-1], g.stations[i].ID: addresses[i]})
	}
	return pairs, err
}

func (g *rig) leaveOneHub(ctx context.Context, b blow) error {
	s := g.stations[b.node]
	s.links.Set(netem.Shape{Cut: true})
	s.links[b.dice.IntN(len(s.links))].Set(s.shape)
	sleep.For(ctx, b.length)
	s.links.Set(s.shape)
	return nil
}
