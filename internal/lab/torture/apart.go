package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
)

// apartKinds come up, beside the chosen ones, in a cluster whose nodes work by themselves. Staff decide on
// calls and read rankings at the node that is cut off, while commanders go on at the others.
var apartKinds = []kind{
	{name: "staffed-cut", part: uplink, epochs: 12, inflict: staffed(uplink, shaped(cut))},
	{name: "staffed-flap", part: uplink, epochs: 8, inflict: staffed(uplink, repeated(shaped(cut)))},
	{name: "staffed-deaf", part: uplink, epochs: 8, inflict: staffed(uplink, (*rig).deafen)},
	{name: "staffed-partitions", part: hub, epochs: 14, inflict: staffed(hub, (*rig).partitionByTurns)},
	{name: "staffed-partition-and-restart", part: hub, epochs: 14, inflict: staffed(hub, (*rig).partitionAndRestart)},
}

// leastApart lets a node notice that it is cut off, and rank.
const leastApart = 10 * time.Second

// partition leaves a hub with half of the cloudlets. The other hubs may still hear some of those, or be heard by them.
func (g *rig) partition(ctx context.Context, b blow) error {
	fault := history.Fault{Kind: "cut", From: time.Now()}
	for _, i := range b.dice.Perm(len(g.stations))[:(len(g.stations)+1)/2] {
		s := g.stations[i]
		defer s.links.Set(s.shape)
		fault.Nodes = append(fault.Nodes, s.ID)
		ways := [][]netem.Direction{{netem.Up, netem.Down}, {netem.Up}, {netem.Down}}[b.dice.IntN(3)]
		for to, link := range s.links {
			for _, way := range ways {
				if to != b.node {
					link.SetDirection(way, netem.Shape{Cut: true})
				}
			}
		}
	}
	g.backbone.isolated[b.node].Store(true)
	isolation := history.Fault{Kind: history.Isolate, Nodes: []string{g.process(hub, b.node).ID}, From: time.Now()}
	sleep.For(ctx, max(b.length, leastApart))
	isolation.To, fault.To = time.Now(), time.Now()
	g.backbone.isolated[b.node].Store(false)
	note(g.run, &g.record.Faults, fault, isolation)
	return nil
}

func (g *rig) partitionByTurns(ctx context.Context, b blow) error {
	for range 2 {
		if err := g.partition(ctx, blow{b.node, b.length / 2, b.dice}); err != nil {
			return err
		}
		sleep.For(ctx, time.Duration(b.dice.Int64N(int64(2*time.Second))))
	}
	return nil
}

func (g *rig) partitionAndRestart(ctx context.Context, b blow) error {
	var restart sync.WaitGroup
	defer restart.Wait()
	restart.Go(func() {
		if sleep.For(ctx, leastApart) {
			_ = kill(hub)(g, ctx, blow{node: b.node, length: poll}) // It never fails.
		}
	})
	return g.partition(ctx, blow{b.node, 2 * leastApart, b.dice})
}

// staffed has staff work at a node during a fault, and for a moment after it.
func staffed(p part, inflict inflicter) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		s := &staff{rig: g, node: g.process(p, b.node), token: g.cluster.Token, dice: rand.New(rand.NewPCG(b.dice.Uint64(), 0))}
		if p != hub {
			s.token = g.stations[b.node].token()
		}
		working, stop := context.WithCancel(ctx)
		var done sync.WaitGroup
		done.Go(func() { s.work(working) })
		err := inflict(g, ctx, b)
		sleep.For(ctx, time.Second)
		stop()
		done.Wait()
		return err
	}
}

type staff struct {
	*rig
	node  *cluster.Process
	token string
	dice  *rand.Rand
}

// branch is some rankings of one node, with its steps as they were afterwards.
type branch struct {
	steps    []byte
	rankings []history.Provisional
}

