package torture

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"crest/internal/ops/cluster"
)

// place is a pair of addresses that lead to one hub, and then to the hub that replaces it. Readers and emulated links keep to them.
type place struct {
	holder     atomic.Pointer[cluster.Node]
	http, link string
	// admitted means that a later hub has come for it.
	admitted atomic.Bool
}

// openPlaces gives each hub a place until ctx ends, if hubs may be replaced.
func (g *rig) openPlaces(ctx context.Context, spec Cluster, c *cluster.Cluster) error {
	if g.upkeep.builds = [2]string{spec.Crest, spec.Next}; spec.Next == "" {
		return nil
	}
	for _, hub := range c.Hubs {
		p := new(place)
		p.holder.Store(&hub)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		g.backbone.listeners, p.http = append(g.backbone.listeners, listener), listener.Addr().String()
		go relay(listener, func() string { return strings.TrimPrefix(p.holder.Load().URL, "http://") }, 0, func() {})
		packets, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { packets.Close() })
		p.link = packets.LocalAddr().String()
		go p.passPackets(ctx, packets)
		g.upkeep.places = append(g.upkeep.places, p)
	}
	for i, cloudlet := range c.Cloudlets {
		c.Cloudlets[i].Command = g.throughPlaces(cloudlet.Command)
	}
	return nil
}

// throughPlaces has a cloudlet call the places, if there are any.
func (g *rig) throughPlaces(command []string) []string {
	var links []string
	for _, p := range g.upkeep.places {
		links = append(links, p.link)
	}
	if command = slices.Clone(command); links != nil {
		command[slices.Index(command, cluster.HubsFlag)+1] = strings.Join(links, ",")
	}
	return command
}

// passPackets gives each caller a socket of its own.
func (p *place) passPackets(ctx context.Context, near net.PacketConn) {
	sockets := map[string]net.PacketConn{}
	for buffer := make([]byte, 1<<16); ; {
		n, caller, err := near.ReadFrom(buffer)
		if err != nil {
			return
		}
		far := sockets[caller.String()]
		if far == nil {
			if far, err = net.ListenPacket("udp", "127.0.0.1:0"); err != nil {
				continue
			}
			sockets[caller.String()] = far
			context.AfterFunc(ctx, func() { far.Close() })
			go passBack(far, near, caller)
		}
		if to, err := net.ResolveUDPAddr("udp", p.holder.Load().Link); err == nil {
			_, _ = far.WriteTo(buffer[:n], to) // A packet may be lost.
		}
	}
}

func passBack(far, near net.PacketConn, caller net.Addr) {
	for buffer := make([]byte, 1<<16); ; {
		n, _, err := far.ReadFrom(buffer)
		if err != nil {
			return
		}
		_, _ = near.WriteTo(buffer[:n], caller) // A packet may be lost.
	}
}

// placeOf returns the index of a hub among the record's, or -1.
func (g *rig) placeOf(id string) int {
	return max(slices.Index(g.record.Hubs, id), slices.IndexFunc(g.upkeep.places, func(p *place) bool { return p.holder.Load().ID == id }))
}
