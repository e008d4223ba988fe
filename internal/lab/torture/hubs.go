package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/ports"
	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster"
)

// backbone relays the hubs' connections to one another, so that one can be cut off.
type backbone struct {
	// isolated counts, for each place, the faults that cut it off.
	isolated []atomic.Int32
	// healed is closed and replaced at the end of each such fault.
	healed    atomic.Pointer[chan struct{}]
	listeners []net.Listener
	// minority lets only one hub at a time be without its data, or the right time.
	minority sync.Mutex
	ends     map[string]end
	// delay is the time that bytes take from one hub to another.
	delay time.Duration
}

// end is a hub's place, and where it listens for the others.
type end struct {
	place   int
	address string
}

// interpose points each hub's settings at relays to the others, which run until ctx ends.
func (b *backbone) interpose(ctx context.Context, hubs []cluster.Node) error {
	b.isolated, b.ends = make([]atomic.Int32, len(hubs)), map[string]end{}
	b.healed.Store(new(make(chan struct{})))
	for place, hub := range hubs {
		settings, err := readSettings(hub.Config)
		if err != nil {
			return err
		}
		b.ends[hub.ID] = end{place, fmt.Sprint(settings["peer"])}
	}
	for _, hub := range hubs {
		if err := b.divert(ctx, hub); err != nil {
			return err
		}
	}
	return nil
}

// admit does that for a hub that is to take a place. The running hubs know it only by the roster's address, so a relay takes that.
// This relay cannot tell who calls, so it is cut while any hub is cut off. The new hub can then only call out.
func (b *backbone) admit(ctx context.Context, hub cluster.Node, place int) error {
	settings, err := readSettings(hub.Config)
	if err != nil {
		return err
	}
	moved, err := ports.Free(1)
	if err != nil {
		return err
	}
	b.ends[hub.ID] = end{place, moved[0]}
	if _, err := b.open(ctx, fmt.Sprint(settings["peer"]), b.ends[hub.ID], slices.Collect(maps.Values(b.ends))...); err != nil {
		return err
	}
	settings["peer"] = moved[0]
	return errors.Join(writeJSON(hub.Config, settings), b.divert(ctx, hub))
}

func (b *backbone) divert(ctx context.Context, hub cluster.Node) error {
	settings, err := readSettings(hub.Config)
	if err != nil {
		return err
	}
	peers, _ := settings["hubs"].([]any)
	for _, peer := range peers {
		if peer, _ := peer.(map[string]any); peer["id"] != hub.ID {
			if peer["address"], err = b.open(ctx, "127.0.0.1:0", b.ends[fmt.Sprint(peer["id"])], b.ends[hub.ID]); err != nil {
				return err
			}
		}
	}
	return writeJSON(hub.Config, settings)
}

// open returns the address of a new relay.
func (b *backbone) open(ctx context.Context, at string, to end, callers ...end) (string, error) {
	listener, err := net.Listen("tcp", at)
	if err != nil {
		return "", err
	}
	b.listeners = append(b.listeners, listener)
	isCutOff := func(e end) bool { return b.isolated[e.place].Load() > 0 }
	go relay(listener, func() string { return to.address }, b.delay, func() {
		for healed := b.healed.Load(); ctx.Err() == nil && (isCutOff(to) || slices.ContainsFunc(callers, isCutOff)); healed = b.healed.Load() {
			select {
			case <-*healed:
			case <-ctx.Done():
			}
		}
	})
	return listener.Addr().String(), nil
}

// heal ends one of the faults that cut a place off.
func (b *backbone) heal(place int) {
	b.isolated[place].Add(-1)
	close(*b.healed.Swap(new(make(chan struct{}))))
}

func (b *backbone) close() {
	for _, listener := range b.listeners {
		listener.Close()
	}
}

func relay(listener net.Listener, address func() string, delay time.Duration, awaitWay func()) {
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
		go forward(near, delayed(far, delay), awaitWay)
		go forward(far, delayed(near, delay), awaitWay)
	}
}

// forward holds bytes back during a cut, as TCP would, and tells neither end.
func forward(from io.Reader, to io.WriteCloser, awaitWay func()) {
	defer to.Close()
	for buffer := make([]byte, 4<<10); ; {
		n, readErr := from.Read(buffer)
		awaitWay()
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

func (g *rig) isolate(ctx context.Context, b blow) error {
	uncalled := history.Fault{Kind: "calls-out-only", From: time.Now()}
	g.backbone.isolated[b.node].Add(1)
	sleep.For(ctx, b.length)
	g.backbone.heal(b.node)
	for i, p := range g.upkeep.places {
		if p.admitted.Load() {
			uncalled.Nodes, uncalled.To = []string{g.record.Hubs[i]}, time.Now()
			note(g.run, &g.record.Faults, uncalled)
		}
	}
	return nil
}

// isolateMeanwhile is isolate as a part of another fault, which the record names apart.
func (g *rig) isolateMeanwhile(ctx context.Context, b blow) {
	fault := history.Fault{Kind: history.Isolate, Nodes: []string{g.record.Hubs[b.node]}, From: time.Now()}
	_ = g.isolate(ctx, b) // It never fails.
	fault.To = time.Now()
	note(g.run, &g.record.Faults, fault)
}

// leader returns the place of the hub that some hub takes for the leader, or -1.
func (g *rig) leader(ctx context.Context) int {
	for _, reader := range g.readers {
		var status struct {
			Leader string `json:"leader"`
		}
		if reader.get(ctx, "/v1/status", &status) == nil && status.Leader != "" {
			return g.placeOf(status.Leader)
		}
	}
	return -1
}

// watchLeaders records each change of leader until ctx ends.
func (g *rig) watchLeaders(ctx context.Context) {
	for last := -1; sleep.For(ctx, g.sweepEvery()); {
		if place := g.leader(ctx); place >= 0 && place != last {
			note(g.run, &g.record.Leaders, history.Reading[string]{At: time.Now(), Value: g.record.Hubs[place]})
			last = place
		}
	}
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
