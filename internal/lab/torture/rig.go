package torture

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"crest/internal/base/ports"
	"crest/internal/lab/history"
	"crest/internal/model/fleet"
	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
)

const leastBudget = 12_000

// Cluster describes the cluster that Run makes.
type Cluster struct {
	// Crest is the binary, and Dir the folder for the cluster's files and logs.
	Crest, Dir string
	// Mirrors is how many of the cloudlets, from the first, have one.
	Hubs, Cloudlets, Mirrors int
	Epoch, RoundTrip         time.Duration
	Window                   string
	K                        int
	// Faults are the kinds to draw from, as FaultKinds lists them. Those that need
	// more hubs or mirrors than there are, or a settable clock, never come up.
	Faults []string
	// Once brings each of them up exactly once, however long that takes.
	Once bool
	// Shared puts half the cloudlets behind one terminal and the hubs behind thin lines, and adds the faults of those.
	Shared bool
	// Detours gives each cloudlet a neighbour, and adds faults that leave it only that, or only one hub.
	Detours bool
	// Apart adds a mesh with a post, and long, flapping and one-way partitions, during which staff work at the node that is cut off.
	Apart bool
	// Next is a second build. It adds upgrades to that and back, hubs that are replaced, and the rest of upkeepKinds.
	Next string
	// HubRoundTrip is that between any two hubs.
	HubRoundTrip time.Duration
	// LongestFault, unless it is 0, bounds the length that a fault is planned with.
	LongestFault time.Duration
	// Only, unless it is nil, lists the planned faults that are inflicted, by their history.Fault.Number.
	Only []int
	// Machines, in a simulation, returns the machine of the node that has a settings file.
	Machines func(settings string) Machine `json:"-"`
}

// rig is a running cluster whose cloudlets reach the hubs through emulated links.
type rig struct {
	*run
	crest, dir   string
	longestFault time.Duration
	only         []int
	machines     func(settings string) Machine
	supervisor   *cluster.Supervisor
	stations     []*station
	newcomer     newcomer
	backbone     backbone
	upkeep       upkeep
	lanes        lanes
	// branches are guarded by the run's lock.
	branches []*branch
	lines    *rehearsal.SharedLines
	terminal fleet.Terminal
	// crashes is guarded by crashMu, since a node may crash before the run exists.
	crashMu sync.Mutex
	crashes []history.Crash
}

// station is a cloudlet with its links.
type station struct {
	producer
	shape netem.Shape
	links rehearsal.Links
	// mirror is nil for a cloudlet that has none.
	process, mirror *cluster.Process
	desk            *desk
	// direct is its command without the links.
	direct []string
	// logs is changed only by the fault that holds the cloudlet's process.
	logs int
}

// producer is an entry of fleet.json.
type producer struct {
	ID     string  `json:"id"`
	Lat    float64 `json:"lat"`
	Lon    float64 `json:"lon"`
	Kbps   float64 `json:"kbps"`
	Budget int64   `json:"budget_bytes"`
	// Terminal is empty unless it is in the mesh.
	Terminal string `json:"uplink,omitempty"`
	// Post is the address at which it ranks the mesh, while that is cut off.
	Post string `json:"post,omitempty"`
}

// Run makes a cluster, and records it under load and faults.
func Run(ctx context.Context, spec Cluster, load Load) (*history.Record, error) {
	kinds, err := spec.kinds()
	if err != nil {
		return nil, err
	}
	g := newRig(spec, load.Seed)
	defer g.stop()
	if err := g.open(ctx, spec, load); err != nil {
		return nil, err
	}
	return g.torture(ctx, spec, kinds)
}

func newRig(spec Cluster, seed uint64) *rig {
	stations := newStations(spec, seed)
	return &rig{crest: spec.Crest, dir: spec.Dir, longestFault: cmp.Or(spec.LongestFault, math.MaxInt64), only: spec.Only, machines: spec.Machines, stations: stations[:len(stations)-1], newcomer: newcomer{station: stations[len(stations)-1]}}
}

