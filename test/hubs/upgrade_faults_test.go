package hubs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"crest/internal/hub/rollout"
	"crest/internal/link"
	"crest/internal/model/health"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/upgrader"
	"crest/internal/upgrade/release"
)

// beginUpgrade does not watch it.
func (r *rig) beginUpgrade(hub int, program string) (serial int64) {
	r.Helper()
	key, err := link.PrivateKey(cluster.ReleaseKeyIn(r.layout.Dir))
	r.must(err)
	read, err := upgrader.ReadProgram(program)
	r.must(err)
	serial, err = upgrader.Begin(r.Context(), r.clients[hub], upgrader.Order{Programs: []*upgrader.Program{read}, Key: key, By: "operator"})
	r.must(err)
	return serial
}

// holdUpgrades keeps the first cloudlet from staging a release, and so the hubs from switching.
func (r *rig) holdUpgrades() (obstacle string) {
	r.await(0, complete)
	obstacle = filepath.Join(r.nodes.Cloudlets[0].Dir, "releases")
	r.must(os.WriteFile(obstacle, nil, 0o600))
	return obstacle
}

func (r *rig) awaitUpgrade(what string, holds func(*rollout.Progress) bool) {
	r.Helper()
	r.until(what, func(ctx context.Context) bool {
		p, err := r.clients[0].Upgrade(ctx)
		return err == nil && len(p.Cloudlets) > 1 && holds(p)
	})
}

func TestAnUpgradeThatIsRepeatedSendsAProgramThatNoHubHas(t *testing.T) {
	t.Parallel()
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 1), standIn(t, "")
	r.holdUpgrades()
	first := r.beginUpgrade(0, next)
	hubIs := func(state release.State) {
		r.awaitUpgrade("the hub is "+string(state), func(p *rollout.Progress) bool { return p.Hubs[0].State == state })
	}
	if hubIs(release.Staged); r.beginUpgrade(0, next) != first {
		t.Error("an upgrade that is under way began afresh")
	}
	r.must(os.RemoveAll(filepath.Join(r.layout.Hubs[0].Dir, "releases")))
	hubIs(release.Lacking)
	r.beginUpgrade(0, next)
	hubIs(release.Staged)
}

func TestAReturningCloudletDoesNotTryACancelledRelease(t *testing.T) {
	t.Parallel()
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 1), clustertest.BuildRelease(t, "v2", 102)
	tried := filepath.Join(t.TempDir(), "tried")
	r.holdUpgrades()
	r.beginUpgrade(0, standIn(t, "os.Create(`"+tried+"`)"))
	r.awaitUpgrade("a cloudlet has it", func(p *rollout.Progress) bool { return p.Cloudlets[1].State == release.Staged })
	r.mustCrest("upgrade", "--cancel")
	away := r.nodes.Cloudlets[1]
	away.Pause()
	r.beginUpgrade(0, next)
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
	r.mustCrest("mirror", "add", "p0")
	layout, err := cluster.Load(r.layout.Dir)
	r.must(err)
	mirror := layout.Mirrors[0]
	settings, err := os.ReadFile(mirror.Config)
	r.must(err)
	r.must(os.WriteFile(mirror.Config, regexp.MustCompile(`("release_key": ")[^"]+`).ReplaceAll(settings, []byte("$1")), 0o600))
	process := exec.CommandContext(t.Context(), r.program, "mirror", "--config", mirror.Config)
	r.must(process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	r.nodes.Cloudlets[0].Kill()
	r.nodes.Cloudlets[0].Revive()
	r.await(0, complete)
	r.mustCrest("upgrade", next)
	r.awaitTrouble(0, health.MirrorBehind, true)
}
