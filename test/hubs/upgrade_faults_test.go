package hubs

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"crest/internal/hub/rollout"
	"crest/internal/link"
	"crest/internal/model/health"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/upgrader"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// beginUpgrade does not watch it.
func (r *rig) beginUpgrade(program string) { r.beginUpgradeAt(0, program) }

func (r *rig) beginUpgradeAt(hub int, program string) {
	r.Helper()
	key, err := link.PrivateKey(cluster.ReleaseKeyIn(r.layout.Dir))
	r.must(err)
	read, err := upgrader.ReadProgram(program)
	r.must(err)
	_, err = upgrader.Begin(r.Context(), r.clients[hub], upgrader.Order{Programs: []*upgrader.Program{read}, Key: key, By: "operator"})
	r.must(err)
}

// holdUpgrades keeps the first cloudlet from staging a release, and so the hubs from switching.
func (r *rig) holdUpgrades() {
	r.await(0, complete)
	obstacle := filepath.Join(r.nodes.Cloudlets[0].Dir, "releases")
	r.must(os.WriteFile(obstacle, nil, 0o600))
}

func (r *rig) awaitUpgrade(what string, holds func(*rollout.Progress) bool) {
	r.Helper()
	r.until(what, func(ctx context.Context) bool {
		p, err := r.clients[0].Upgrade(ctx)
		return err == nil && len(p.Cloudlets) > 1 && holds(p)
	})
}

func TestAReturningCloudletDoesNotTryACancelledRelease(t *testing.T) {
	t.Parallel()
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 1), clustertest.BuildRelease(t, "v2", 102)
	tried := filepath.Join(t.TempDir(), "tried")
	r.holdUpgrades()
	r.beginUpgrade(standIn(t, "os.Create(`"+tried+"`)"))
	r.awaitUpgrade("a cloudlet has it", func(p *rollout.Progress) bool { return p.Cloudlets[1].State == release.Staged })
	r.mustCrest("upgrade", "--cancel")
	away := r.nodes.Cloudlets[1]
	away.Pause()
	r.beginUpgrade(next)
	_, err := r.clients[0].OrderUpgrade(t.Context(), rollout.Order{Phase: rollout.Hurrying, By: "operator"})
	r.must(err)
	r.awaitUpgrade("the hub has switched", func(p *rollout.Progress) bool { return p.Hubs[0].State.Runs() })
	away.Resume()
	r.awaitVersion(1, "v2")
	if _, err := os.Stat(tried); err == nil {
		t.Error("the cloudlet started the cancelled release")
	}
}

func TestAHubThatTheFleetsReleaseRestoresRunsThatRelease(t *testing.T) {
	t.Parallel()
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 1), clustertest.BuildRelease(t, "v2", 102)
	r.await(0, complete)
	r.mustCrest("upgrade", next)
	backup := r.backup()
	r.kill(0)
	r.replaceDisk(0, t.TempDir())
	if out, err := exec.CommandContext(t.Context(), next, "restore", backup, "--config", r.layout.Hubs[0].Config).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	r.revive(0)
	r.report(0, "Pelican Bridge is down")
	r.awaitVersion(0, "v2")
}

func TestAMirrorThatRefusesTheReleaseIsListed(t *testing.T) {
	t.Parallel()
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 1), clustertest.BuildRelease(t, "v2", 101)
	r.nodes.Stop()
	r.mustCrest("mirror", "add", "p0")
	layout, err := cluster.Load(r.layout.Dir)
	r.must(err)
	mirror := layout.Mirrors[0]
	settings, err := os.ReadFile(mirror.Config)
	r.must(err)
	r.must(os.WriteFile(mirror.Config, regexp.MustCompile(`("release_key": ")[^"]+`).ReplaceAll(settings, []byte("$1")), 0o600))
	r.layout = layout
	r.nodes, err = cluster.Start(layout, cluster.Supervision{})
	r.must(err)
	r.await(0, complete)
	r.mustCrest("upgrade", next)
	r.awaitTrouble(0, health.MirrorBehind, true)
}

func TestACallersAddressLeavesACloudletOfAnotherRelease(t *testing.T) {
	t.Parallel()
	r, other := start(t, clustertest.BuildRelease(t, "v1", 101), 1), clustertest.BuildRelease(t, "v2", 102)
	r.await(0, complete)
	foreign := r.nodes.Cloudlets[1]
	foreign.Kill()
	foreign.Command[slices.Index(foreign.Command, "cloudlet")-1] = other
	foreign.Revive()
	r.awaitVersion(1, "v2")
	for cloudlet, text := range []string{"Help we are trapped", "we are at 45 Oak Avenue"} {
		r.until("the report is saved", func(ctx context.Context) bool {
			code, _ := r.atCloudlet(ctx, cloudlet, http.MethodPost, "/v1/reports", fmt.Sprintf(`{"id": "%d", "reporter": "bob", "text": %q}`, cloudlet, text))
			return code == http.StatusCreated || code == http.StatusOK
		})
	}
	r.shows("/v1/calls", "45 Oak Avenue")
}

func TestARepeatedUpgradeGoesOnWithoutTheOnlyHubThatHadItsProgram(t *testing.T) {
	t.Parallel()
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 3), standIn(t, "")
	r.holdUpgrades()
	r.beginUpgrade(next)
	awaitOthers := func(want release.State) {
		r.until(fmt.Sprint("the other hubs are ", want), func(ctx context.Context) bool {
			p, err := r.clients[1].Upgrade(ctx)
			return err == nil && len(p.Hubs) == 3 && p.Hubs[1].State == want && p.Hubs[2].State == want
		})
	}
	awaitOthers(release.Staged)
	r.kill(0, 1, 2)
	program, err := upgrader.ReadProgram(next)
	r.must(err)
	for _, hub := range r.layout.Hubs[1:] { // They are left with the plan alone, as before their fetch.
		r.must(os.Remove(stage.Open(hub.Dir, release.Trust{}).Files.Path(program.File)))
	}
	r.revive(1, 2)
	awaitOthers(release.Lacking)
	r.await(1, complete)
	r.beginUpgradeAt(1, next)
	awaitOthers(release.Staged)
}