// open starts the cluster, and returns once it has published a ranking.
func (g *rig) open(ctx context.Context, spec Cluster, load Load) error {
	c, err := g.start(ctx, spec, load)
	if err != nil {
		return err
	}
	load.firstRanking = 2 * spec.Epoch
	if g.run, err = newRun(ctx, c, load); err != nil {
		return err
	}
	g.lanes = lanes{uplink: make([]lane, len(g.stations)), cloudlet: make([]lane, len(g.stations)), hub: make([]lane, len(g.readers))}
	for i, s := range g.stations {
		s.desk = g.desks[i]
	}
	for i, p := range g.upkeep.places {
		g.readers[i].hub.URL = "http://" + p.http
	}
	return nil
}

func (g *rig) torture(ctx context.Context, spec Cluster, kinds []kind) (*history.Record, error) {
	g.travels = slices.ContainsFunc(kinds, func(k kind) bool { return k.travels })
	watching, stopWatching := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { g.watchLeaders(watching) })
	watcher.Go(func() { g.watchDisk(watching) })
	record, err := g.play(ctx, func(ctx context.Context) {
		g.disturb(ctx, kinds, spec.addedKinds(), spec.Once)
		g.straggle(ctx)
	})
	stopWatching()
	watcher.Wait()
	g.readTravels(ctx)
	g.recomputeProvisional(ctx)
	g.stop()
	record.Crashes = g.crashes
	for _, s := range append(slices.Clip(g.stations), g.newcomer.station) {
		record.Traffic = append(record.Traffic, s.traffic(record.Began.Add(-startPatience-2*spec.Epoch), spec.Epoch))
	}
	record.Traffic = append(record.Traffic, g.terminalTraffic(record.Traffic)...)
	g.say.Print("verifying every ranking")
	said, failure := exec.CommandContext(ctx, g.crest, "verify", "--dir", g.dir).CombinedOutput()
	if failure != nil {
		said = fmt.Appendf(nil, "%v\n%s", failure, said)
	}
	record.Verification = &history.Verification{Passed: failure == nil, Said: string(said)}
	record.Interrupted = ctx.Err() != nil
	return record, err
}

// hasLeastBudget is true of every fourth cloudlet, by its number. Its link has the least budget allowed.
func hasLeastBudget(cloudlet int) bool { return cloudlet%4 == 3 }

// newStations returns one more than the fleet has. The last is the newcomer's.
func newStations(spec Cluster, seed uint64) (stations []*station) {
	dice := rand.New(rand.NewPCG(seed, forFleet))
	for i := range max(spec.Cloudlets, 0) + 1 {
		p := producer{ID: fmt.Sprintf("p%03d", i), Lat: 28.9, Lon: -90 + float64(i)/100, Kbps: float64(int(64) << dice.IntN(4))}
		if p.Budget = max(leastBudget, int64(0.8*p.Kbps*1000/8*spec.Epoch.Seconds())); hasLeastBudget(i) {
			p.Budget = leastBudget
		}
		stations = append(stations, &station{producer: p, shape: netem.Shape{Kbps: p.Kbps, Delay: spec.RoundTrip / 2, Loss: 0.02}})
	}
	return stations
}

