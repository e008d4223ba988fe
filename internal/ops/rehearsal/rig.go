// Package rehearsal puts a cluster of real processes behind emulated links,
// replays a workload into it and injects faults. The demo and the benchmark
// are both built on it. It knows only cluster.json and the public API, so it
// can drive any version of crest.
package rehearsal

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
)

// readyTimeout leaves room for a thousand nodes to start on a small machine.
const readyTimeout = 3 * time.Minute

// Conditions are what a Rig adds to the fleet's own description of its links.
type Conditions struct {
	// Seed decides which packets are lost.
	Seed uint64
	// Burst is a fade's mean length, as in netem.Shape.
	Burst float64
	// Remote says that the hubs run on other machines.
	Remote bool
	// Sites puts each hub at a site of its own, HubRoundTrip from the others. What hubs send each other then crosses their lines too.
	Sites        bool
	HubRoundTrip time.Duration
	// HubLoss is the share of packets that are lost between sites. With RealTCP they are the kernel's, as netem.Tunnel describes.
	HubLoss float64
	RealTCP bool
	// HubEnv is added to the hubs' environment, as NAME=value.
	HubEnv []string
}

// Rig is a running cluster whose cloudlets each reach each hub through a link
// of their own, and then through any lines that they share.
type Rig struct {
	// Stations are the cloudlets, by ID.
	Stations map[string]*Station
	Lines    *SharedLines

	supervisor *cluster.Supervisor
	bridges    []bridge
}

// Station is one cloudlet with its links.
type Station struct {
	fleet.Producer

	links   Links
	shape   netem.Shape // without faults
	process *cluster.Process

	mu     sync.Mutex
	faults map[string]int // how many outages of each sort are under way
}

// Start starts the cluster that was made from f, and waits until every node is
// ready. No node should end unasked, so onCrash is expected to end ctx.
func Start(ctx context.Context, c *cluster.Cluster, f *fleet.Fleet, conditions Conditions, onCrash func(error)) (*Rig, error) {
	r := &Rig{Stations: make(map[string]*Station, len(f.Producers)), Lines: NewSharedLines(f, len(c.Hubs), conditions)}
	if err := r.start(ctx, *c, f, conditions, onCrash); err != nil {
		r.Stop()
		return nil, err
	}
	return r, nil
}

func (r *Rig) start(ctx context.Context, c cluster.Cluster, f *fleet.Fleet, conditions Conditions, onCrash func(error)) (err error) {
	for _, p := range f.Producers {
		shape := netem.OwnShape(p)
		shape.Burst = conditions.Burst
		r.Stations[p.ID] = &Station{Producer: p, shape: shape, faults: map[string]int{}}
	}
	if len(c.Cloudlets) != len(f.Producers) {
		return fmt.Errorf("%s lists %d cloudlets, and the fleet has %d", cluster.File, len(c.Cloudlets), len(f.Producers))
	}
	c.Cloudlets = slices.Clone(c.Cloudlets)
	for i, node := range c.Cloudlets {
		station, ok := r.Stations[node.ID]
		if !ok {
			return fmt.Errorf("%s lists the cloudlet %q, which is not in the fleet", cluster.File, node.ID)
		}
		if c.Cloudlets[i].Command, station.links, err = r.Lines.Interpose(node.Command, station.UplinkID, station.shape, conditions.Seed<<32+uint64(i)<<8); err != nil {
			return err
		}
	}

	if conditions.Sites {
		if err := r.bridgeSites(c.Hubs, conditions); err != nil {
			return err
		}
	}
	c.Hubs = slices.Clone(c.Hubs)
	for i := 0; i < len(c.Hubs) && conditions.HubEnv != nil; i++ {
		c.Hubs[i].Command = slices.Concat([]string{"env"}, conditions.HubEnv, c.Hubs[i].Command)
	}

	// A cloudlet in the field has two cores, and the idle threads of hundreds
	// of runtimes sized for this machine would slow them all.
	r.supervisor, err = cluster.Start(&c, cluster.Supervision{OnCrash: onCrash, CloudletEnv: []string{"GOMAXPROCS=2"}})
	if err != nil {
		return err
	}
	for _, p := range r.supervisor.Cloudlets {
		r.Stations[p.ID].process = p
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return r.supervisor.WaitReady(ctx)
}

// Offered returns the IP bytes sent into the cloudlet's links in one direction,
// as netem.Link.Offered does.
func (s *Station) Offered(d netem.Direction, from, to time.Time) (bytes int64) {
	for _, link := range s.links {
		bytes += link.Offered(d, from, to)
	}
	return bytes
}

// Tap is netem.Link.SetTap for the cloudlet's link to each hub.
func (s *Station) Tap(tap func(hub int, d netem.Direction, ipBytes int, sent time.Time) (arrived func(time.Time))) {
	for hub, link := range s.links {
		link.SetTap(func(d netem.Direction, ipBytes int, sent time.Time) func(time.Time) {
			return tap(hub, d, ipBytes, sent)
		})
	}
}

// Forget frees the record of what all links carried before t.
func (r *Rig) Forget(t time.Time) {
	for _, s := range r.Stations {
		for _, link := range s.links {
			link.Forget(t)
		}
	}
}

// Stop stops every node and link. It may be called again.
func (r *Rig) Stop() {
	if r.supervisor != nil {
		r.supervisor.Stop()
	}
	for _, s := range r.Stations {
		s.links.Close()
	}
	for _, b := range r.bridges {
		_ = b.Close() // a second call fails harmlessly
	}
}
