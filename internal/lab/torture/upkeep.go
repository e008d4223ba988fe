package torture

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/lab/history"
	"crest/internal/model/config"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// upkeepKinds are what an operator does in a long response.
var upkeepKinds = []kind{
	{name: "hub-replace", part: hub, aim: everyOne, replicated: true, epochs: 1, inflict: (*rig).replaceHub},
	// These take a link's lane, so that any node may be killed meanwhile.
	{name: history.Upgrade, part: uplink, epochs: 1, inflict: (*rig).upgrade},
	{name: "amend", part: uplink, epochs: 4, inflict: (*rig).amend},
	{name: "audit", part: uplink, epochs: 1, inflict: (*rig).auditLatest},
	{name: "sealed-damage", part: hub, replicated: true, epochs: 1, inflict: (*rig).damageSealed},
}

// upkeep is the state of those faults.
type upkeep struct {
	// places has an entry for each of the first hubs.
	places []*place
	// builds are what upgrades lead to by turns.
	builds    [2]string
	upgrading sync.Mutex
	// added is guarded by backbone.minority.
	added []*cluster.Supervisor
}

func (g *rig) onFolder(ctx context.Context, args ...string) (string, error) {
	out, err := exec.CommandContext(ctx, g.crest, append(args, "--dir", g.dir)...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("crest %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

// insist runs a command until it succeeds, as an operator would while other faults go on.
func (g *rig) insist(ctx context.Context, args ...string) error {
	for {
		_, err := g.onFolder(ctx, args...)
		if err == nil || !sleep.For(ctx, time.Second) {
			return err
		}
		g.say.Print(err)
	}
}

// replaceHub adds a hub, which is installed from the first build, and removes the one in the place.
func (g *rig) replaceHub(ctx context.Context, b blow) error {
	g.backbone.minority.Lock()
	defer g.backbone.minority.Unlock()
	g.awaitHubs(ctx)
	if err := g.insist(ctx, "hubs", "add"); err != nil {
		return err
	}
	c, err := cluster.Load(g.dir)
	if err != nil {
		return err
	}
	node, old, at := c.Hubs[len(c.Hubs)-1], g.supervisor.Hubs[b.node], g.upkeep.places[b.node]
	at.admitted.Store(true)
	// The record knows a hub by its place.
	standIn := node
	standIn.ID = old.ID
	alone := &cluster.Cluster{Dir: filepath.Join(g.dir, node.ID), Hubs: []cluster.Node{standIn}}
	if err := errors.Join(os.Mkdir(alone.Dir, 0o700), g.backbone.admit(ctx, node, b.node)); err != nil {
		return err
	}
	started, err := g.supervise(alone)
	if err != nil {
		return err
	}
	g.upkeep.added = append(g.upkeep.added, started)
	if err := started.WaitReady(ctx); err != nil {
		return err
	}
	if err := g.insist(ctx, "hubs", "remove", at.holder.Load().ID); err != nil {
		return err
	}
	at.holder.Store(&node)
	old.Kill()
	g.supervisor.Hubs[b.node] = started.Hubs[0]
	return nil
}

// upgrade returns once every cloudlet in the fleet has told a hub that it runs the other build. One of several hubs is cut off as it begins.
func (g *rig) upgrade(ctx context.Context, b blow) error {
	u := &g.upkeep
	u.upgrading.Lock()
	defer u.upgrading.Unlock()
	u.builds[0], u.builds[1] = u.builds[1], u.builds[0]
	said, err := exec.CommandContext(ctx, u.builds[0], "version").Output()
	if err != nil {
		return err
	}
	var isolation sync.WaitGroup
	defer isolation.Wait()
	isolation.Go(func() {
		if len(g.readers) > 1 && sleep.For(ctx, time.Duration(b.dice.Int64N(int64(3*time.Second)))) {
			g.isolateMeanwhile(ctx, blow{node: b.dice.IntN(len(g.readers)), length: g.span(4)})
		}
	})
	if _, err := g.onFolder(ctx, "upgrade", u.builds[0]); err != nil {
		return err
	}
	isBehind := func(m client.Member) bool {
		return m.Health == nil || !slices.Contains(strings.Fields(string(said)), m.Health.Version)
	}
	var fleet struct{ Cloudlets []client.Member }
	for n := 0; sleep.For(ctx, poll); n++ {
		fleet.Cloudlets = nil
		if g.readers[n%len(g.readers)].get(ctx, "/v1/fleet", &fleet) == nil && len(fleet.Cloudlets) > 0 && !slices.ContainsFunc(fleet.Cloudlets, isBehind) {
			return g.awaitMirrors(ctx, u.builds[0])
		}
	}
	return fmt.Errorf("not every cloudlet came to run %s", said)
}

// awaitMirrors returns once each has been seen to run a program.
func (g *rig) awaitMirrors(ctx context.Context, program string) error {
	wanted, err := sealed.MeasureFile(program)
	for _, mirror := range g.supervisor.Mirrors {
		for err == nil {
			signed := stage.Open(mirror.Dir, release.Trust{}).Proven()
			if bytes.Contains(signed.Text, []byte(hex.EncodeToString(wanted.Hash[:]))) {
				break
			}
			if !sleep.For(ctx, poll) {
				err = fmt.Errorf("the mirror of %s did not come to run %s", mirror.ID, program)
			}
		}
	}
	return err
}

// amend lowers a link's rate for a while, and renames its cloudlet.
func (g *rig) amend(ctx context.Context, b blow) error {
	s := g.stations[b.node]
	// Behind a terminal, it has less than the fleet file asks for.
	settings, err := config.LoadCloudlet(s.process.Config)
	if err != nil {
		return err
	}
	set := func(kbps float64) error {
		return g.insist(ctx, "fleet", "set", s.ID, "--name", fmt.Sprint("At ", kbps), "--kbps", fmt.Sprint(kbps), "--budget-bytes", fmt.Sprint(settings.BudgetBytes))
	}
	if err := set(s.Kbps * 0.75); err != nil {
		return err
	}
	sleep.For(ctx, b.length)
	return set(s.Kbps)
}

// auditLatest runs an audit, which must outlast the other faults. It is begun again only if no hub would begin it.
func (g *rig) auditLatest(ctx context.Context, _ blow) error {
	for {
		out, err := g.onFolder(ctx, "audit")
		if err == nil || strings.Contains(out, "fetching") || !sleep.For(ctx, time.Second) {
			return err
		}
		g.say.Print(err)
	}
}

// damageSealed flips a bit in one of a hub's sealed files, once it has any, and waits for the hub to mend it.
func (g *rig) damageSealed(ctx context.Context, b blow) error {
	var files []string
	for len(files) == 0 && sleep.For(ctx, poll) {
		files, _ = filepath.Glob(filepath.Join(g.supervisor.Hubs[b.node].Dir, ledger.SealedDir, strings.Repeat("?", 2*sha256.Size))) // The pattern is sound.
	}
	if len(files) == 0 {
		return fmt.Errorf("no file was sealed: %w", ctx.Err())
	}
	g.backbone.minority.Lock()
	defer g.backbone.minority.Unlock()
	path := files[b.dice.IntN(len(files))]
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	damaged := bytes.Clone(content)
	damaged[b.dice.IntN(len(damaged))] ^= 1
	if err := os.WriteFile(path, damaged, 0o600); err != nil {
		return err
	}
	for sleep.For(ctx, poll) {
		now, _ := os.ReadFile(path) // It may be on its way.
		if sum := sha256.Sum256(now); hex.EncodeToString(sum[:]) == filepath.Base(path) {
			return nil
		}
	}
	return fmt.Errorf("%s was not mended", path)
}
