package hubs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// letCloudletsFollow starts the cloudlets again without --hubs, and with copies of their settings, which no command can then change.
func (r *rig) letCloudletsFollow() {
	for _, p := range r.nodes.Cloudlets {
		p.Kill()
	}
	away := &cluster.Cluster{Dir: r.TempDir()}
	for _, p := range r.layout.Cloudlets {
		text, err := os.ReadFile(p.Config)
		copied := strings.TrimSuffix(p.Config, ".json")
		r.must(errors.Join(err, os.WriteFile(copied, text, 0o600)))
		p.Command = []string{r.program, "cloudlet", "--config", copied}
		away.Cloudlets = append(away.Cloudlets, p)
	}
	r.nodes.Cloudlets = r.alsoRun(away).Cloudlets
}

func (r *rig) alsoRun(more *cluster.Cluster) *cluster.Supervisor {
	nodes, err := cluster.Start(more, cluster.Supervision{OnCrash: func(err error) { r.Error(err) }})
	r.must(err)
	r.others = append(r.others, nodes)
	r.Cleanup(nodes.Stop)
	return nodes
}

// addHub returns once the new hub votes.
func (r *rig) addHub() int {
	r.Helper()
	r.mustCrest("hubs", "add")
	return r.startAdded()
}

func (r *rig) startAdded() int {
	r.Helper()
	now, err := cluster.Load(r.layout.Dir)
	r.must(err)
	added := now.Hubs[len(now.Hubs)-1]
	r.nodes.Hubs = append(r.nodes.Hubs, r.alsoRun(&cluster.Cluster{Dir: r.TempDir(), Hubs: []cluster.Node{added}}).Hubs[0])
	r.layout.Hubs, r.clients = append(r.layout.Hubs, added), append(r.clients, client.New(added.URL, now.Token))
	hub := len(r.clients) - 1
	r.awaitStanding(hub, hub, config.Voting)
	return hub
}

func (r *rig) awaitStanding(asked, hub int, want config.Standing) {
	r.Helper()
	r.until(fmt.Sprintf("hub %d is %q", hub, want), func(ctx context.Context) bool {
		roster, err := r.clients[asked].Hubs(ctx)
		return err == nil && roster.Find(r.layout.Hubs[hub].ID).State == want
	})
}

func (r *rig) wantRefusal(words string, args ...string) {
	r.Helper()
	if out, err := r.crest(args...); err == nil || !strings.Contains(out, words) {
		r.Fatalf("crest %v: %v: %s", args, err, out)
	}
}

func TestEveryHubIsReplacedWhileRankingsGoOn(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	event := r.report(0, "Pelican Bridge is down")
	r.letCloudletsFollow()
	r.rename(0, event, "Old Bridge")
	first, fresh := r.await(0, complete), 0
	for old := range 3 {
		fresh = r.addHub()
		r.await(fresh, complete)
		r.mustCrest("hubs", "remove", r.layout.Hubs[old].ID)
		r.awaitStanding(fresh, old, "")
		if old > 0 { // One is left running, and must do no harm.
			r.kill(old)
		}
		r.report(fresh, "Fire at Harbor Market")
	}
	if _, err := r.clients[0].Latest(t.Context()); !unavailable(err) {
		t.Errorf("a removed hub answers: %v", err)
	}

	r.kill(fresh)
	r.replaceDisk(fresh, t.TempDir())
	r.nodes.Cloudlets[0].Kill()
	r.nodes.Cloudlets[0].Revive()
	r.revive(fresh)
	last := r.await(fresh, func(got *ranking.Ranking) bool {
		return got.Complete && slices.ContainsFunc(got.Events, func(e ranking.Event) bool { return e.Title == "Old Bridge" })
	})
	for epoch := first.Epoch; epoch < last.Epoch; epoch++ {
		r.until(fmt.Sprint("epoch ", epoch, " is published"), func(ctx context.Context) bool {
			got, err := r.clients[fresh].Revision(ctx, epoch, 1)
			return err == nil && r.note(got) == nil
		})
	}
	if slices.ContainsFunc(r.changes(fresh), func(c ranking.Change) bool { return c.Type == ranking.Restore }) {
		t.Error("a loss is announced")
	}

	backup := r.backup()
	r.kill(3, 4, 5)
	r.mustCrest("restore", backup)
	r.revive(3, 4, 5)
	r.awaitRestore(fresh)
	r.verify()
}

