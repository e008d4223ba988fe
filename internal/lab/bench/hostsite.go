package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"crest/internal/model/fleet"
	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
)

// site is the emulated line of a hub on a machine of its own. The hub listens on loopback, and the site takes its addresses.
//
// A connection between hubs crosses two bridges: the caller's line and the distance at one machine, and the other's line at the other.
type site struct {
	line    *netem.Line
	gate    *netem.Gate
	bridges []*netem.Bridge
}

// openSite gives the machine's hub its settings behind the line.
func (h *host) openSite(c *cluster.Cluster) (s *site, err error) {
	i := slices.IndexFunc(c.Hubs, func(hub cluster.Node) bool { return hub.ID == h.Node.ID })
	if i < 0 {
		return nil, fmt.Errorf("%s has no hub %q; run cloudlets with --part", h.Cluster, h.Node.ID)
	}
	up, down := netem.HubShapes(*cmp.Or(h.fleet.HubLine, &fleet.HubLine{}))
	s = &site{line: netem.NewLine(up, down, h.Seed)}
	h.Node, err = h.moveNode(c.Hubs[i], "hub", func(settings map[string]any) error {
		public, inner, err := moveAddress(settings, "link", len(c.Cloudlets)+i)
		if err == nil {
			s.gate, err = netem.NewGate(public, inner, s.line)
		}
		if err != nil || !h.hasSites() || len(c.Hubs) == 1 {
			return err
		}
		return h.bridgeSite(s, settings, len(c.Cloudlets)+len(c.Hubs)+i)
	})
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// bridgeSite leads the hub's connections to other hubs, and theirs to it, across its line.
func (h *host) bridgeSite(s *site, settings map[string]any, n int) error {
	public, inner, err := moveAddress(settings, "peer", n)
	if err != nil {
		return err
	}
	beyond := netem.NewLine(netem.Shape{}, netem.Shape{}, 0)
	b, err := netem.NewBridgeAt(public, beyond, s.line, netem.Distance{}, inner)
	if err != nil {
		return err
	}
	s.bridges = append(s.bridges, b)
	hubs, _ := settings["hubs"].([]any)
	for _, entry := range hubs {
		if other, _ := entry.(map[string]any); other["id"] != h.Node.ID {
			if b, err = netem.NewBridge(s.line, beyond, netem.Distance{Delay: h.HubRoundTrip / 2}, fmt.Sprint(other["address"])); err != nil {
				return err
			}
			s.bridges, other["address"] = append(s.bridges, b), b.Addr()
		}
	}
	return nil
}

func (s *site) reconnect() {
	for _, b := range s.bridges {
		b.Reset()
	}
	s.line.SetCut(false)
}

func (s *site) close() (err error) {
	for _, b := range s.bridges {
		err = errors.Join(err, b.Close())
	}
	if s.gate != nil {
		err = errors.Join(err, s.gate.Close())
	}
	return err
}