// ask reports whether the node has answered by itself.
func (s *staff) ask(ctx context.Context, method, path string, body, into any) bool {
	data, _ := json.Marshal(body) // It holds only plain values.
	response, answer, err := s.roundTrip(ctx, method, s.node.URL+"/v1/local"+path, bearer(s.token), bytes.NewReader(data))
	return err == nil && response.StatusCode == http.StatusOK && response.Header.Get("Crest-Provisional") == "true" && json.Unmarshal(answer, into) == nil
}

func (s *staff) work(ctx context.Context) {
	branches := map[string]*branch{}
	for sleep.For(ctx, sweepEvery/2) {
		var page callsPage
		if s.ask(ctx, http.MethodGet, "/calls?state=all&limit=50", nil, &page) && len(page.Calls) > 0 {
			state := []string{"open", "acknowledged", "closed"}[s.dice.IntN(3)]
			words := fmt.Sprintf("%s at %s, %x", state, s.node.ID, s.dice.Uint64())
			if s.ask(ctx, http.MethodPost, "/calls/"+page.Calls[s.dice.IntN(len(page.Calls))].ID, map[string]string{"state": state, "by": author, "note": words}, new(any)) {
				note(s.run, &s.record.DecisionsApart, words)
			}
		}
		s.readRanking(ctx, branches)
	}
	for _, b := range branches {
		note(s.run, &s.branches, b)
	}
}

// readRanking keeps a ranking only if the same steps began before and after it, since the node may begin again at any time.
func (s *staff) readRanking(ctx context.Context, branches map[string]*branch) {
	firstStep := func() (first string, all json.RawMessage) {
		var list struct{ Steps []json.RawMessage }
		if s.ask(ctx, http.MethodGet, "/steps", nil, &all) && json.Unmarshal(all, &list) == nil && len(list.Steps) > 0 {
			first = string(list.Steps[0])
		}
		return first, all
	}
	before, _ := firstStep()
	shown := history.Provisional{Node: s.node.ID}
	if before == "" || !s.ask(ctx, http.MethodGet, "/ranking", nil, &shown) {
		return
	}
	after, steps := firstStep()
	if after != before {
		return
	}
	if branches[before] == nil {
		branches[before] = &branch{}
	}
	b := branches[before]
	if b.steps = steps; !slices.ContainsFunc(b.rankings, func(p history.Provisional) bool { return p.Edition == shown.Edition }) {
		b.rankings = append(b.rankings, shown)
	}
}

// recomputeProvisional records each ranking that staff have read, with that of `crest rank`. It needs logs that never forked.
func (g *rig) recomputeProvisional(ctx context.Context) {
	if len(g.branches) == 0 || len(g.record.Forks) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	var lines []byte
	for _, node := range slices.Concat(g.supervisor.Cloudlets, g.newcomers()) {
		exported, _ := exec.CommandContext(ctx, g.crest, "export", "--config", node.Config).Output() // A ranking that counts it then differs.
		lines = append(lines, exported...)
	}
	reports, steps := filepath.Join(g.dir, "exports.jsonl"), filepath.Join(g.dir, "local-steps.json")
	unwritten := os.WriteFile(reports, lines, 0o600)
	for _, b := range g.branches {
		var said bytes.Buffer
		rank := exec.CommandContext(ctx, g.crest, "rank", reports, "--steps", steps)
		rank.Stderr = &said
		err := errors.Join(unwritten, os.WriteFile(steps, b.steps, 0o600))
		out, failure := rank.Output()
		central := map[history.Edition]*history.Ranking{}
		for line := range bytes.Lines(out) {
			if r := new(history.Ranking); json.Unmarshal(line, r) == nil && r.District == "" {
				central[r.Edition] = r
			}
		}
		for _, shown := range b.rankings {
			if shown.Central = central[shown.Edition]; shown.Central == nil {
				shown.Failure = fmt.Sprint(errors.Join(err, failure), " ", &said)
			}
			g.record.Provisionals = append(g.record.Provisionals, shown)
		}
	}
}

func (g *rig) newcomers() []*cluster.Process {
	if g.newcomer.supervisor == nil {
		return nil
	}
	return g.newcomer.supervisor.Cloudlets
}
