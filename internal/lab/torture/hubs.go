package torture

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"crest/internal/base/sleep"
	"crest/internal/ops/cluster"
)

// backbone relays the hubs' connections to one another, so that one can be cut off.
type backbone struct {
	isolated  []atomic.Bool
	listeners []net.Listener
	// minority lets only one hub at a time be without its data, or the right time.
	minority sync.Mutex
}

// interpose points each hub's settings at relays to the others, which run until ctx ends.
func (b *backbone) interpose(ctx context.Context, hubs []cluster.Node) error {
	b.isolated = make([]atomic.Bool, len(hubs))
	for from, hub := range hubs {
		settings, err := readSettings(hub.Config)
		if err != nil {
			return err
		}
		peers, _ := settings["hubs"].([]any)
		for to, peer := range peers {
			peer, _ := peer.(map[string]any)
			address, ok := peer["address"].(string)
			if to == from || !ok {
				continue
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			b.listeners, peer["address"] = append(b.listeners, listener), listener.Addr().String()
			go relay(ctx, listener, func() string { return address }, func() bool { return b.isolated[from].Load() || b.isolated[to].Load() })
		}
		if err := writeJSON(hub.Config, settings); err != nil {
			return err
		}
	}
	return nil
}

func (b *backbone) close() {
	for _, listener := range b.listeners {
		listener.Close()
	}
}

func relay(ctx context.Context, listener net.Listener, address func() string, isCut func() bool) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", address())
		if err != nil {
			near.Close()
			continue
		}
		go forward(ctx, near, far, isCut)
		go forward(ctx, far, near, isCut)
	}
}

// forward holds bytes back during a cut, as TCP would, and tells neither end.
func forward(ctx context.Context, from, to net.Conn, isCut func() bool) {
	defer to.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, readErr := from.Read(buffer)
		for isCut() && sleep.For(ctx, poll) {
		}
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

func (g *rig) isolate(ctx context.Context, b blow) error {
	g.backbone.isolated[b.node].Store(true)
	sleep.For(ctx, b.length)
	g.backbone.isolated[b.node].Store(false)
	return nil
}

// leader returns the hub that some hub takes for the leader, or else the first.
func (g *rig) leader(ctx context.Context) int {
	for _, reader := range g.readers {
		var status struct {
			Leader string `json:"leader"`
		}
		if reader.get(ctx, "/v1/status", &status) == nil && status.Leader != "" {
			return max(0, g.placeOf(status.Leader))
		}
	}
	return 0
}

// hubDisk empties a hub's folder or rolls it back, and waits for the hub to catch up.
func hubDisk(rollBack bool) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		g.backbone.minority.Lock()
		defer g.backbone.minority.Unlock()
		p := g.process(hub, b.node)
		if err := loseFolder(ctx, p, rollBack, b.length, func() {}); err != nil {
			return err
		}
		g.readers[b.node].awaitReady(ctx)
		return ctx.Err()
	}
}
