package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/bench/wallclock"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster"
)

// part is what a fault acts on. Two faults never share a part of one node, but
// a cloudlet may be killed while its link is cut.
type part int

const (
	uplink part = iota
	cloudlet
	hub
)

// aim says which nodes a fault strikes.
type aim int

const (
	anyOne aim = iota
	everyOne
	half
	// These strike one cloudlet that has a mirror, or one that has none.
	mirrored
	unmirrored
	// meshed strikes all cloudlets behind the shared terminal.
	meshed
	// leaderAtCut strikes the leading hub just before an epoch ends.
	leaderAtCut
)

// kind is a sort of fault.
type kind struct {
	name string
	part part
	aim  aim
	// replicated means that it needs several hubs, and clock a binary from package wallclock.
	replicated, clock bool
	// simulated means that it needs a Machine, or long epochs.
	simulated bool
	// alone means that it strikes every hub, and waits until nothing else changes the ledger.
	alone bool
	// outside means that it strikes no node, and so excuses none.
	outside bool
	// These are as in history.Fault.
	losesDisk, fillsDisk bool
	// travels means that it needs two cloudlets with mirrors.
	travels bool
	// epochs is the longest that it is planned to last.
	epochs float64
	// prelude, if set, comes before the fault, and is given the time at which that is to begin.
	prelude func(*rig, context.Context, *rand.Rand, time.Time)
	// inflict returns once the fault is over.
	inflict func(*rig, context.Context, blow) error
}

// mirrors returns how many the fault needs.
func (k kind) mirrors() int {
	switch {
	case k.travels:
		return 2
	case k.aim == mirrored:
		return 1
	}
	return 0
}

// blow is one fault at one node.
type blow struct {
	node   int
	length time.Duration
	dice   *rand.Rand
}

// FaultKinds lists the names of the faults that real processes can be given.
func FaultKinds() []string { return kindNames(false) }

// SimulatedFaultKinds adds those that only a simulation has.
func SimulatedFaultKinds() []string { return kindNames(true) }

func kindNames(simulated bool) (names []string) {
	for _, k := range kinds {
		if simulated || !k.simulated {
			names = append(names, k.name)
		}
	}
	return names
}

func (c Cluster) kinds() (chosen []kind, err error) {
	for _, name := range c.Faults {
		i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(kindNames(c.Machines != nil), ","))
		}
		if k := kinds[i]; (!k.replicated || c.Hubs > 1) && c.Mirrors >= k.mirrors() && (c.Machines != nil || !k.simulated && (!k.clock || wallclock.Settable(c.Crest))) {
			chosen = append(chosen, k)
		}
	}
	return chosen, nil
}

// addedKinds returns those that the cluster's features bring.
func (c Cluster) addedKinds() (chosen []kind) {
	for _, k := range apartKinds {
		if c.Apart && (k.part != hub || c.Hubs > 1) {
			chosen = append(chosen, k)
		}
	}
	for _, k := range upkeepKinds {
		if c.Next != "" && (!k.replicated || c.Hubs > 1) {
			chosen = append(chosen, k)
		}
	}
	if c.Detours {
		chosen = append(chosen, detourKinds...)
	}
	if c.Shared {
		chosen = append(chosen, sharedKinds...)
	}
	return chosen
}

// lane keeps the faults at one part of one node apart: in the plan, and when one overruns.
type lane struct {
	freeAt time.Duration
	busy   sync.Mutex
}

// lanes holds each part's lanes, by node.
type lanes [hub + 1][]lane

// disturb inflicts the faults, and returns when all are over. Each added kind comes up, even in a run that is too short for the whole deck.
func (g *rig) disturb(ctx context.Context, chosen, added []kind, once bool) {
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() { sleep.For(ctx, g.For) })
	faults.Go(func() { g.welcome(ctx) })
	g.deal(ctx, chosen, added, once)
}

// deal is disturb without the newcomer.
func (g *rig) deal(ctx context.Context, chosen, added []kind, once bool) {
	var faults sync.WaitGroup
	defer faults.Wait()
	planned := 0
	launch := func(k kind, b blow, start time.Time) {
		planned++
		if number := planned; g.only == nil || slices.Contains(g.only, number) {
			faults.Go(func() { g.strike(ctx, number, k, b, start) })
		}
	}
	if once {
		g.dealOnce(slices.Concat(chosen, added), launch)
		return
	}
	g.dealRounds(slices.Concat(chosen, added), func(k kind, b blow, start time.Time) {
		added = slices.DeleteFunc(added, func(dealt kind) bool { return dealt.name == k.name })
		launch(k, b, start)
	})
	g.dealOnce(added, launch)
}

func (g *rig) span(epochs float64) time.Duration { return time.Duration(epochs * float64(g.epoch())) }

func (g *rig) lengthOf(k kind, dice *rand.Rand) time.Duration {
	return time.Duration(float64(min(g.span(k.epochs), g.longestFault)) * (0.2 + 0.8*dice.Float64()))
}