func TestALoneHubBecomesThree(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.rename(0, r.report(0, "Pelican Bridge is down"), "Old Bridge")
	r.letCloudletsFollow()
	r.wantRefusal("the only hub", "hubs", "remove", "h0")
	r.nodes.Cloudlets[1].Kill()
	r.await(0, func(got *ranking.Ranking) bool {
		return len(got.Missing) == 1 && got.Missing[0].Reason == ranking.Unreachable
	})
	r.addHub()
	r.await(r.addHub(), func(got *ranking.Ranking) bool { return len(got.Missing) == 1 })
	r.wantRefusal("p1", "hubs", "remove", "h0")
	r.nodes.Cloudlets[1].Revive()
	r.await(2, complete)
	r.kill(0)
	r.awaitTitle(2, "Old Bridge")
	r.await(2, complete)
	r.wantRefusal("running and caught up", "hubs", "remove", "h1")
	r.verify()
}

func TestOneHubGoesOnAfterTheOthersAreLostAndShutsThemOut(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	bridge := r.report(0, "Pelican Bridge is down")
	r.rename(0, bridge, "Old Bridge")
	r.kill(0)
	r.wantRefusal("still answer", "hubs", "recover", "h0")
	unseen := r.report(1, "Fire at Harbor Market")
	r.kill(1, 2)
	r.mustCrest("hubs", "recover", "h0")
	r.revive(0)
	r.awaitRestore(0)
	if gas := r.report(0, "Gas leak at Lincoln School"); gas.ID == unseen.ID {
		t.Errorf("%s is given twice", gas.ID)
	}

	// The lost hubs are a majority of the old three, but no cloudlet follows them.
	r.kill(0)
	r.parted.Store(true)
	r.revive(1, 2)
	r.until("a cloudlet turns their leader down", func(context.Context) bool {
		log, _ := os.ReadFile(r.nodes.Cloudlets[0].Log)
		return strings.Contains(string(log), "hub_keys")
	})
	alone := r.copyDisk(0)
	r.revive(0)
	r.await(0, complete)
	r.addHub()
	r.rename(r.addHub(), bridge, "New Bridge")

	// Neither disk names another voter.
	for _, disk := range []string{alone, t.TempDir()} {
		r.kill(0, 3, 4)
		r.replaceDisk(0, disk)
		r.revive(0)
		time.Sleep(3 * time.Second) // It has the chance to elect itself.
		r.revive(3, 4)
		r.awaitTitle(0, "New Bridge")
	}
	r.await(0, complete)
	r.verify()
}

// The leader hears the cloudlet as well as the old hub does, so it has no reason to hand over.
func TestACloudletThatKnowsOnlyAFollowerLinksToANewLeader(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.letCloudletsFollow()
	r.await(0, complete)
	away := r.nodes.Cloudlets[1]
	away.Kill()
	r.addHub()
	r.addHub()
	roster, err := r.clients[2].Hubs(t.Context())
	r.must(err)
	r.kill(0)
	leader, _ := r.roles()
	r.revive(0)
	away.Command = append(away.Command, "--hubs", roster.Hubs[0].Link+","+roster.Hubs[1].Link+","+roster.Hubs[2].Link)
	away.Revive()
	r.await(leader, complete)

	// It has learnt the new hubs, and needs the old one no more.
	r.until("the cloudlet has the roster", func(context.Context) bool {
		log, _ := os.ReadFile(away.Log)
		return strings.Contains(string(log), "the hubs have changed")
	})
	r.kill(0)
	away.Kill()
	away.Revive()
	r.await(leader, complete)
	r.verify()
}
