package torture

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/cluster"
	"crest/internal/ops/rehearsal"
)

// newcomer is a cloudlet that was never in the fleet. It is enrolled amid the
// faults, and has none of its own.
type newcomer struct {
	*station
	supervisor *cluster.Supervisor
}

// welcome enrols the newcomer a third of the way through the faults, and gives it its share of the reports.
func (g *rig) welcome(ctx context.Context) {
	if !sleep.For(ctx, g.For/3) {
		return
	}
	g.decisions.RLock()
	defer g.decisions.RUnlock()
	n := g.newcomer
	ban := history.Ban{Kind: history.Retired, Subject: n.ID}
	g.say.Printf("enrolling %s", n.ID)
	note(g.run, &g.record.Cloudlets, n.ID)
	err := g.giveKey(ctx, n.ID, &ban.Ends, "--kbps", fmt.Sprint(n.Kbps), "--budget-bytes", fmt.Sprint(n.Budget),
		"--lat", fmt.Sprint(n.Lat), "--lon", fmt.Sprint(n.Lon))
	if err == nil {
		err = g.startNewcomer(ctx)
	}
	fault := history.Fault{Kind: "enrol", Nodes: []string{n.ID}, From: ban.Ends.Sent, To: time.Now()}
	if err != nil {
		g.say.Printf("%s could not join: %v", n.ID, err)
		fault.Failure = err.Error()
	}
	note(g.run, &g.record.Bans, ban)
	note(g.run, &g.record.Faults, fault)
}

func (g *rig) startNewcomer(ctx context.Context) error {
	n := &g.newcomer
	c, err := cluster.Load(g.dir)
	if err != nil {
		return err
	}
	node := c.Cloudlets[slices.IndexFunc(c.Cloudlets, func(node cluster.Node) bool { return node.ID == n.ID })]
	if node.Command, n.links, err = rehearsal.Interpose(g.throughPlaces(node.Command), n.shape, g.Seed); err != nil {
		return err
	}
	alone := &cluster.Cluster{Dir: filepath.Join(g.dir, "newcomer"), Cloudlets: []cluster.Node{node}}
	if err := os.Mkdir(alone.Dir, 0o700); err != nil {
		return err
	}
	if n.supervisor, err = g.supervise(alone); err != nil {
		return err
	}
	note(g.run, &g.desks, &desk{cloudlet: n.ID, url: node.URL, token: node.Token})
	return n.supervisor.WaitReady(ctx)
}