func (g *rig) start(ctx context.Context, spec Cluster, load Load) (*cluster.Cluster, error) {
	shared := g.shareLines(spec, load.Seed)
	c, err := g.initialize(ctx, spec, shared, load.Districts)
	if err != nil {
		return nil, err
	}
	g.backbone.delay = spec.HubRoundTrip / 2
	if err := errors.Join(g.backbone.interpose(ctx, c.Hubs), g.openPlaces(ctx, spec, c)); err != nil {
		return nil, err
	}
	for i, hub := range c.Hubs {
		c.Hubs[i].Command = g.withOwnClock(hub)
	}
	for i, s := range g.stations {
		s.direct = g.withOwnClock(c.Cloudlets[i])
		if c.Cloudlets[i].Command, s.links, err = g.lines.Interpose(s.direct, s.Terminal, s.shape, load.Seed<<32+uint64(i)<<8); err != nil {
			return nil, err
		}
	}
	if g.supervisor, err = g.supervise(c); err != nil {
		return nil, err
	}
	for i, s := range g.stations {
		if s.process = g.supervisor.Cloudlets[i]; i < spec.Mirrors {
			s.mirror = g.supervisor.Mirrors[i]
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startPatience+spec.Epoch)
	defer cancel()
	return c, g.supervisor.WaitReady(ctx)
}

func (g *rig) supervise(c *cluster.Cluster) (*cluster.Supervisor, error) {
	return cluster.Start(c, cluster.Supervision{CloudletEnv: []string{"GOMAXPROCS=2"}, OnCrash: func(err error) {
		g.crashMu.Lock()
		defer g.crashMu.Unlock()
		g.crashes = append(g.crashes, history.Crash{At: time.Now(), Words: err.Error()})
	}})
}

func (g *rig) initialize(ctx context.Context, spec Cluster, shared []fleet.Terminal, districts bool) (*cluster.Cluster, error) {
	if spec.Apart && len(g.mesh()) > 1 {
		address, err := ports.Free(1)
		if err != nil {
			return nil, err
		}
		g.stations[0].Post = address[0]
	}
	var producers []producer
	for _, s := range g.stations {
		producers = append(producers, s.producer)
	}
	neighbours, err := g.neighbours(spec)
	fleetFile := filepath.Join(spec.Dir, "fleet.json")
	if err := errors.Join(err, os.MkdirAll(spec.Dir, 0o700), writeJSON(fleetFile, map[string]any{"producers": producers, "uplinks": shared, "neighbours": neighbours})); err != nil {
		return nil, err
	}
	commands := [][]string{{"init", "--dir", spec.Dir, "--fleet", fleetFile, "--hubs", fmt.Sprint(spec.Hubs),
		"--epoch", spec.Epoch.String(), "--window", spec.Window, "--k", fmt.Sprint(spec.K)}}
	if districts {
		flags, err := writeDistricts(spec.Dir)
		if err != nil {
			return nil, err
		}
		commands[0] = append(commands[0], flags...)
	}
	for _, p := range producers[:min(max(spec.Mirrors, 0), len(producers))] {
		commands = append(commands, []string{"mirror", "add", p.ID, "--dir", spec.Dir})
	}
	for _, args := range commands {
		if out, err := exec.CommandContext(ctx, spec.Crest, args...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%s %s: %w: %s", spec.Crest, args[0], err, out)
		}
	}
	return cluster.Load(spec.Dir)
}

func readSettings(path string) (settings map[string]any, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(data, &settings)
	return settings, err
}

func writeJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func (g *rig) stop() {
	for _, supervisor := range append(g.upkeep.added, g.supervisor, g.newcomer.supervisor) {
		if supervisor != nil {
			supervisor.Stop()
		}
	}
	g.backbone.close()
	g.newcomer.links.Close()
	for _, s := range g.stations {
		s.links.Close()
	}
}

func (s *station) traffic(from time.Time, epoch time.Duration) history.Traffic {
	t := history.Traffic{Cloudlet: s.ID, Budget: s.Budget, From: from}
	for bin := epoch / history.BinsPerEpoch; from.Before(time.Now()); from = from.Add(bin) {
		var up, down int64
		for _, link := range s.links {
			up += link.Offered(netem.Up, from, from.Add(bin))
			down += link.Offered(netem.Down, from, from.Add(bin))
		}
		t.Up, t.Down = append(t.Up, up), append(t.Down, down)
	}
	return t
}