// dealOnce spreads the kinds evenly, in a random order. One whose lane is taken waits for it.
func (g *rig) dealOnce(kinds []kind, launch func(kind, blow, time.Time)) {
	dice := g.dice(forFaults)
	for turn, i := range dice.Perm(len(kinds)) {
		k, at := kinds[i], g.epoch()+g.For*time.Duration(turn)/time.Duration(len(kinds))
		length := g.lengthOf(k, dice)
		for _, node := range g.victims(k, dice) {
			launch(k, blow{node, length, rand.New(rand.NewPCG(dice.Uint64(), 0))}, g.startOf(at, k.aim == leaderAtCut))
		}
	}
}

// dealRounds deals the kinds like cards, so that each comes up once before any
// comes again. One whose lane is taken is passed over.
func (g *rig) dealRounds(kinds []kind, launch func(kind, blow, time.Time)) {
	dice := g.dice(forFaults)
	var deck []kind
	for at := g.epoch(); at < g.For && len(kinds) > 0; at += g.stretched(g.span(2 * dice.Float64())) {
		if len(deck) == 0 {
			deck = slices.Clone(kinds)
			dice.Shuffle(len(deck), func(a, b int) { deck[a], deck[b] = deck[b], deck[a] })
		}
		k, length := deck[0], min(g.lengthOf(deck[0], dice), g.For-at)
		deck = deck[1:]
		for _, node := range g.victims(k, dice) {
			b := blow{node, length, rand.New(rand.NewPCG(dice.Uint64(), 0))}
			if begins, ok := g.book(k, b, g.lanes[k.part], at); ok {
				start := g.startOf(begins, k.aim == leaderAtCut || k.aim != everyOne && k.aim != half && dice.IntN(3) == 0)
				launch(k, b, start)
			}
		}
	}
}

// book finds a fault its time in the plan, if there is one. A fault of the
// leader waits until it has the hubs to itself, so that the failover is timed.
func (g *rig) book(k kind, b blow, lanes []lane, at time.Duration) (begins time.Duration, ok bool) {
	if k.aim != leaderAtCut {
		if ok = lanes[b.node].freeAt <= at; ok {
			lanes[b.node].freeAt = at + b.length
		}
		return at, ok
	}
	for i := range lanes {
		at = max(at, lanes[i].freeAt+history.Reconnect+g.epoch())
	}
	if at+b.length > g.For {
		return 0, false
	}
	for i := range lanes {
		lanes[i].freeAt = at + g.epoch() + max(b.length, history.Failover)
	}
	return at, true
}

func (g *rig) victims(k kind, dice *rand.Rand) []int {
	nodes := dice.Perm(len(g.stations))
	if k.part == hub {
		nodes = dice.Perm(len(g.supervisor.Hubs))
	}
	switch k.aim {
	case everyOne:
		return nodes
	case half:
		return nodes[:(len(nodes)+1)/2]
	case meshed:
		return []int{0} // whose lane stands for the terminal
	case mirrored, unmirrored:
		nodes = slices.DeleteFunc(nodes, func(i int) bool { return (g.stations[i].mirror != nil) != (k.aim == mirrored) })
	}
	return nodes[:min(1, len(nodes))]
}

// startOf returns when a fault begins: as planned, or just before the cut that follows.
func (g *rig) startOf(at time.Duration, atCut bool) time.Time {
	start, ms := g.record.Began.Add(at), g.record.Settings.EpochMs
	if atCut {
		return time.UnixMilli((start.UnixMilli()/ms+1)*ms - 20)
	}
	return start
}

func (g *rig) strike(ctx context.Context, number int, k kind, b blow, start time.Time) {
	lanes := g.lanes[k.part]
	if k.prelude != nil {
		k.prelude(g, ctx, b.dice, start)
	}
	if !sleep.Until(ctx, start) {
		return
	}
	if k.alone {
		g.decisions.Lock()
		defer g.decisions.Unlock()
	} else if k.part != uplink {
		g.decisions.RLock()
		defer g.decisions.RUnlock()
	}
	if k.aim == leaderAtCut {
		b.node = max(0, g.leader(ctx))
	}
	lanes[b.node].busy.Lock()
	defer lanes[b.node].busy.Unlock()
	id := g.process(k.part, b.node).ID
	g.say.Printf("fault %d: %s at %s for %v", number, k.name, id, b.length.Round(100*time.Millisecond))
	fault := history.Fault{Number: number, Kind: k.name, Nodes: []string{id}, From: time.Now(), LosesDisk: k.losesDisk, FillsDisk: k.fillsDisk}
	if k.alone {
		fault.Nodes = g.record.Hubs
	} else if k.aim == meshed {
		fault.Nodes = g.mesh()
	} else if k.outside {
		fault.Nodes = nil
	}
	if err := k.inflict(g, ctx, b); err != nil {
		g.say.Printf("%s at %s could not be carried out: %v", k.name, id, err)
		fault.Failure = err.Error()
	}
	fault.To, fault.Unhealed = time.Now(), ctx.Err() != nil
	note(g.run, &g.record.Faults, fault)
}

func (g *rig) process(p part, node int) *cluster.Process {
	if p == hub {
		return g.supervisor.Hubs[node]
	}
	return g.supervisor.Cloudlets[node]
}
